package blockcache

import (
	"encoding/binary"
	"iter"
	"sync/atomic"
)

// missSlotBits sizes the record of recent misses to about the number of blocks in a cache of the default size.
const missSlotBits = 14

// recentMisses remembers hashes of the keys that Offer declined. A newer key displaces whichever shares its slot.
type recentMisses [1 << missSlotBits]atomic.Uint32

// recordMiss reports whether key was recorded recently.
func (m *recentMisses) recordMiss(key Key) bool {
	const multiplier = 0x9e3779b97f4a7c15
	hash := (binary.LittleEndian.Uint64(key.Object[:])*multiplier + uint64(key.Offset)) * multiplier
	tag := uint32(hash>>16) | 1
	return m[hash>>(64-missSlotBits)].Swap(tag) == tag
}

// Offer is Put for a value that may never be read again. Once the cache has filled, a key is stored only on its second offer,
// so that uniform reads neither evict the working set nor write every block to disk.
func (c *Cache) Offer(key Key, value []byte) {
	if !c.HasFilled() || c.misses.recordMiss(key) {
		c.Put(key, value)
	}
}

// OfferExtent is Offer for adjacent values of one object, which it stores or declines together. It remembers only one key
// in each sampleInterval, so it recognizes a repeated scan of several GiB.
func (c *Cache) OfferExtent(values iter.Seq2[Key, []byte]) {
	const sampleInterval = 256 << 10
	isRepeated, byteCount := false, int64(0)
	for key, value := range values {
		isSample := byteCount == 0 || key.Offset/sampleInterval != (key.Offset+int64(len(value)))/sampleInterval
		if isSample && c.misses.recordMiss(key) {
			isRepeated = true
		}
		byteCount += GetRecordSize(int64(len(value)))
	}
	if isRepeated {
		c.repeatedBytes.Add(byteCount)
	} else if c.HasFilled() {
		return
	}
	for key, value := range values {
		c.Put(key, value)
	}
}

// HasFilled reports whether a Put may evict other values.
func (c *Cache) HasFilled() bool { return c.appendedBytes.Load() >= c.limit.Load()/4*3 }
