// Package bytepool shares the large sizes of reused buffers. A buffer that kept its peak size would hold a burst's memory indefinitely,
// and one that was dropped instead would be allocated again for every large value, at each step of the write path.
package bytepool

import (
	"math/bits"
	"slices"
	"sync"
)

// maxOwnedBytes is the most capacity that stays with a buffer's owner between uses.
const maxOwnedBytes = 1 << 20

// pools holds, at index n, buffers with a capacity of at least 1<<n bytes. The garbage collector empties it.
var pools [bits.UintSize]sync.Pool

// Grow is slices.Grow for a buffer to which the caller has the only reference.
func Grow(buffer []byte, size int) []byte {
	if size <= cap(buffer)-len(buffer) {
		return buffer
	}
	return reallocateBuffer(buffer, size)
}

func reallocateBuffer(buffer []byte, size int) []byte {
	total := len(buffer) + size
	if total <= maxOwnedBytes/2 {
		return slices.Grow(buffer, size)
	}
	sizeClass := bits.Len(uint(total - 1))
	grown, isPooled := pools[sizeClass].Get().(*[]byte)
	if !isPooled {
		grown = new(make([]byte, 0, 1<<sizeClass))
	}
	defer Reset(buffer)
	return append(*grown, buffer...)
}

// Reset returns an empty buffer for the next use. The caller must have no other reference to buffer.
func Reset(buffer []byte) []byte {
	if cap(buffer) <= maxOwnedBytes {
		return buffer[:0]
	}
	pools[bits.Len(uint(cap(buffer)))-1].Put(new(buffer[:0]))
	return nil
}
