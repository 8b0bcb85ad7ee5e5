package replica

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

// BackfillStart is the replica's position when it asked for a backfill. All writes that it lacks precede it, so each
// later range deletion applies to the tables that arrive. The sender removes the keys of the earlier ones.
type BackfillStart struct {
	Index        keyspace.LogIndex
	LastDeletion deletion.Number
}

// BeginBackfill makes the replica keep the range deletions that follow, until EndBackfill.
func (r *Replica) BeginBackfill() *BackfillStart {
	r.backfillStart = &BackfillStart{Index: r.applied.Index, LastDeletion: r.durableDeletions.GetLast()}
	return r.backfillStart
}

// EndBackfill ends the effect of BeginBackfill.
func (r *Replica) EndBackfill() { r.backfillStart = nil }

// GetBackfillStart returns the result of BeginBackfill, or nil after EndBackfill or a change of GetLoadCount.
func (r *Replica) GetBackfillStart() *BackfillStart { return r.backfillStart }

// GetLoadCount counts the snapshots, splits and merges, each of which may renumber the hot tier's range deletions.
func (r *Replica) GetLoadCount() uint32 { return r.loadCount }

// PruneDeletions drops the range deletions that neither list nor the backfill needs. b may be nil.
func (b *BackfillStart) PruneDeletions(deletions deletion.Map, list []engine.Reference) deletion.Map {
	if b != nil {
		list = append(slices.Clip(list), engine.Reference{LastDeletion: b.LastDeletion})
	}
	return engine.PruneDeletions(deletions, list)
}
