package replica

import (
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/stream"
)

// PrepareStreamAppend may precede ProcessEvents. It reports whether the replica is a leader whose only new entry is a write batch
// that fits a frame, and then describes it in a and nodes. Unless TakeStreamAppend follows, ProcessEvents handles the entry.
// The Data and the Batch of a are valid until the next event of a replica with the same pool.
func (r *Replica) PrepareStreamAppend(a *stream.ParsedAppend, nodes *consensus.FollowerNodes, scratch *Scratch) bool {
	writes := &r.writes
	if !r.isLeader || writes.batchCount == 0 || r.isSuspended || len(writes.batch) > stream.MaxDataBytes {
		return false
	}
	// Late acknowledgements have left this to the next event.
	r.compactReplicatedLog()
	a.Data = writes.batch
	a.Batch.Parse(a.Data)
	if byteCount := r.admitToStage(&a.Batch, scratch); byteCount > 0 && r.group.CanProposeStaged() && r.ensureStage(byteCount) {
		r.stageBatch(&a.Batch)
		r.pool.Recycle(a.Data)
		r.addBatchProposal(r.group.ProposeStaged())
	} else if !r.proposeBatch() {
		return false
	}
	a.RangeID, a.GroupID, a.ReplicatedIndex = r.rangeID, r.groupID, r.replicatedIndex
	return r.group.PrepareStreamAppend(&a.StreamAppend, nodes) && a.Term == r.term && a.PreviousIndex >= r.persistedIndex
}

// TakeStreamAppend directly follows a successful PrepareStreamAppend. The host logs a with vote and sends it,
// and after the sync passes token to MarkStreamSynced.
func (r *Replica) TakeStreamAppend(a *stream.Append) (vote keyspace.ReplicaID, token SyncToken) {
	vote, syncToken := r.group.TakeStreamAppend(&a.StreamAppend)
	r.countStreamed(a.PreviousIndex+1, len(a.Data))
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
func (r *Replica) AcceptStreamAppend(parsed *stream.ParsedAppend, followerIndex int, scratch *Scratch) (vote keyspace.ReplicaID, isAccepted bool) {
	a, batch := &parsed.Append, &parsed.Batch
	if !r.isSteady(a) || a.PreviousIndex < r.persistedIndex || r.mustAbstain() {
		return 0, false
	}
	if vote, isAccepted = r.group.AcceptStreamAppend(&a.StreamAppend, followerIndex); !isAccepted {
		return 0, false
	}
	r.replicatedIndex = max(r.replicatedIndex, a.ReplicatedIndex)
	if byteCount := r.admitToStage(batch, scratch); byteCount > 0 && (r.ensureStage(byteCount) || r.emptyLog(scratch) && r.ensureStage(byteCount)) {
		r.stageBatch(batch)
		r.group.AppendStagedEntry()
	} else {
		r.group.AppendStreamEntry(batch.AppendEncoded(r.pool.Take(batch.Size)))
	}
	r.countStreamed(a.PreviousIndex+1, batch.Size)
	return vote, true
}

// emptyLog applies and compacts a follower's whole log, if it holds only write batches that are committed and that every member has.
func (r *Replica) emptyLog(scratch *Scratch) (isTried bool) {
	if r.replicatedIndex < r.persistedIndex || r.group.CountCommitted() < int(r.persistedIndex-r.applied.Index) || r.lastCommandIndex > r.applied.Index {
		return false
	}
	r.applyCommitted(scratch)
	r.compactReplicatedLog()
	return true
}

// countStreamed is countPersisted for a write batch of size bytes that extends the log to index.
func (r *Replica) countStreamed(index keyspace.LogIndex, size int) {
	r.unappliedBytes, r.persistedIndex = r.unappliedBytes+int64(size), index
}
