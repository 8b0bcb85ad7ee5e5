package rpc

import (
	"google.golang.org/grpc/mem"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
)

// maxUnclearedSize is the largest size class of gRPC's default pool, which serves all larger buffers.
const maxUnclearedSize = 1 << 20

// unclearedPool is a mem.BufferPool for callers that overwrite all that they get. gRPC's default pool clears a whole
// size class, which is 1 MiB for a frame of 33 KiB (journal/client-path.md).
type unclearedPool struct{}

func (unclearedPool) Get(size int) *[]byte {
	if size > maxUnclearedSize {
		return mem.DefaultBufferPool().Get(size)
	}
	return new(bytepool.Take(size)[:size])
}

func (unclearedPool) Put(buffer *[]byte) {
	if cap(*buffer) > maxUnclearedSize {
		mem.DefaultBufferPool().Put(buffer)
	} else {
		bytepool.Recycle(*buffer)
	}
}
