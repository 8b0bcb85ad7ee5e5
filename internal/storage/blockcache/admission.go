package blockcache

import (
	"encoding/binary"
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

// HasFilled reports whether a Put may evict other values.
func (c *Cache) HasFilled() bool { return c.appendedBytes.Load() >= c.limit.Load()/4*3 }
