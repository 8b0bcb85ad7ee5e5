package consensus

import (
	"math/bits"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/prefetch"
)

const (
	// Buffer sizes are the first smallSizeCount multiples of bufferSizeStep, and then four for each doubling.
	bufferSizeStep  = 64
	smallSizeCount  = 16
	maxSmallBytes   = smallSizeCount * bufferSizeStep
	doublingCount   = 6
	maxBufferBytes  = maxSmallBytes << doublingCount
	bufferSizeCount = smallSizeCount + 4*doublingCount
	// maxFreeBytes bounds the unused buffers of each size.
	maxFreeBytes = 1 << 20
	// prefetchDistance is how many calls ahead Take loads a buffer, which an earlier batch may have freed.
	prefetchDistance = 2
)

// BufferPool reuses the memory of entries among the groups of one thread.
// Reuse halves what a write allocates. A nil pool only allocates.
type BufferPool struct {
	free [bufferSizeCount][][]byte
}

// findBufferSize returns the least buffer size that holds a positive size, and its index.
func findBufferSize(size int) (sizeIndex, capacity int) {
	if size <= maxSmallBytes {
		sizeIndex = (size - 1) / bufferSizeStep
		return sizeIndex, (sizeIndex + 1) * bufferSizeStep
	}
	doublingIndex := bits.Len(uint(size-1)/maxSmallBytes) - 1
	step := maxSmallBytes / 4 << doublingIndex
	stepCount := (size - 1) / step
	return smallSizeCount + 4*doublingIndex + stepCount - 4, (stepCount + 1) * step
}

func isReusable(buffer []byte) bool {
	_, capacity := findBufferSize(cap(buffer))
	return cap(buffer) == capacity && capacity <= maxBufferBytes
}

// Take returns an empty buffer with room for size bytes, or nil if size is zero.
func (p *BufferPool) Take(size int) []byte {
	sizeIndex, capacity := findBufferSize(size)
	switch {
	case size == 0:
		return nil
	case p == nil || sizeIndex >= bufferSizeCount:
		return make([]byte, 0, size)
	case len(p.free[sizeIndex]) == 0:
		return make([]byte, 0, capacity)
	}
	// The list keeps its stale element: clearing it would cost a write barrier, and it holds at most maxFreeBytes.
	last := len(p.free[sizeIndex]) - 1
	buffer := p.free[sizeIndex][last]
	p.free[sizeIndex] = p.free[sizeIndex][:last]
	if last >= prefetchDistance {
		prefetch.LoadSpare(p.free[sizeIndex][last-prefetchDistance], uintptr(size))
	}
	return buffer
}

// Grow returns buffer with room for size more bytes. If it has to move the contents, it reuses the old memory.
func (p *BufferPool) Grow(buffer []byte, size int) []byte {
	if total := len(buffer) + size; total <= cap(buffer) || total > maxBufferBytes {
		return slices.Grow(buffer, size)
	}
	grown := append(p.Take(len(buffer)+size), buffer...)
	p.Recycle(buffer)
	return grown
}

// Recycle takes a buffer to which nothing else refers.
func (p *BufferPool) Recycle(buffer []byte) {
	sizeIndex, capacity := findBufferSize(cap(buffer))
	if p == nil || cap(buffer) != capacity || sizeIndex >= bufferSizeCount {
		return
	}
	if free := &p.free[sizeIndex]; len(*free)*cap(buffer) < maxFreeBytes {
		*free = append(*free, buffer[:0])
	}
}
