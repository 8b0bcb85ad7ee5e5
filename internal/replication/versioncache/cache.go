// Package versioncache lets a range's leader decide newest-wins writes without reading their keys (journal/atomic-writes.md).
package versioncache

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"math"
	"sync/atomic"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/memorybudget"
)

// Decision is what a cache knows about a newest-wins write.
type Decision uint8

// After DecisionUnknown, the leader must read the key.
const (
	DecisionUnknown Decision = iota
	DecisionNewer
	DecisionNotNewer
)

// Budget bounds the memory of a node's caches. It is thread-safe.
type Budget struct {
	// LimitBytes is constant.
	LimitBytes int64
	// Memory, if set, lowers that limit with the node's.
	Memory    *memorybudget.Budget
	usedBytes atomic.Int64
}

// GetUsedBytes returns the memory of all caches.
func (b *Budget) GetUsedBytes() int64 { return b.usedBytes.Load() }

// IsNearlyFull reports whether caches may be unable to grow.
func (b *Budget) IsNearlyFull() bool { return b.GetUsedBytes() > b.Memory.ScaleLimit(b.LimitBytes)/4*3 }

func (b *Budget) reserveBytes(byteCount int) bool {
	if b.usedBytes.Add(int64(byteCount)) > b.Memory.ScaleLimit(b.LimitBytes) {
		b.usedBytes.Add(-int64(byteCount))
		return false
	}
	return true
}

// A record is a header, the key without the prefix of the range's span, and the version, padded to recordAlignment.
const (
	sequenceOffset    = 0 // uint32: the value of Cache.sequence from which the version is the stored one
	keySizeOffset     = 4 // uint16
	versionSizeOffset = 6
	stateOffset       = 7
	headerSize        = 8
	recordAlignment   = 4
)

// The states of a record.
const (
	stateUnknown = iota
	stateAbsent
	statePresent
)

const (
	// A slot is zero, or has a tag from the key's hash above offsetBits bits of the record's offset in units of recordAlignment.
	offsetBits     = 25
	maxRecordBytes = recordAlignment << offsetBits
	slotSize       = 4
	minSlotCount   = 16
	// A cache that cannot grow is emptied once it has refused refusalFactor times as many keys as it holds, plus
	// minRefusalCount, net of its hits. Unlike LRU, that keeps a share of the hits when writes cycle through too many keys.
	refusalFactor   = 8
	minRefusalCount = 64
)

// hashSeed affects only the order of the slots, never a decision.
var hashSeed = maphash.MakeSeed()

// Cache holds an upper bound of each key's version at the end of the leader's log. The bound is exact once the write
// that raised it has been applied. Keys are compared in full, and lie in the span that New was given. The garbage
// collector scans none of its memory. It is not thread-safe.
type Cache struct {
	// slots is an open-addressing hash table with linear probing.
	slots      []uint32
	records    []byte
	prefixSize int
	// sequence rises with each write that the leader completes. Records below minExactSequence are only upper bounds.
	sequence, minExactSequence uint64
	recordCount, refusalCount  int
	budget                     *Budget
}

// New returns an empty cache for the keys of span.
func New(budget *Budget, span keyspace.Span) *Cache {
	cache := &Cache{budget: budget}
	for cache.prefixSize < min(len(span.Start), len(span.End)) && span.Start[cache.prefixSize] == span.End[cache.prefixSize] {
		cache.prefixSize++
	}
	return cache
}

// Clear removes all keys and returns the memory to the budget.
func (c *Cache) Clear() {
	c.budget.usedBytes.Add(-int64(cap(c.records) + slotSize*len(c.slots)))
	*c = Cache{budget: c.budget, prefixSize: c.prefixSize}
}

type record []byte

func (r record) getKeyEnd() int {
	return headerSize + int(binary.LittleEndian.Uint16(r[keySizeOffset:]))
}

func (r record) getKeySuffix() []byte { return r[headerSize:r.getKeyEnd()] }

func (r record) getVersion() []byte { return r[r.getKeyEnd():][:r[versionSizeOffset]] }

func getRecordSize(suffixSize, versionSize int) int {
	return (headerSize + suffixSize + versionSize + recordAlignment - 1) &^ (recordAlignment - 1)
}

func (c *Cache) getRecord(slot uint32) record {
	return c.records[slot&(1<<offsetBits-1)*recordAlignment:]
}

// findSlot returns the slot that holds suffix, or else the empty one where it belongs. It requires slots.
func (c *Cache) findSlot(suffix []byte) (slot *uint32, tag uint32) {
	hash := maphash.Bytes(hashSeed, suffix)
	tag = max(uint32(hash>>(32+offsetBits)), 1)
	for index := hash; ; index++ {
		slot = &c.slots[index&uint64(len(c.slots)-1)]
		if *slot == 0 || *slot>>offsetBits == tag && bytes.Equal(c.getRecord(*slot).getKeySuffix(), suffix) {
			return slot, tag
		}
	}
}

func (c *Cache) findRecord(key []byte) record {
	if c.recordCount > 0 {
		if slot, _ := c.findSlot(key[c.prefixSize:]); *slot != 0 {
			return c.getRecord(*slot)
		}
	}
	return nil
}

// DecideWrite compares version with that of key at the end of the log.
func (c *Cache) DecideWrite(key, version []byte) Decision {
	found := c.findRecord(key)
	if found == nil || found[stateOffset] == stateUnknown || int(found[versionSizeOffset]) != len(version) {
		return DecisionUnknown
	}
	c.refusalCount = max(c.refusalCount-refusalFactor, 0)
	if found[stateOffset] == stateAbsent || bytes.Compare(version, found.getVersion()) > 0 {
		return DecisionNewer
	}
	if sequence := uint64(binary.LittleEndian.Uint32(found[sequenceOffset:])); c.minExactSequence <= sequence && sequence <= c.sequence {
		return DecisionNotNewer
	}
	return DecisionUnknown
}

// HasVersion reports whether version is the cached one of key, for which DecideWrite has returned DecisionNotNewer.
func (c *Cache) HasVersion(key, version []byte) bool {
	return bytes.Equal(c.findRecord(key).getVersion(), version)
}

// RaiseVersion records a newest-wins write that was added to the log as the last of pendingCount uncompleted writes.
// It adds no key: apply may ignore the write, so only a lookup proves a bound.
func (c *Cache) RaiseVersion(key, version []byte, pendingCount int) {
	switch found := c.findRecord(key); {
	case found == nil || found[stateOffset] == stateUnknown:
	case int(found[versionSizeOffset]) != len(version):
		found[stateOffset] = stateUnknown
	default:
		found[stateOffset] = statePresent
		binary.LittleEndian.PutUint32(found[sequenceOffset:], uint32(c.sequence)+uint32(pendingCount))
		copy(found.getVersion(), version)
	}
}

// RemoveKey forgets the version of key.
func (c *Cache) RemoveKey(key []byte) {
	if found := c.findRecord(key); found != nil {
		found[stateOffset] = stateUnknown
	}
}

// CompleteWrites records that the oldest count uncompleted writes were applied. RemoveKey precedes it for those that were ignored.
func (c *Cache) CompleteWrites(count int) {
	if c.sequence += uint64(count); c.sequence > math.MaxInt32 {
		c.Clear()
	}
}

// MarkInexact records an entry that may delete any key, and follows pendingCount uncompleted writes. The upper bounds still hold.
func (c *Cache) MarkInexact(pendingCount int) {
	c.CompleteWrites(pendingCount + 1)
	c.minExactSequence = c.sequence
}

// StoreLookup records the value of a key that no unapplied entry changes, unless the budget is used up.
func (c *Cache) StoreLookup(key []byte, versionSize int, value []byte, isPresent bool) {
	found := c.findRecord(key)
	if found != nil {
		found[stateOffset] = stateUnknown
	}
	if isPresent && len(value) < versionSize {
		return
	}
	if found == nil || int(found[versionSizeOffset]) != versionSize {
		if found = c.addRecord(key[c.prefixSize:], versionSize); found == nil {
			return
		}
	}
	binary.LittleEndian.PutUint32(found[sequenceOffset:], uint32(c.sequence))
	if found[stateOffset] = stateAbsent; isPresent {
		found[stateOffset] = statePresent
		copy(found.getVersion(), value)
	}
}

// addRecord returns nil if the cache cannot grow. The record replaces any other of suffix.
func (c *Cache) addRecord(suffix []byte, versionSize int) record {
	offset, size := len(c.records), getRecordSize(len(suffix), versionSize)
	if !c.growRecords(offset+size) || !c.growSlots() {
		if c.refusalCount++; c.refusalCount > minRefusalCount+refusalFactor*c.recordCount {
			c.Clear()
		}
		return nil
	}
	c.records = c.records[:offset+size]
	added := record(c.records[offset:])
	binary.LittleEndian.PutUint16(added[keySizeOffset:], uint16(len(suffix)))
	added[versionSizeOffset] = byte(versionSize)
	copy(added[headerSize:], suffix)
	slot, tag := c.findSlot(suffix)
	if *slot == 0 {
		c.recordCount++
	}
	*slot = tag<<offsetBits | uint32(offset/recordAlignment)
	return added
}

func (c *Cache) growRecords(size int) bool {
	if size <= cap(c.records) {
		return true
	}
	capacity := size + max(size/4, 128)
	if size > maxRecordBytes || !c.budget.reserveBytes(capacity-cap(c.records)) {
		return false
	}
	c.records = append(make([]byte, 0, capacity), c.records...)
	return true
}

// growSlots makes room for one more key, with at most 7/8 of the slots in use.
func (c *Cache) growSlots() bool {
	previous := c.slots
	if c.recordCount < len(previous)/8*7 {
		return true
	}
	count := max(2*len(previous), minSlotCount)
	if !c.budget.reserveBytes(slotSize * (count - len(previous))) {
		return false
	}
	c.slots = make([]uint32, count)
	for _, moved := range previous {
		if moved != 0 {
			slot, _ := c.findSlot(c.getRecord(moved).getKeySuffix())
			*slot = moved
		}
	}
	return true
}
