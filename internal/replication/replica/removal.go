package replica

import (
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
)

// IsRemovedBy reports whether a committed descriptor proves that the replica with the given ID and state has left its range.
// The descriptor may be the replica's own.
func IsRemovedBy(proof *keyspace.Descriptor, id keyspace.ReplicaID, state *rangestate.State) bool {
	_, isMember := proof.FindReplica(id)
	return proof.ID == state.Descriptor.ID && proof.ConfigVersion >= state.Descriptor.ConfigVersion && !isMember
}

// IsMergedAwayBy reports whether a committed descriptor proves that the range of state no longer exists. A range keeps its start key for life.
func IsMergedAwayBy(proof *keyspace.Descriptor, state *rangestate.State) bool {
	local := &state.Descriptor
	return proof.ID != local.ID && proof.Epoch > local.Epoch && proof.Span.ContainsKey(local.Span.Start)
}

// IsPastAttempt reports whether a left range's checkpoint can no longer apply the attempt's CommitMerge, and so does not need the frozen replica.
// A left replica without data counts as absent: all had data before the merge committed, so it is a later member.
func IsPastAttempt(left *rangestate.State, appliedIndex keyspace.LogIndex, attempt rangestate.Attempt) bool {
	return left == nil || appliedIndex >= attempt.PrepareIndex && left.Merge.Attempt != attempt
}
