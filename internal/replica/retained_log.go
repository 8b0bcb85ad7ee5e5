package replica

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/keyspace"
)

// The log is packed once a member lacks minPackedEntryCount applied entries and has acknowledged none for packDelay.
// One that is only slow thus costs no compression.
const (
	minPackedEntryCount = 3
	packDelay           = 100 * time.Millisecond
)

// replicationStall records since when the log could not be compacted beyond index.
type replicationStall struct {
	index keyspace.LogIndex
	since time.Time
}

// compactReplicatedLog frees the entries that every member has. A member without disk space is left behind: only a snapshot can free its space.
func (r *Replica) compactReplicatedLog() {
	if r.isLeader && r.replicatedIndex < r.applied.Index {
		r.replicatedIndex = max(r.replicatedIndex, r.findReplicatedIndex())
	}
	index := min(r.replicatedIndex, r.applied.Index)
	switch r.group.CompactLog(index); {
	case r.applied.Index-index < minPackedEntryCount:
	case r.stall.index != index || r.stall.since.IsZero():
		r.stall = replicationStall{index: index, since: r.host.GetTime()}
	case r.host.GetTime().Sub(r.stall.since).Abs() >= packDelay:
		r.group.PackLog()
	}
}

// findReplicatedIndex returns, on a leader, the last applied index that no member with disk space lacks.
// While a live member without space is behind, members that are down do not count: the log kept for them would prevent its snapshot.
// If the range cannot commit without that member, no other counts.
// A member that lacks discarded entries does not count until its snapshot is captured, since it cannot use earlier ones.
func (r *Replica) findReplicatedIndex() keyspace.LogIndex {
	index, isSnapshotNeeded := r.applied.Index, false
	for _, member := range r.group.GetMembers() {
		if member.ID == r.id {
			continue
		}
		if match := r.group.GetProgress(member.ID).Match; match >= r.applied.Index || match < r.discardedIndex {
			continue
		} else if r.host.GetHeadroom(member.NodeID) != HeadroomNone {
			index = min(index, match)
		} else if r.host.IsAlive(member.NodeID) {
			if r.NeedsForQuorum(member) {
				return r.applied.Index
			}
			isSnapshotNeeded = true
		}
	}
	if !isSnapshotNeeded {
		return index
	}
	index = r.applied.Index
	for _, member := range r.group.GetMembers() {
		if member.ID != r.id && r.canStoreWrites(member) {
			index = min(index, r.group.GetProgress(member.ID).Match)
		}
	}
	return index
}

// GetLogBytes estimates the memory of the retained log.
func (r *Replica) GetLogBytes() int64 { return r.group.GetLogMemoryBytes() }

// CompactAppliedLog frees all applied entries. Members that lack some will need a snapshot.
func (r *Replica) CompactAppliedLog() {
	r.discardedIndex = r.applied.Index
	r.group.CompactLog(r.applied.Index)
}
