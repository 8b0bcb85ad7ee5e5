package engine

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"math"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/prefetch"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

const (
	// A record is a 16-bit key length, a 32-bit value length, the key and the value.
	recordHeaderSize = 6
	tombstoneLength  = math.MaxUint32

	// Each new chunk adds 1/chunkGrowthDivisor of the data so far, which bounds the unused space of 12,000 small memtables.
	chunkGrowthDivisor = 4
	chunkOffsetBits    = 16
	maxChunkSize       = 1 << chunkOffsetBits

	// An index slot holds the high bits of the key's hash above the record's location plus one. Zero is an empty slot.
	locationBits = 36
	locationMask = 1<<locationBits - 1
	// indexBytesPerRecord is charged whether or not the index exists, so that only writes change GetSize.
	indexBytesPerRecord = 16
	// maxUnindexedCount bounds the work of one Get, to about a millisecond. Smaller memtables of followers need no index.
	maxUnindexedCount = 32 << 10
	indexBatchLength  = 64
)

// indexSeed keeps clients from choosing keys that collide. Hashes never influence a result or an order.
var indexSeed = maphash.MakeSeed()

// location is a record's chunk index above its offset in the chunk. A later record has a greater location.
type location uint64

// arena is an append-only sequence of records. A copy is a snapshot, because nothing within its slice lengths changes.
type arena struct {
	openChunk    []byte
	closedChunks [][]byte
	recordCount  int
}

// arenaPosition is the boundary after the first recordCount records. Its offset may equal the length of its chunk.
type arenaPosition struct{ recordCount, chunkIndex, offset int }

func (a *arena) getChunk(chunkIndex int) []byte {
	if chunkIndex < len(a.closedChunks) {
		return a.closedChunks[chunkIndex]
	}
	return a.openChunk
}

func (a *arena) getRecord(at location) []byte {
	return a.getChunk(int(at >> chunkOffsetBits))[at%maxChunkSize:]
}

func getRecordKey(record []byte) []byte {
	end := recordHeaderSize + int(binary.LittleEndian.Uint16(record))
	return record[recordHeaderSize:end:end]
}

func parseRecord(record []byte) (key, value []byte, isTombstone bool) {
	key = getRecordKey(record)
	valueLength := binary.LittleEndian.Uint32(record[2:])
	if valueLength == tombstoneLength {
		return key, nil, true
	}
	return key, record[recordHeaderSize+len(key):][:valueLength:valueLength], false
}

// prefetchRecords prepares calls of readRecord from position. Each record header's cache miss would otherwise wait for the previous one.
func (a *arena) prefetchRecords(position arenaPosition) {
	prefetch.LoadAll(a.getChunk(position.chunkIndex)[position.offset:])
	a.prefetchChunkAfter(position.chunkIndex)
}

func (a *arena) prefetchChunkAfter(chunkIndex int) {
	if chunkIndex < len(a.closedChunks) {
		prefetch.LoadAll(a.getChunk(chunkIndex + 1))
	}
}

// enterChunk returns the chunk of the record after position, which must exist, and moves position into that chunk.
func (a *arena) enterChunk(position *arenaPosition) []byte {
	chunk := a.getChunk(position.chunkIndex)
	if position.offset == len(chunk) {
		position.chunkIndex, position.offset = position.chunkIndex+1, 0
		chunk = a.getChunk(position.chunkIndex)
		a.prefetchChunkAfter(position.chunkIndex)
	}
	return chunk
}

func measureRecord(record []byte) (key []byte, size int) {
	key = getRecordKey(record)
	if valueLength := binary.LittleEndian.Uint32(record[2:]); valueLength != tombstoneLength {
		size = int(valueLength)
	}
	return key, recordHeaderSize + len(key) + size
}

// readRecord returns the record after position, which must exist, and advances position.
func (a *arena) readRecord(position *arenaPosition) (at location, key []byte) {
	chunk := a.enterChunk(position)
	at = location(position.chunkIndex)<<chunkOffsetBits | location(position.offset)
	key, size := measureRecord(chunk[position.offset:])
	position.offset += size
	position.recordCount++
	return at, key
}

// Memtable holds a range's unflushed writes of one generation. A write only appends a record: Get builds the hash index
// and iterators sort, so a follower, which serves no reads, never pays for an index.
// It is not thread-safe, even for concurrent calls of Get.
type Memtable struct {
	arena
	dataBytes     int64
	chunkBytes    int64
	expectedBytes int64
	hasOpenStage  bool
	generation    keyspace.Generation
	indexed       arenaPosition
	slots         []uint64
	usedSlots     int
	oldestWriteAt int64
	// deletions numbers each range deletion with the location that follows all earlier records.
	deletions deletion.Map
	// sortedRuns is shared with snapshots, which read and extend it from other tasks.
	sortedRuns atomic.Pointer[[]sortedRun]
	// snapshotCount counts the unreleased snapshots, less one after the owner's Release.
	snapshotCount atomic.Int32
	// marks is empty in a range without a feed.
	marks []changeMark
}

// NewMemtable returns an empty Memtable.
func NewMemtable(generation keyspace.Generation) *Memtable { return &Memtable{generation: generation} }

// SetExpectedBytes lets a memtable that will probably grow to byteCount skip the smallest chunks.
func (m *Memtable) SetExpectedBytes(byteCount int64) {
	m.expectedBytes = min(byteCount, 2*maxChunkSize)
}

// GetGeneration returns the generation of all writes in the memtable.
func (m *Memtable) GetGeneration() keyspace.Generation { return m.generation }

// SetOldestWriteTime records the time of the first write, in Unix nanoseconds.
func (m *Memtable) SetOldestWriteTime(writeTime int64) { m.oldestWriteAt = writeTime }

// GetOldestWriteTime returns the argument of SetOldestWriteTime.
func (m *Memtable) GetOldestWriteTime() int64 { return m.oldestWriteAt }

// GetSize returns the estimated memory in use. Only Put and Delete change it, and it is zero before the first of them.
func (m *Memtable) GetSize() int64 { return m.chunkBytes + int64(m.recordCount)*indexBytesPerRecord }

// GetDataBytes returns the total length of the keys and values written, overwritten ones included.
func (m *Memtable) GetDataBytes() int64 { return m.dataBytes }

// Prefetch starts loading the memory of the next recordCount records.
func (m *Memtable) Prefetch(recordCount int) {
	const typicalRecordSize = 192
	prefetch.LoadSpare(m.openChunk, uintptr(recordCount)*typicalRecordSize)
}

// PrefetchCounts starts loading the fields that a write uses.
func (m *Memtable) PrefetchCounts() {
	// An implicit nil check would load m, and wait for it.
	if m != nil {
		prefetch.LoadInterval(prefetch.NewInterval(&m.arena, &m.indexed.recordCount))
	}
}

// Put copies key and value into the memtable.
func (m *Memtable) Put(key, value []byte) { m.appendRecord(key, value, uint32(len(value))) }

// Delete records a tombstone for key.
func (m *Memtable) Delete(key []byte) { m.appendRecord(key, nil, tombstoneLength) }

// DeleteSpan hides the records so far that have a key in span, tombstones included.
func (m *Memtable) DeleteSpan(span keyspace.Span) {
	if m.recordCount > 0 {
		end := len(m.closedChunks)<<chunkOffsetBits + min(len(m.openChunk), maxChunkSize)
		m.deletions = m.deletions.AddNumbered(span, deletion.Number(end))
	}
}

func (m *Memtable) appendRecord(key, value []byte, valueLength uint32) {
	if len(key) > math.MaxUint16 {
		panic(fmt.Sprintf("memtable key of %d bytes exceeds the limit of %d", len(key), math.MaxUint16))
	}
	m.requireClosedStage()
	size := GetRecordSize(len(key) + len(value))
	if len(m.openChunk)+size > min(cap(m.openChunk), maxChunkSize) {
		m.startChunk(size)
	}
	oldCapacity := cap(m.openChunk)
	chunk := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint16(m.openChunk, uint16(len(key))), valueLength)
	m.openChunk = append(append(chunk, key...), value...)
	m.chunkBytes += int64(cap(m.openChunk) - oldCapacity)
	m.countRecord(len(key) + len(value))
}

// countRecord follows the append of a record whose key and value have dataBytes.
func (m *Memtable) countRecord(dataBytes int) {
	m.recordCount++
	m.dataBytes += int64(dataBytes)
	if m.recordCount-m.indexed.recordCount > maxUnindexedCount {
		m.updateIndex()
	}
}

// closeChunk precedes the replacement of the open chunk.
func (m *Memtable) closeChunk() {
	if len(m.openChunk) > 0 {
		if m.closedChunks == nil && m.expectedBytes > 0 {
			m.closedChunks = chunkListPool.Take(1 + int(m.expectedBytes)*5/4/max(cap(m.openChunk), 1<<10))
		}
		m.closedChunks = append(m.closedChunks, m.openChunk)
	}
}

// startChunk opens a chunk for a record of recordSize.
func (m *Memtable) startChunk(recordSize int) {
	m.closeChunk()
	if recordSize > maxChunkSize {
		// The record's append allocates its chunk, which saves clearing that first.
		m.openChunk = nil
	} else if m.openChunk = takePooledChunk(max(m.dataBytes, m.expectedBytes), recordSize); m.openChunk == nil {
		targetSize := int(min(m.dataBytes/chunkGrowthDivisor, maxChunkSize))
		m.openChunk = slices.Grow([]byte(nil), max(targetSize/recordSize, 1)*recordSize)
	}
	m.chunkBytes += int64(cap(m.openChunk))
}

// Get returns the newest write of key. The value is valid until the memtable changes or is released.
func (m *Memtable) Get(key []byte) ([]byte, table.Presence) {
	if m.recordCount == 0 {
		return nil, table.Absent
	}
	m.updateIndex()
	slot := *m.findSlot(key, computeTag(key))
	if slot == 0 || m.deletions.Find(key) > deletion.Number(slot&locationMask-1) {
		return nil, table.Absent
	}
	_, value, isTombstone := parseRecord(m.getRecord(location(slot&locationMask - 1)))
	if isTombstone {
		return nil, table.Deleted
	}
	return value, table.Present
}

func computeTag(key []byte) uint64 { return maphash.Bytes(indexSeed, key) &^ locationMask }

// findSlot returns the slot of key, or the empty slot where it belongs.
func (m *Memtable) findSlot(key []byte, tag uint64) *uint64 {
	for i := tag >> locationBits; ; i++ {
		slot := &m.slots[i&uint64(len(m.slots)-1)]
		if *slot == 0 || *slot&^locationMask == tag && bytes.Equal(getRecordKey(m.getRecord(location(*slot&locationMask-1))), key) {
			return slot
		}
	}
}

func (m *Memtable) updateIndex() {
	if requiredCount := (m.usedSlots+m.recordCount-m.indexed.recordCount)*4/3 + 1; requiredCount > len(m.slots) {
		if m.slots == nil && m.dataBytes > 0 {
			requiredCount = max(requiredCount, int(int64(m.recordCount)*m.expectedBytes/m.dataBytes))
		}
		m.resizeIndex(1 << bits.Len(uint(requiredCount)))
	}
	if m.indexed.recordCount < m.recordCount {
		m.prefetchRecords(m.indexed)
	}
	for m.indexed.recordCount < m.recordCount {
		// The cache misses on the slots of a batch overlap.
		var buffer [indexBatchLength]uint64
		batch := buffer[:min(m.recordCount-m.indexed.recordCount, indexBatchLength)]
		for i := range batch {
			at, key := m.readRecord(&m.indexed)
			batch[i] = computeTag(key) | uint64(at+1)
			prefetch.LoadValue(&m.slots[batch[i]>>locationBits&uint64(len(m.slots)-1)])
		}
		for _, added := range batch {
			slot := m.findSlot(getRecordKey(m.getRecord(location(added&locationMask-1))), added&^locationMask)
			if *slot == 0 {
				m.usedSlots++
			}
			*slot = added
		}
	}
}

func (m *Memtable) resizeIndex(slotCount int) {
	slots, mask := indexPool.Take(slotCount)[:slotCount], uint64(slotCount-1)
	clear(slots)
	for _, slot := range m.slots {
		if slot == 0 {
			continue
		}
		i := slot >> locationBits
		for slots[i&mask] != 0 {
			i++
		}
		slots[i&mask] = slot
	}
	indexPool.Recycle(m.slots)
	m.slots = slots
}
