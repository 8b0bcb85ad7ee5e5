package replica

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
)

// accountingDivisor sets the growth at which a memtable is reported again, since the sum is shared by all workers.
const accountingDivisor = 32

func (r *Replica) applyCommitted(scratch *Scratch) {
	for r.boundaryChange == nil && !r.isApplyPaused {
		if r.group.CountStaged() > 0 && !r.isRemoved && (!r.isLeader || r.versions == nil) {
			r.applyStaged(scratch)
		}
		entry, isCommitted := r.group.GetNextCommitted()
		// A replica stops at its own removal: a later merge would not find its other half on this node.
		if !isCommitted || r.isRemoved {
			return
		}
		r.closeStage()
		position := consensus.Position{Index: entry.Index, Term: entry.Term}
		if r.scope.HasFeed {
			r.advanceFeedEpoch(entry.Term)
		}
		switch {
		case len(entry.Data) == 0:
			r.markApplied(position, nil)
			r.host.NotifyChange()
		case rangestate.IsWriteBatch(entry.Data):
			r.applyWrites(position, entry.Data, scratch)
		default:
			r.applyCommand(position, entry.Data)
		}
		if r.boundaryChange == nil {
			r.unappliedBytes -= int64(len(entry.Data))
		}
	}
}

func (r *Replica) markApplied(position consensus.Position, members []keyspace.Replica) {
	if position.Term != r.applied.Term {
		r.addTermStart(position)
	}
	r.applied = position
	r.group.MarkApplied(members)
}

func (r *Replica) applyWrites(position consensus.Position, data []byte, scratch *Scratch) {
	memtable := r.memtables.getMutable(r.scope.Generation, r.flushedBytes)
	if memtable.GetDataBytes() == 0 {
		memtable.SetOldestWriteTime(r.estimateProposalTime(data).UnixNano())
	}
	var sink rangestate.Sink = memtable.Memtable
	if r.isLeader && r.versions != nil {
		scratch.sink = versionSink{memtable.Memtable, r}
		sink = &scratch.sink
	}
	statuses, err := rangestate.ApplyWriteBatch(&r.scope, &r.deduplicator, data, sink, scratch.statuses[:0])
	r.requireSuccess(err)
	scratch.statuses = statuses
	if r.scope.HasFeed {
		memtable.MarkEntryEnd()
	}
	if memtable.GetDataBytes() == 0 {
		// A batch without effect leaves no memtable: a merge relies on a frozen replica staying flushed.
		r.memtables = slices.Delete(r.memtables, 0, 1)
	} else {
		r.reportGrowth(memtable)
	}
	r.markApplied(position, nil)
	if !r.isLeader {
		// This keeps the node's logical clock in step with the leader's, so that a failover expires no record early.
		r.getFreshStamp()
	} else if r.takeProposal(position).callCount > 0 {
		r.completeWrites(statuses)
	}
}

func (r *Replica) reportGrowth(memtable *memtable) {
	if growth := memtable.GetSize() - memtable.accountedBytes; growth > memtable.accountedBytes/accountingDivisor {
		memtable.accountedBytes += growth
		r.host.AddMemtableBytes(growth)
	}
}

func (r *Replica) applyCommand(position consensus.Position, data []byte) {
	command, err := rangestate.DecodeCommand(data)
	r.requireSuccess(err)
	if command.DeleteRange != nil {
		r.applyDeleteRange(position, command.DeleteRange)
		return
	}
	result, err := rangestate.Apply(r.state, command, position.Index, position.Term)
	// Followers otherwise learn of a commit with the next append, and these commands wait for them to apply it.
	if r.isLeader && err == nil && (command.Split != nil || command.Freeze != nil || command.CommitMerge != nil || command.ComputeDigest != nil) {
		r.sendHeartbeats()
	}
	switch {
	case err != nil:
		r.markApplied(position, nil)
	case result.Child != nil || result.NeedsRight:
		r.boundaryChange = &BoundaryChange{Position: position, Result: result}
		r.host.StartBoundaryChange(r.boundaryChange)
		return
	case command.ChangeReplicas != nil:
		r.setState(result.State)
		r.markApplied(position, r.state.Descriptor.Replicas)
		// Without the commit index, a restart would return to the previous members, whose majority may be permanently lost.
		hardState, _ := r.group.GetPersisted(position.Index)
		r.host.Persist(hardState, nil)
		r.host.ScheduleProcessing()
		r.host.ScheduleTicks()
		r.host.NotifyChange()
	default:
		previous := r.state
		r.setState(result.State)
		r.markApplied(position, nil)
		if span, isFound := command.FindReplacedSpan(); isFound {
			r.deleteLocalSpan(span)
		}
		if r.scope.HasFeed {
			// An Unfreeze catches up itself. The next entry may be a split or merge, at which apply pauses with this index.
			r.advanceFeedEpoch(position.Term)
			kind, spans := command.ListSpanChanges(previous, r.state)
			r.recordSpanChanges(kind, spans...)
		}
		r.host.NotifyChange()
		if command.IsUploadProgress || command.CommitUpload != nil && len(command.CommitUpload.Run) > 0 {
			r.host.ReportUpload()
		}
		if command.ComputeDigest != nil {
			r.host.StartDigest(command.ComputeDigest.ID, r.AcquireView())
		}
	}
	if callback := r.takeProposal(position).callback; callback != nil {
		callback(result, err)
	}
}
