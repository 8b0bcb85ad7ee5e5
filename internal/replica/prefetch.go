package replica

import "github.com/curlew-grid/tierkv/internal/prefetch"

// Depths of Prefetch. Each follows the pointers that the previous one loaded.
const (
	// PrefetchDepthForStatus is enough for Tick and for reading the replica's status.
	PrefetchDepthForStatus = 3
	// PrefetchDepthForEvents also covers applying the next entry.
	PrefetchDepthForEvents = 4
)

// Prefetch loads one level of the memory that an event needs. The caller runs each depth, from zero, on many replicas before the next depth.
func (r *Replica) Prefetch(depth int) {
	if depth == 0 {
		prefetch.LoadFields(r, &r.writes)
		return
	}
	if r.state == nil {
		return
	}
	r.group.Prefetch(depth - 1)
	switch depth {
	case 1:
		prefetch.LoadFields(r.state, &r.state.Pending)
		prefetch.LoadValue(&r.state.FrozenBy.LeftID)
		prefetch.LoadSlice(r.memtables)
		if r.isLeader {
			prefetch.LoadFields(&r.writes, &r.heartbeat.commitLagTicks)
		}
	case 2:
		if len(r.memtables) > 0 {
			prefetch.LoadValue(r.memtables[0].Memtable)
		}
		if r.isLeader {
			prefetch.LoadSlice(r.writes.proposals)
			prefetch.LoadSlice(r.writes.calls)
		}
	default:
		prefetch.LoadString(r.state.Descriptor.Span.Start)
		prefetch.LoadString(r.state.Descriptor.Span.End)
		if r.isLeader && len(r.writes.calls) > 0 {
			prefetch.LoadValue(r.writes.calls[0])
		}
	}
}
