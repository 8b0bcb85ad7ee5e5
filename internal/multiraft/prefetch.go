package multiraft

import "github.com/curlew-grid/tierkv/internal/prefetch"

// chunkLength is the number of events whose replicas are prefetched together. Their memory must fit in the core's own cache.
// Each function here loads one level of pointers for a whole chunk, and skips nil slots.
const chunkLength = 32

// followerSize and leaderSize are the leading bytes of a slot that the events of those roles use.
var followerSize, leaderSize = func() (uintptr, uintptr) {
	s := new(slot)
	return prefetch.GetOffset(s, s.inlineReplica.GetFollowerEnd()), prefetch.GetOffset(s, s.inlineReplica.GetLeaderEnd())
}()

func prefetchSlot(s *slot, size uintptr) {
	if s != nil {
		prefetch.LoadPrefix(s, size)
	}
}

// prefetchApply follows prefetchSlot for events that may apply an entry.
func prefetchApply(slots []*slot) {
	for _, s := range slots {
		if s != nil {
			s.replica.PrefetchApply()
		}
	}
	for _, s := range slots {
		if s != nil {
			s.replica.PrefetchMemtable()
		}
	}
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
