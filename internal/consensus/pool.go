package consensus

const (
	bufferSizeStep  = 64
	bufferSizeCount = 16
	// maxFreeBytes bounds the unused buffers of each size.
	maxFreeBytes = 256 << 10
)

// BufferPool reuses the memory of small entries among the groups of one thread. The last buffer that was freed is still in the CPU cache,
// and reuse halves what a write allocates. A nil pool only allocates.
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
	return buffer
}

func (p *BufferPool) put(buffer []byte) {
	if p == nil || !isReusable(buffer) {
		return
	}
	if free := &p.free[cap(buffer)/bufferSizeStep-1]; len(*free)*cap(buffer) < maxFreeBytes {
		*free = append(*free, buffer[:0])
	}
}
