package replica

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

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
