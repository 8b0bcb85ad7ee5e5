package cold

import (
	"encoding/binary"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/curlew-grid/tierkv/internal/storage/blockcache"
)

const (
	// popularitySlotBits sizes the records of recent reads to about the number of blocks in a cache of the default size.
	popularitySlotBits = 14
	// Reads of different keys in one block belong to one pass unless they are over maxPassGap apart.
	maxPassGap = time.Second
)

// popularity says how a read relates to the recent ones of its block.
type popularity int

const (
	firstRead popularity = iota
	// samePass is the next read of a pass over neighbouring keys, which needs the block only for a moment.
	samePass
	repeatedRead
)

// popularityTracker remembers hashes of recent reads outside the block cache. A newer one displaces whichever shares its slot.
type popularityTracker struct {
	// blocks holds a tag and the time in milliseconds.
	blocks [1 << popularitySlotBits]atomic.Uint64
	keys   [1 << popularitySlotBits]atomic.Uint32
}

// recordRead classifies a read of the key with keyHash in block.
func (t *popularityTracker) recordRead(block blockcache.Key, keyHash uint64, now time.Time) popularity {
	const multiplier = 0x9e3779b97f4a7c15
	hash := (binary.LittleEndian.Uint64(block.Object[:])*multiplier + uint64(block.Offset)) * multiplier
	tag, milliseconds := uint32(hash>>16)|1, uint32(now.UnixMilli())
	previous := t.blocks[hash>>(64-popularitySlotBits)].Swap(uint64(tag)<<32 | uint64(milliseconds))
	keyHash ^= hash
	keyTag := uint32(keyHash) | 1
	switch isSameKey := t.keys[keyHash>>(64-popularitySlotBits)].Swap(keyTag) == keyTag; {
	case isSameKey:
		return repeatedRead
	case uint32(previous>>32) != tag:
		return firstRead
	case time.Duration(int32(milliseconds-uint32(previous)))*time.Millisecond > maxPassGap:
		return repeatedRead
	}
	return samePass
}

// offerBlock caches the block that a get or short scan has fetched. Once the block cache has filled, it takes only blocks that
// are read repeatedly, so that neither uniform reads nor one pass evict the working set or write every block to it.
func (r *Reader) offerBlock(block blockcache.Key, stored []byte, keyHash uint64) {
	if !r.blockCache.HasFilled() {
		r.blockCache.Put(block, stored)
		return
	}
	switch r.popularity.recordRead(block, keyHash, r.services.Scheduler.Now()) {
	case repeatedRead:
		r.blockCache.Put(block, stored)
	case samePass:
		r.scanCache.Put(block, stored)
	}
}

// promoteBlock follows a get that has hit the cache of scans.
func (r *Reader) promoteBlock(block blockcache.Key, stored, key []byte) {
	if r.popularity.recordRead(block, xxh3.Hash(key), r.services.Scheduler.Now()) == repeatedRead {
		r.blockCache.Put(block, stored)
	}
}
