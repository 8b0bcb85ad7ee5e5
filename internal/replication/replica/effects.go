package replica

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/invariant"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/effect"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
)

// applyCommand applies any entry but a write batch. It changes only memory, so the entry is replayed from the log
// until a checkpoint includes it.
func (r *Replica) applyCommand(position consensus.Position, data []byte) {
	step, err := rangestate.ApplyEntry(r.state, &r.deduplicator, consensus.Entry{Index: position.Index, Term: position.Term, Data: data})
	r.requireSuccess(err)
	if r.isLeader && isAwaitedOnFollowers(step.Effects) {
		// Followers otherwise learn of a commit with the next append.
		r.sendHeartbeats()
	}
	if step.Child != nil || step.NeedsRight {
		r.boundaryChange = &BoundaryChange{Position: position, Result: step.Result}
		r.host.StartBoundaryChange(r.boundaryChange)
		return
	}
	if step.Refusal == nil {
		r.applyStep(&step)
	} else {
		r.markApplied(position, nil)
	}
	if callback := r.takeProposal(position).callback; callback != nil {
		callback(step.Result, step.Refusal)
	}
}

// isAwaitedOnFollowers reports whether the proposer waits until the followers have applied the entry.
func isAwaitedOnFollowers(effects []effect.Effect) bool {
	return effect.ContainsType[effect.RangeSplit](effects) || effect.ContainsType[effect.RangeFrozen](effects) ||
		effect.ContainsType[effect.MergeCommitted](effects) || effect.ContainsType[effect.DigestRequested](effects)
}

func (r *Replica) applyStep(step *rangestate.Step) {
	r.setState(step.State)
	var members []keyspace.Replica
	if effect.ContainsType[effect.MembersChanged](step.Effects) {
		members = r.state.Descriptor.Replicas
	}
	r.markApplied(step.Position, members)
	if r.scope.HasFeed {
		// An Unfreeze catches up itself. The next entry may be a split or merge, at which apply pauses with this index.
		r.advanceFeedEpoch(step.Position.Term)
	}
	for _, change := range step.Effects {
		r.applyEffect(change)
		if r.scope.HasFeed {
			kind, spans := listSpanChanges(step.Previous, change)
			r.recordSpanChanges(kind, spans...)
		}
	}
	r.host.NotifyChange()
}

func (r *Replica) applyEffect(change effect.Effect) {
	switch change := change.(type) {
	case effect.SpanDeleted:
		r.deleteLocalSpan(change.Span)
	case effect.SpanReplaced:
		if !change.KeepsHotData {
			r.deleteLocalSpan(change.Span)
		}
	case effect.MembersChanged:
		// Without the commit index, a restart would return to the previous members, whose majority may be permanently lost.
		hardState, _ := r.group.GetPersisted(r.applied.Index)
		r.host.Persist(hardState, nil)
		r.host.ScheduleProcessing()
		r.host.ScheduleTicks()
	case effect.UploadProgressed:
		r.host.ReportUpload()
	case effect.DigestRequested:
		r.host.StartDigest(rangestate.DigestID(change.ID), r.AcquireView())
	case effect.RowsImported, effect.DataExpired, effect.GenerationSealed, effect.ColdTablesChanged,
		effect.GCEpochAdvanced, effect.OperationBegun, effect.RangeFrozen:
		// The state has all of these.
	case effect.KeysWritten, effect.RangeSplit, effect.MergeCommitted:
		invariant.Fail("declared effects", "entry %d of range %d has a %T, which needs applyWrites or a boundary change",
			r.applied.Index, r.rangeID, change)
	}
}

// isRefusedDuringWriteHold reports whether a command may change a key's value, or the range that owns it (I19).
func isRefusedDuringWriteHold(command *rangestate.Command) bool {
	return slices.ContainsFunc(command.ListEffects(), func(change effect.Effect) bool {
		switch change.(type) {
		case effect.KeysWritten, effect.SpanDeleted, effect.SpanReplaced, effect.RowsImported, effect.DataExpired,
			effect.OperationBegun, effect.RangeSplit, effect.RangeFrozen, effect.MergeCommitted:
			return true
		case effect.GenerationSealed, effect.ColdTablesChanged, effect.UploadProgressed, effect.GCEpochAdvanced,
			effect.MembersChanged, effect.DigestRequested:
		}
		return false
	})
}

// invalidateLookups follows the proposal of a command. The outcomes of conditional writes will follow it in the log,
// so they must not rest on a value from before it.
func (r *Replica) invalidateLookups(command *rangestate.Command) {
	for _, change := range command.ListEffects() {
		switch change := change.(type) {
		case effect.SpanDeleted:
			r.restartLatches(change.Span)
		case effect.DataExpired:
			r.restartLatches(keyspace.UserSpan)
		case effect.SpanReplaced:
			// Unlike a deletion, this can raise a key's version.
			r.DropVersions()
			r.restartLatches(change.Span)
		case effect.RowsImported:
			r.DropVersions()
			r.restartLatches(change.Span)
		case effect.KeysWritten:
			r.DropVersions()
			r.restartLatches(keyspace.UserSpan)
		case effect.GenerationSealed, effect.ColdTablesChanged, effect.UploadProgressed, effect.GCEpochAdvanced,
			effect.OperationBegun, effect.RangeSplit, effect.RangeFrozen, effect.MergeCommitted, effect.MembersChanged,
			effect.DigestRequested:
		}
	}
}
