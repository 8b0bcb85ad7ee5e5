package engine

import (
	"sync"
	"unsafe"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
)

// minRecordsPerChunk bounds the space that is lost at the end of a pooled chunk.
const minRecordsPerChunk = 5

// chunkPools reuse the memory of memtables, which would be the largest source of garbage on a busy node. The largest size is first.
var chunkPools = [...]struct {
	size int
	// minDataBytes keeps the unused part of a memtable's last chunk small in comparison.
	minDataBytes int64
	// free holds the address of each chunk's first byte, since a slice in an interface would need an allocation.
	// chunkSlabs takes its place for slabChunkSize.
	free sync.Pool
}{{size: maxChunkSize, minDataBytes: 256 << 10}, {size: slabChunkSize, minDataBytes: minSlabDataBytes}, {size: 1 << 10, minDataBytes: 3 << 10}}

var (
	indexPool     bytepool.Sized[uint64]
	locationPool  bytepool.Sized[location]
	chunkListPool bytepool.Sized[[]byte]
)

// takePooledChunk returns an empty chunk for a memtable of dataBytes, or nil if a pooled one would waste too much.
func takePooledChunk(dataBytes int64, recordSize int) []byte {
	for i := range chunkPools {
		if pool := &chunkPools[i]; dataBytes >= pool.minDataBytes && recordSize <= pool.size/minRecordsPerChunk {
			if pool.size == slabChunkSize {
				return chunkSlabs.takeChunk()
			}
			if first, isPooled := pool.free.Get().(*byte); isPooled {
				return unsafe.Slice(first, pool.size)[:0]
			}
			return make([]byte, 0, pool.size)
		}
	}
	return nil
}

func recycleChunk(chunk []byte) {
	if cap(chunk) == slabChunkSize {
		chunkSlabs.recycleChunk(chunk)
		return
	}
	for i := range chunkPools {
		if cap(chunk) == chunkPools[i].size {
			chunkPools[i].free.Put(unsafe.SliceData(chunk))
		}
	}
}

// Release ends the owner's use of the memtable. Its memory is reused once all snapshots are released too.
func (m *Memtable) Release() {
	switch count := m.snapshotCount.Add(-1); {
	case count == -1:
		m.requireClosedStage()
		for _, chunk := range m.closedChunks {
			recycleChunk(chunk)
		}
		recycleChunk(m.openChunk)
		chunkListPool.ClearAndRecycle(m.closedChunks)
		indexPool.Recycle(m.slots)
		if runs := m.sortedRuns.Load(); runs != nil {
			for _, run := range *runs {
				locationPool.Recycle(run.locations)
			}
		}
	case count < -1:
		panic("Release of a released Memtable")
	}
}

// Release ends the use of the snapshot, its iterators and their entries. A snapshot that is never released only keeps its memory from being reused.
func (s MemtableSnapshot) Release() { s.memtable.Release() }
