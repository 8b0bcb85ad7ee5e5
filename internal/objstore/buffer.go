package objstore

import (
	"math/bits"
	"sync"
	"unsafe"
)

// GET bodies would be the largest garbage of a node that serves cold reads. Those within these sizes are reused, by powers of two.
const (
	minBufferBits = 12
	maxBufferBits = 24
)

// bodyBuffers hold the address of each buffer's first byte, since a slice in an interface would need an allocation.
var bodyBuffers [maxBufferBits + 1]sync.Pool

// takeBuffer returns size bytes with arbitrary content.
func takeBuffer(size int64) []byte {
	class := bits.Len64(uint64(size - 1))
	if class < minBufferBits || class > maxBufferBits {
		return make([]byte, size)
	}
	if first, isPooled := bodyBuffers[class].Get().(*byte); isPooled {
		return unsafe.Slice(first, 1<<class)[:size]
	}
	return make([]byte, size, 1<<class)
}

// RecycleBuffer lets a later GET reuse the result of one that nothing refers to any more. Calling it is optional.
func RecycleBuffer(data []byte) {
	if class := bits.Len(uint(cap(data))) - 1; class >= minBufferBits && class <= maxBufferBits {
		bodyBuffers[class].Put(unsafe.SliceData(data))
	}
}
