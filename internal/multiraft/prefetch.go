package multiraft

import (
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/prefetch"
)

const (
	// chunkLength is the number of replicas that a scan prefetches together. Their memory must fit in the core's own cache.
	chunkLength = 32
	// stageLength is the number of events that a worker handles while one level of pointers of a later event is loading.
	stageLength = 2
)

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

func findTargetSlot(targets []eventTarget, index int) *slot {
	if uint(index) < uint(len(targets)) {
		return targets[index].slot
	}
	return nil
}

func prefetchSlot(targets []eventTarget, index int) {
	if s := findTargetSlot(targets, index); s != nil {
		prefetch.LoadPrefix(s, targets[index].size)
	}
}

// deliverEvents calls deliver for each of the events, which may apply entries, and processes its replica. Meanwhile it loads the memory of later events,
// one level of pointers per stage. With thousands of replicas, waiting for that memory would take as long as the work itself.
func (w *worker) deliverEvents(targets []eventTarget, deliver func(index int)) {
	for i := -3 * stageLength; i < len(targets); i++ {
		prefetchSlot(targets, i+3*stageLength)
		if i >= 0 {
			deliver(i)
		}
		if s := findTargetSlot(targets, i+2*stageLength-1); s != nil {
			s.inlineReplica.PrefetchApply()
		}
		if s := findTargetSlot(targets, i+stageLength-1); s != nil {
			s.inlineReplica.PrefetchMemtable()
		}
		w.processUncached()
	}
	w.finishEvents()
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
