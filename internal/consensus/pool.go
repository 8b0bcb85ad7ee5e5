package consensus

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/prefetch"
)

const (
	bufferSizeStep  = 64
	bufferSizeCount = 16
	// maxFreeBytes bounds the unused buffers of each size.
	maxFreeBytes = 1 << 20
	// prefetchDistance is how many calls ahead Take loads a buffer, which an earlier batch may have freed.
	prefetchDistance = 2
)

// BufferPool reuses the memory of small entries among the groups of one thread.
// Reuse halves what a write allocates. A nil pool only allocates.
type BufferPool struct {
	free [bufferSizeCount][][]byte
}

func isReusable(buffer []byte) bool {
	return cap(buffer) > 0 && cap(buffer)%bufferSizeStep == 0 && cap(buffer) <= bufferSizeCount*bufferSizeStep
}

// Take returns an empty buffer with room for size bytes, or nil if size is zero.
func (p *BufferPool) Take(size int) []byte {
	sizeIndex := (size - 1) / bufferSizeStep
	switch {
	case size == 0:
		return nil
	case p == nil || sizeIndex >= bufferSizeCount:
		return make([]byte, 0, size)
	case len(p.free[sizeIndex]) == 0:
		return make([]byte, 0, (sizeIndex+1)*bufferSizeStep)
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
	if total := len(buffer) + size; total <= cap(buffer) || total > bufferSizeCount*bufferSizeStep {
		return slices.Grow(buffer, size)
	}
	grown := append(p.Take(len(buffer)+size), buffer...)
	p.recycleBuffer(buffer)
	return grown
}

func (p *BufferPool) recycleBuffer(buffer []byte) {
	if p == nil || !isReusable(buffer) {
		return
	}
	if free := &p.free[cap(buffer)/bufferSizeStep-1]; len(*free)*cap(buffer) < maxFreeBytes {
		*free = append(*free, buffer[:0])
	}
}
