package multiraft

import (
	"math/bits"

	"github.com/curlew-grid/tierkv/internal/keyspace"
)

// slotIndex finds a worker's slots by range ID. A map lookup misses the cache twice, so a direct-mapped array of hints is in front of it.
type slotIndex struct {
	slots map[keyspace.RangeID]*slot
	// hints has a power-of-two length. An element is nil or in slots.
	hints []*slot
	// stride is the distance between the worker's range IDs.
	stride uint32
}

func newSlotIndex(workerCount int) slotIndex {
	return slotIndex{slots: map[keyspace.RangeID]*slot{}, hints: make([]*slot, 1), stride: uint32(workerCount)}
}

func (x *slotIndex) getHint(rangeID keyspace.RangeID) **slot {
	return &x.hints[int(uint32(rangeID)/x.stride)&(len(x.hints)-1)]
}

// guessSlot reads no slot, so that the caller can prefetch the result. It may be nil or belong to another range.
func (x *slotIndex) guessSlot(rangeID keyspace.RangeID) *slot { return *x.getHint(rangeID) }

// findSlot returns nil if the worker has no replica of the range.
func (x *slotIndex) findSlot(rangeID keyspace.RangeID) *slot {
	hint := x.getHint(rangeID)
	if *hint == nil || (*hint).rangeID != rangeID {
		*hint = x.slots[rangeID]
	}
	return *hint
}

func (x *slotIndex) addSlot(s *slot) {
	if x.slots[s.rangeID] = s; 2*len(x.slots) > len(x.hints) {
		x.hints = make([]*slot, 2<<bits.Len(uint(len(x.slots))))
	}
	*x.getHint(s.rangeID) = s
}

func (x *slotIndex) removeSlot(s *slot) {
	delete(x.slots, s.rangeID)
	*x.getHint(s.rangeID) = nil
}
