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

// Take returns an empty buffer with room for size bytes.
func Take(size int) []byte {
	// Rounding a larger size up would take too much from the memory budgets.
	if size > maxOwnedBytes {
		return make([]byte, 0, size)
	}
	return buffers.Take(size)
}

// Clone is bytes.Clone for a copy that may be passed to Recycle.
func Clone(data []byte) []byte {
	if len(data) == 0 || len(data) > maxOwnedBytes {
		return slices.Clone(data)
	}
	return append(buffers.Take(len(data)), data...)
}

// Recycle takes a result of Take or Clone to whose memory nothing else refers. Calling it is optional.
func Recycle(buffer []byte) {
	if cap(buffer) <= maxOwnedBytes {
		buffers.Recycle(buffer)
	}
}
