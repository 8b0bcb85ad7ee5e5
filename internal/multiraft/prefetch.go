package multiraft

import (
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/prefetch"
)

// chunkLength is the number of replicas that a scan prefetches together. Their memory must fit in the core's own cache.
const chunkLength = 32

// followerSize and leaderSize are the leading bytes of a slot that the events of those roles use.
var followerSize, leaderSize = func() (uintptr, uintptr) {
	s := new(slot)
	return prefetch.GetOffset(s, s.inlineReplica.GetFollowerEnd()), prefetch.GetOffset(s, s.inlineReplica.GetLeaderEnd())
}()

// eventTarget is the memory that an event will touch.
type eventTarget struct {
	rangeID keyspace.RangeID
	// slot may be nil or belong to another range.
	slot *slot
	size uintptr
	// body is the rest of a message's envelope.
	body []byte
}

// guessSlots has a loop of its own, so that its cache misses overlap.
func (w *worker) guessSlots(targets []eventTarget) {
	for i := range targets {
		targets[i].slot = w.slots.guessSlot(targets[i].rangeID)
	}
}

func (t *eventTarget) prefetchSlot() {
	if t.slot != nil {
		prefetch.LoadPrefix(t.slot, t.size)
	}
}

// prefetchQueues follows prefetchSlot.
func (t *eventTarget) prefetchQueues() {
	if t.slot != nil {
		t.slot.inlineReplica.PrefetchQueues()
	}
}

// deliverEvents calls deliver for each of the events, and processes its replica. Meanwhile it loads the memory of later
// events. With thousands of replicas, waiting for that memory would take as long as the work itself.
func (w *worker) deliverEvents(targets []eventTarget, deliver func(index int)) {
	loadSlot := func(index int) { targets[index].prefetchSlot() }
	loadQueues := func(index int) { targets[index].prefetchQueues() }
	for index := range prefetch.Iterate(len(targets), loadSlot, loadQueues) {
		deliver(index)
		w.processUncached()
	}
	w.finishEvents()
	clear(targets)
	w.targets = targets[:0]
}

// prefetchStatus loads what a tick or a status report reads.
func prefetchStatus(slots []*slot) {
	for _, s := range slots {
		prefetch.LoadValue(s)
	}
	for _, s := range slots {
		s.replica.PrefetchState()
	}
}
