package objstore

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
)

// GET bodies would be the largest garbage of a node that serves cold reads. Those within these sizes are reused.
const (
	minBufferBytes = 2 << 10
	maxBufferBytes = 16 << 20
)

var bodyBuffers bytepool.Sized[byte]

// takeBuffer returns size bytes with arbitrary content.
func takeBuffer(size int64) []byte {
	if size < minBufferBytes || size > maxBufferBytes {
		return make([]byte, size)
	}
	return bodyBuffers.Take(int(size))[:size]
}

// RecycleBuffer lets a later GET reuse the result of one that nothing refers to any more. Calling it is optional.
func RecycleBuffer(data []byte) {
	if cap(data) >= minBufferBytes && cap(data) <= maxBufferBytes {
		bodyBuffers.Recycle(data)
	}
}

// bufferedStore is a Store that can read into the caller's memory.
type bufferedStore interface {
	// getInto is Get, and may return buffer, which is nil or has length bytes.
	getInto(buffer []byte, name string, offset, length int64, deadline time.Time) ([]byte, error)
}

func getInto(store Store, buffer []byte, name string, offset, length int64, deadline time.Time) ([]byte, error) {
	if buffered, isBuffered := store.(bufferedStore); isBuffered {
		return buffered.getInto(buffer, name, offset, length, deadline)
	}
	return store.Get(name, offset, length, deadline)
}
