package replica

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/hotlist"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

// GetAdditiveSince returns the index after which the hot tier has only gained writes and lost evicted tables: no range
// deletion, split, merge, snapshot or restart followed it. Tables of two replicas can be combined only across such entries.
func (r *Replica) GetAdditiveSince() keyspace.LogIndex { return r.additiveSince }

// PrecedesPosition reports whether the entry earlier is in the history that ends at last and has termStarts.
func PrecedesPosition(earlier, last consensus.Position, termStarts []consensus.Position) bool {
	if earlier.Index > last.Index {
		return false
	}
	for _, start := range slices.Backward(termStarts) {
		if start.Index <= earlier.Index {
			return start.Term == earlier.Term
		}
	}
	return earlier.Term == last.Term
}

// CanCombineTables reports whether the replica's own tables and history can be trusted beside another replica's.
func (r *Replica) CanCombineTables() bool {
	return r.state != nil && !r.isDamaged && r.group.GetConflictIndex() == 0
}

// EstimateIncrement returns the size of the snapshot that would replace the retained log for the members that are down.
// isPossible is false if none is down, or if that snapshot would not be incremental.
func (r *Replica) EstimateIncrement() (byteCount int64, isPossible bool) {
	isDown := func(member keyspace.Replica) bool { return !r.host.IsAlive(member.NodeID) }
	if r.state == nil || r.replicatedIndex < r.additiveSince || !slices.ContainsFunc(r.group.GetMembers(), isDown) {
		return 0, false
	}
	references := r.hot.Version.GetReferences()
	newer := references[:hotlist.CountNewer(references, r.replicatedIndex, 0)]
	return engine.SumBytes(newer) + r.GetMemtableBytes(), hotlist.IsSelfContained(newer, r.hot.Version.GetDeletions())
}
