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
