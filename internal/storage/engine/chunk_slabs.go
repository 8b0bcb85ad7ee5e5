package engine

import (
	"math/bits"
	"sync"
	"unsafe"
)

// Most of a dense node's heap is memtable chunks of 4 KiB. The garbage collector takes several cache misses to mark one that is an
// object of its own, and hardly any for one inside a slab (journal/heap.md).
const (
	// slabChunkSize is no size class of the allocator, so a capacity tells such a chunk from all others.
	slabChunkSize  = 4<<10 - 8
	slabChunkCount = 63
	allChunksFree  = 1<<slabChunkCount - 1
	// minSlabDataBytes is the data from which a memtable takes such chunks.
	minSlabDataBytes = 12 << 10
)

type slabChunk struct {
	data [slabChunkSize]byte
	// index is that of the chunk in its slab.
	index int64
}

// chunkSlab has no pointer. It is collected once none of its chunks is free or referred to, even if some were never recycled.
type chunkSlab struct {
	chunks [slabChunkCount]slabChunk
	// freeSet has a bit for each free chunk.
	freeSet uint64
	// partialIndex is the index in slabPool.partial, unless no chunk or every chunk is free.
	partialIndex int
}

// slabPool allocates a slab only if no chunk is free, so it never holds more than its peak use. It is thread-safe.
type slabPool struct {
	mutex sync.Mutex
	// partial holds the slabs with free chunks. Only the last is allocated from, so that the first drain when the use falls.
	partial []*chunkSlab
	// unused holds the slabs whose chunks are all free, until the garbage collector drops them.
	unused sync.Pool
}

var chunkSlabs slabPool

func (p *slabPool) takeChunk() []byte {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.partial) == 0 {
		p.addPartial(p.takeUnusedSlab())
	}
	slab := p.partial[len(p.partial)-1]
	index := bits.TrailingZeros64(slab.freeSet)
	if slab.freeSet &= slab.freeSet - 1; slab.freeSet == 0 {
		p.removePartial(slab)
	}
	return slab.chunks[index].data[:0]
}

func (p *slabPool) takeUnusedSlab() *chunkSlab {
	slab, isPooled := p.unused.Get().(*chunkSlab)
	if !isPooled {
		slab = &chunkSlab{freeSet: allChunksFree}
		for index := range slab.chunks {
			slab.chunks[index].index = int64(index)
		}
	}
	return slab
}

// recycleChunk takes a result of takeChunk.
func (p *slabPool) recycleChunk(data []byte) {
	chunk := (*slabChunk)(unsafe.Pointer(unsafe.SliceData(data)))
	slab, bit := (*chunkSlab)(unsafe.Add(unsafe.Pointer(chunk), -chunk.index*int64(unsafe.Sizeof(*chunk)))), uint64(1)<<chunk.index
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if slab.freeSet&bit != 0 {
		panic("recycleChunk of a free chunk")
	}
	if slab.freeSet == 0 {
		p.addPartial(slab)
	}
	if slab.freeSet |= bit; slab.freeSet == allChunksFree {
		p.removePartial(slab)
		p.unused.Put(slab)
	}
}

func (p *slabPool) addPartial(slab *chunkSlab) {
	slab.partialIndex, p.partial = len(p.partial), append(p.partial, slab)
}

func (p *slabPool) removePartial(slab *chunkSlab) {
	lastIndex := len(p.partial) - 1
	last := p.partial[lastIndex]
	p.partial[slab.partialIndex], last.partialIndex = last, slab.partialIndex
	p.partial[lastIndex] = nil
	p.partial = p.partial[:lastIndex]
}
