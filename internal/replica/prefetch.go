package replica

import "github.com/curlew-grid/tierkv/internal/prefetch"

// GetFollowerEnd returns the address after the fields that a follower's events use.
func (r *Replica) GetFollowerEnd() prefetch.Address { return r.group.GetFollowerEnd() }

// GetLeaderEnd returns the address after the fields that a leader's events use.
func (r *Replica) GetLeaderEnd() prefetch.Address { return prefetch.GetAddress(&r.heartbeat) }

// PrefetchSync starts loading what MarkSynced reads.
func (r *Replica) PrefetchSync() {
	prefetch.LoadValue(&r.groupNumber)
	r.group.PrefetchProgress()
}

// PrefetchState starts loading what a status report reads beyond the replica's own fields.
func (r *Replica) PrefetchState() {
	if r.state != nil {
		prefetch.LoadValue(r.state)
	}
}

// PrefetchQueues starts loading what an event and Process read beyond the replica's own fields.
func (r *Replica) PrefetchQueues() {
	r.group.PrefetchQueues()
	if r.isLeader {
		prefetch.LoadSlice(r.reads.rounds)
	}
}

// PrefetchApply starts loading what Apply reads beyond the replica's own fields.
func (r *Replica) PrefetchApply() {
	r.group.PrefetchCommitted()
	r.deduplicator.Prefetch(min(r.group.CountCommitted(), applyGroupLength))
	if len(r.memtables) > 0 {
		prefetch.LoadValue(r.memtables[0].Memtable)
	}
	if r.isLeader && len(r.writes.calls) > 0 {
		prefetch.AcquireValue(r.writes.calls[0])
	}
}

// PrefetchMemtable follows PrefetchApply, and starts loading the memory that the write will fill.
func (r *Replica) PrefetchMemtable() {
	if len(r.memtables) > 0 {
		r.memtables[0].Prefetch(min(r.group.CountCommitted(), applyGroupLength))
	}
}
