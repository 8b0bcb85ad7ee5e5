package replica

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/effect"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

// listSpanChanges returns what feeds report of change, an effect of the entry that follows previous.
func listSpanChanges(previous *rangestate.State, change effect.Effect) (kind feedmeta.Kind, spans []keyspace.Span) {
	switch change := change.(type) {
	case effect.SpanDeleted:
		return feedmeta.KindSpanDeleted, []keyspace.Span{change.Span}
	case effect.SpanReplaced:
		return feedmeta.KindSpanReplaced, []keyspace.Span{change.Span}
	case effect.RowsImported:
		if len(change.Run) > 0 {
			return feedmeta.KindSpanReplaced, []keyspace.Span{change.Span}
		}
	case effect.DataExpired:
		for _, cutoff := range change.Cutoffs {
			if _, removed := previous.Manifest.ExpireReferences(cutoff); len(removed) > 0 {
				spans = append(spans, cutoff.Span.Intersect(previous.Descriptor.Span))
			}
		}
		return feedmeta.KindSpanExpired, spans
	case effect.KeysWritten:
		// The memtable's records are these changes.
	case effect.GenerationSealed, effect.ColdTablesChanged, effect.UploadProgressed, effect.GCEpochAdvanced,
		effect.OperationBegun, effect.RangeSplit, effect.RangeFrozen, effect.MergeCommitted, effect.MembersChanged,
		effect.DigestRequested:
	}
	return kind, nil
}

// recordSpanChanges adds changes to the open memtable of a range with a feed.
func (r *Replica) recordSpanChanges(kind feedmeta.Kind, spans ...keyspace.Span) {
	for _, span := range spans {
		memtable := r.memtables.getMutable(r.scope.Generation, 0)
		if memtable.GetDataBytes() == 0 {
			memtable.SetOldestWriteTime(r.host.GetTime().UnixNano())
		}
		memtable.AddSpanChange(kind, span)
		r.host.AddMemtableBytes(memtable.GetSize() - memtable.accountedBytes)
		memtable.accountedBytes = memtable.GetSize()
	}
}

// ListMemtableChanges returns, oldest first, the memtables that need a change table.
func (v *View) ListMemtableChanges() []engine.MemtableChanges {
	if v.State == nil || v.State.Feeds == nil {
		return nil
	}
	return slices.DeleteFunc(engine.ListMemtableChanges(v.Memtables, v.Hot.GetReferences()), func(changes engine.MemtableChanges) bool {
		return !v.State.NeedsChangeTable(changes.GetGeneration(), v.State.Descriptor.Span)
	})
}

// countOpenChanges returns the number of changes in the open generation of a range with a feed.
func (r *Replica) countOpenChanges() uint32 {
	count := engine.CountStoredChanges(r.hot.Version.GetReferences(), r.scope.Generation)
	for i := range r.memtables {
		if memtable := &r.memtables[i]; memtable.GetGeneration() == r.scope.Generation {
			count += memtable.CountChanges()
		}
	}
	return count
}

// advanceFeedEpoch precedes each entry in a range with a feed.
func (r *Replica) advanceFeedEpoch(term keyspace.Term) {
	if r.state.Feeds.Term != term && !r.scope.IsFrozen {
		r.setState(r.state.AdvanceFeedEpoch(term, r.countOpenChanges()))
		r.host.NotifyChange()
	}
}

// IsAtLastChange reports whether the range has the position's keys and epoch, and no change after it. It allocates nothing.
func (r *Replica) IsAtLastChange(position feedmeta.Position) bool {
	r.endSteadyState()
	return r.scope.HasFeed && !r.scope.IsFrozen && position.Sequence == feedmeta.NewSequence(r.scope.Generation, r.countOpenChanges()) &&
		position.Epoch == r.state.Feeds.Epoch && r.state.Descriptor.Span.ContainsSpan(position.Span)
}
