package replica

import (
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/stream"
)

// PrepareStreamAppend may precede ProcessEvents. It reports whether the replica is a leader whose only new entry is a write batch
// that fits a frame, and then describes it in a and nodes. Unless TakeStreamAppend follows, ProcessEvents handles the entry.
func (r *Replica) PrepareStreamAppend(a *stream.Append, nodes *consensus.FollowerNodes) bool {
	if !r.isLeader || r.writes.batchCount == 0 || r.isSuspended {
		return false
	}
	r.proposeBatch()
	// Late acknowledgements have left this to the next event.
	r.compactReplicatedLog()
	a.RangeID, a.GroupID, a.ReplicatedIndex = r.rangeID, r.groupID, r.replicatedIndex
	return r.group.PrepareStreamAppend(&a.StreamAppend, nodes) && a.Term == r.term && a.PreviousIndex >= r.persistedIndex &&
		len(a.Data) <= stream.MaxDataBytes && rangestate.IsWriteBatch(a.Data)
}

// TakeStreamAppend directly follows a successful PrepareStreamAppend. The host logs a with vote and sends it,
// and after the sync passes token to MarkStreamSynced.
func (r *Replica) TakeStreamAppend(a *stream.Append) (vote keyspace.ReplicaID, token SyncToken) {
	vote, syncToken := r.group.TakeStreamAppend(&a.StreamAppend)
	r.countStreamed(a)
	r.creditBacklog([]consensus.Entry{{Data: a.Data}})
	return vote, SyncToken{groupNumber: r.groupNumber, value: syncToken}
}

// HasOutput reports whether ProcessEvents would do more than FinishEvents on a leader.
func (r *Replica) HasOutput() bool {
	return r.writes.batchCount > 0 || len(r.reads.queued) > 0 || r.group.HasLeaderOutput()
}

// HandleStreamAcknowledgement is HandleMessage for a follower's acknowledgement of a, except that NeedsFinishing must follow.
// A refusal has no effect, and the host passes the response to HandleMessage.
func (r *Replica) HandleStreamAcknowledgement(a *stream.Append, followerIndex int) (isHandled bool) {
	return r.isSteady(a) && r.group.HandleStreamAcknowledgement(&a.StreamAppend, followerIndex)
}

// MarkStreamSynced is MarkSynced, except that NeedsFinishing must follow.
func (r *Replica) MarkStreamSynced(token SyncToken) {
	if token.groupNumber == r.groupNumber && r.isLeader && !r.mustAbstain() {
		r.group.MarkSynced(token.value)
	} else {
		r.MarkSynced(token)
	}
}

// NeedsFinishing follows the responses to a streamed entry, unless processing is scheduled. It schedules that if there is output,
// and otherwise reports whether the host must call FinishEvents. If isLate is set, earlier responses have probably committed the entry.
// Freeing it then waits for the next write or for the heartbeat that announces the commit.
func (r *Replica) NeedsFinishing(isLate bool) bool {
	if r.isSuspended || !r.isLeader {
		return false
	}
	if r.group.HasLeaderOutput() {
		r.host.ScheduleProcessing()
		return false
	}
	return !isLate || r.group.CountCommitted() > 0
}

// isSteady reports whether the replica has processed other messages of the term and the leader of a.
func (r *Replica) isSteady(a *stream.Append) bool {
	return !r.isSuspended && r.isConfirmed && r.termGap.isChecked && r.state != nil && r.groupID == a.GroupID && r.leader == a.Leader && r.term == a.Term
}

// AcceptStreamAppend is HandleMessage and most of ProcessEvents for a follower in steady state that has no unprocessed event.
// The host has admitted the entry. It logs a with vote, calls FinishEvents, and acknowledges a after the sync.
// A refusal has no effect, and the host passes the append to HandleMessage.
func (r *Replica) AcceptStreamAppend(a *stream.Append, followerIndex int) (vote keyspace.ReplicaID, isAccepted bool) {
	if !r.isSteady(a) || a.PreviousIndex < r.persistedIndex || r.mustAbstain() {
		return 0, false
	}
	if vote, isAccepted = r.group.AcceptStreamAppend(&a.StreamAppend, followerIndex); isAccepted {
		r.replicatedIndex = max(r.replicatedIndex, a.ReplicatedIndex)
		r.countStreamed(a)
	}
	return vote, isAccepted
}

// countStreamed is countPersisted for a write batch that extends the log.
func (r *Replica) countStreamed(a *stream.Append) {
	r.unappliedBytes, r.persistedIndex = r.unappliedBytes+int64(len(a.Data)), a.PreviousIndex+1
}
