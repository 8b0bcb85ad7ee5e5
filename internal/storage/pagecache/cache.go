// Package pagecache keeps immutable byte strings in memory, within a byte limit.
//
// Values lie end to end in large chunks and the index holds no pointers, so the garbage collector has three objects to
// mark per chunk and none per value. Eviction reuses the oldest chunk. A hit in the oldest quarter of a full cache
// appends the value again, which approximates LRU.
package pagecache

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/base/prefetch"
	"github.com/curlew-grid/tierkv/internal/platform/memorybudget"
)

// A chunk holds 1/minChunkCount of the capacity, and at most maxChunkSize. A larger value gets a chunk of its own.
const (
	minChunkCount = 16
	maxChunkSize  = 128 << 10
)

// Page is a value whose memory is not reused before Release. The caller must not modify Data.
type Page struct {
	Data     []byte
	pinCount *atomic.Int32 // nil if Data is not in a chunk
}

// Release ends the use of Data.
func (p Page) Release() {
	if p.pinCount != nil {
		p.pinCount.Add(-1)
	}
}

type chunk[K comparable] struct {
	data      []byte
	keys      []K // of its values, superseded ones included
	liveCount int
	pinCount  atomic.Int32
}

// slot locates a value. It has the low bits of the chunk's number.
type slot struct{ chunkNumber, start, end uint32 }

// Hint remembers where the value of one key was found, which saves the CPU cache misses of the index. The zero value
// is ready. It never goes wrong, since no two chunks get the same number and a chunk's bytes do not change.
type Hint struct {
	// position is zero, or the chunk's number plus one, followed by the value's start in hintStartBits.
	position atomic.Uint64
}

const hintStartBits = 18

// Cache is thread-safe and never blocks. K should hold no pointers.
type Cache[K comparable] struct {
	chunkSize int64
	// capacity changes only under mutex.
	capacity, allocatedBytes atomic.Int64

	mutex       sync.RWMutex
	slots       map[K]slot
	chunks      []*chunk[K] // oldest first; nil once all values of a chunk were removed
	firstNumber uint64
	freeChunks  bytepool.Shared[chunk[K]]
}

// New returns an empty cache that allocates up to capacity bytes for values.
func New[K comparable](capacity int64) *Cache[K] {
	c := &Cache[K]{chunkSize: min(capacity/minChunkCount, maxChunkSize), slots: map[K]slot{}}
	c.capacity.Store(capacity)
	return c
}

// NewWithin is New for a cache that shrinks while budget is short of memory.
func NewWithin[K comparable](budget *memorybudget.Budget, capacity int64) *Cache[K] {
	c := New[K](capacity)
	memorybudget.AddCache(budget, c, capacity, (*Cache[K]).setCapacity)
	return c
}

func (c *Cache[K]) setCapacity(capacity int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.capacity.Store(capacity); c.allocatedBytes.Load() > capacity; {
		c.evictOldestChunk()
	}
}

// GetAllocatedBytes returns the size of all chunks.
func (c *Cache[K]) GetAllocatedBytes() int64 { return c.allocatedBytes.Load() }

// Contains reports whether key has a value, without counting as a hit.
func (c *Cache[K]) Contains(key K) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	_, isFound := c.slots[key]
	return isFound
}

// Acquire returns the value of key, which the caller releases.
func (c *Cache[K]) Acquire(key K) (Page, bool) { return c.AcquireHinted(key, &Hint{}, 0) }

// AcquireHinted is Acquire with the hint of key, which it updates. The value must have the given length.
func (c *Cache[K]) AcquireHinted(key K, hint *Hint, length int) (Page, bool) {
	c.mutex.RLock()
	found, isFound := c.resolveHint(hint, length)
	if !isFound {
		if found, isFound = c.slots[key]; !isFound {
			c.mutex.RUnlock()
			return Page{}, false
		}
		c.setHint(hint, found)
	}
	page, isNearEviction := c.pinSlot(found), c.isNearEviction(found)
	c.mutex.RUnlock()
	if isNearEviction {
		defer page.Release()
		return c.InsertHinted(key, hint, page.Data), true
	}
	return page, true
}

func (c *Cache[K]) setHint(hint *Hint, s slot) {
	hint.position.Store((c.firstNumber+uint64(c.getChunkIndex(s))+1)<<hintStartBits | uint64(s.start))
}

func (c *Cache[K]) getChunkIndex(s slot) int { return int(s.chunkNumber - uint32(c.firstNumber)) }

// resolveHint ignores a position near eviction, since the value may have been appended again.
func (c *Cache[K]) resolveHint(hint *Hint, length int) (slot, bool) {
	position := hint.position.Load()
	number, start := position>>hintStartBits-1, uint32(position%(1<<hintStartBits))
	index, found := number-c.firstNumber, slot{uint32(number), start, start + uint32(length)}
	return found, index < uint64(len(c.chunks)) && c.chunks[index] != nil && !c.isNearEviction(found)
}

// Extent is a part of a value that a Hint locates.
type Extent struct {
	// Hint may be nil.
	Hint           *Hint
	Offset, Length int
	// Data is nil unless ReadExtents has found the value.
	Data []byte
}

// ReadExtents sets the Data of each extent, and lets their CPU cache misses overlap. Data is valid only during read,
// which must not call the cache.
func (c *Cache[K]) ReadExtents(extents []Extent, read func()) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for i := range extents {
		extent := &extents[i]
		if extent.Data = nil; extent.Hint == nil {
			continue
		}
		if found, isFound := c.resolveHint(extent.Hint, extent.Offset+extent.Length); isFound {
			extent.Data = c.chunks[c.getChunkIndex(found)].data[found.start:found.end][extent.Offset:]
			prefetch.LoadAll(extent.Data)
		}
	}
	read()
}

func (c *Cache[K]) pinSlot(s slot) Page {
	holder := c.chunks[c.getChunkIndex(s)]
	holder.pinCount.Add(1)
	return Page{Data: holder.data[s.start:s.end:s.end], pinCount: &holder.pinCount}
}

func (c *Cache[K]) isNearEviction(s slot) bool {
	return c.getChunkIndex(s) < len(c.chunks)/4 && c.IsFull()
}

// IsFull reports whether another chunk would evict one.
func (c *Cache[K]) IsFull() bool { return c.allocatedBytes.Load()+c.chunkSize > c.capacity.Load() }

// Insert returns a copy of value, which the caller releases. The copy is cached unless it exceeds the capacity.
// If key already has a value, that one may be kept and returned instead.
func (c *Cache[K]) Insert(key K, value []byte) Page { return c.InsertHinted(key, &Hint{}, value) }

// InsertHinted is Insert with the hint of key, which it updates.
func (c *Cache[K]) InsertHinted(key K, hint *Hint, value []byte) Page {
	if int64(len(value)) > c.capacity.Load() {
		return Page{Data: bytes.Clone(value)}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if found, isFound := c.slots[key]; isFound && !c.isNearEviction(found) {
		return c.pinSlot(found)
	}
	c.removeKey(key)
	last := c.reserveSpace(len(value))
	start := len(last.data)
	last.data, last.keys = append(last.data, value...), append(last.keys, key)
	last.liveCount++
	added := slot{uint32(c.firstNumber) + uint32(len(c.chunks)-1), uint32(start), uint32(len(last.data))}
	c.slots[key] = added
	c.setHint(hint, added)
	return c.pinSlot(added)
}

// reserveSpace returns the newest chunk, with room for length bytes.
func (c *Cache[K]) reserveSpace(length int) *chunk[K] {
	if len(c.chunks) > 0 {
		if last := c.chunks[len(c.chunks)-1]; last != nil && cap(last.data)-len(last.data) >= length {
			return last
		}
	}
	size := max(c.chunkSize, int64(length))
	// A lowered capacity may be below size.
	for c.allocatedBytes.Load() > max(c.capacity.Load()-size, 0) {
		c.evictOldestChunk()
	}
	added := new(chunk[K])
	if size == c.chunkSize {
		added = c.freeChunks.Take()
	}
	if added.data, added.keys = added.data[:0], added.keys[:0]; added.data == nil {
		added.data = make([]byte, 0, size)
	}
	c.chunks = append(c.chunks, added)
	c.allocatedBytes.Add(size)
	return added
}

func (c *Cache[K]) evictOldestChunk() {
	oldest, number := c.chunks[0], uint32(c.firstNumber)
	for _, key := range oldest.keys {
		if found, isFound := c.slots[key]; isFound && found.chunkNumber == number {
			c.removeKey(key)
		}
	}
}

// Remove drops the value of key, if any. A chunk is freed with its last value.
func (c *Cache[K]) Remove(key K) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.removeKey(key)
}

// Clear drops all values.
func (c *Cache[K]) Clear() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.slots = map[K]slot{}
	c.chunks, c.firstNumber = nil, c.firstNumber+uint64(len(c.chunks))
	c.allocatedBytes.Store(0)
}

func (c *Cache[K]) removeKey(key K) {
	found, isFound := c.slots[key]
	if !isFound {
		return
	}
	delete(c.slots, key)
	holder := c.chunks[c.getChunkIndex(found)]
	if holder.liveCount--; holder.liveCount > 0 {
		return
	}
	c.allocatedBytes.Add(-int64(cap(holder.data)))
	c.chunks[c.getChunkIndex(found)] = nil
	// A pinned chunk is left to the garbage collector.
	if int64(cap(holder.data)) == c.chunkSize && holder.pinCount.Load() == 0 {
		c.freeChunks.Recycle(holder)
	}
	for len(c.chunks) > 0 && c.chunks[0] == nil {
		c.chunks, c.firstNumber = c.chunks[1:], c.firstNumber+1
	}
}
