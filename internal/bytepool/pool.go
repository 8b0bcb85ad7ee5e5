// Package bytepool shares the large sizes of reused buffers. A buffer that kept its peak size would hold a burst's memory indefinitely,
// and one that was dropped instead would be allocated again for every large value, at each step of the write path.
package bytepool

import (
	"slices"
)

const (
	// maxOwnedBytes is the most capacity that stays with a buffer's owner between uses.
	maxOwnedBytes = 1 << 20
	// minPooledBytes is far below that, since a buffer that its owner has given up grows through all the sizes again.
	minPooledBytes = 4 << 10
)

var buffers Sized[byte]

// Grow is slices.Grow for a buffer to which the caller has the only reference.
func Grow(buffer []byte, size int) []byte {
	if size <= cap(buffer)-len(buffer) {
		return buffer
	}
	return reallocateBuffer(buffer, size)
}

func reallocateBuffer(buffer []byte, size int) []byte {
	total := len(buffer) + size
	if total < minPooledBytes {
		return slices.Grow(buffer, size)
	}
	if cap(buffer) >= minPooledBytes {
		defer buffers.Recycle(buffer)
	}
	return append(buffers.Take(total), buffer...)
}

// Reset returns an empty buffer for the next use. The caller must have no other reference to buffer.
func Reset(buffer []byte) []byte {
	if cap(buffer) <= maxOwnedBytes {
		return buffer[:0]
	}
	buffers.Recycle(buffer)
	return nil
}
