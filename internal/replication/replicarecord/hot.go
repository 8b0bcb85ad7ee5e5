package replicarecord

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/hotlist"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

// Hot is the record of a replica's hot tables, newest first.
type Hot struct {
	References []engine.Reference `cbor:"1,keyasint,omitempty"`
	// EvictedGeneration applies to all keys. Only data directories before version 3 have it.
	EvictedGeneration keyspace.Generation `cbor:"2,keyasint,omitempty"`
	// EvictedGenerations is as in replica.HotTier.
	EvictedGenerations deletion.Map `cbor:"3,keyasint,omitzero"`
	// Deletions is numbered by this replica, independently of the manifest's.
	Deletions deletion.Map `cbor:"15,keyasint,omitzero"`
	// NeedsBackfill is as in replica.HotTier. It is stored from cluster version 4.
	NeedsBackfill bool `cbor:"30,keyasint,omitempty"`
	// UnverifiedGenerations is as in replica.HotTier. HasUnverifiedField is set by every writer that knows the field.
	// Release 0.4 ignores both, and drops them with its next change of the list.
	UnverifiedGenerations deletion.Map `cbor:"31,keyasint,omitzero"`
	HasUnverifiedField    bool         `cbor:"32,keyasint,omitempty"`
	// DiffersFromBucket is as in replica.HotTier.
	DiffersFromBucket bool `cbor:"33,keyasint,omitempty"`
	// BackfillStart, if set, keeps PruneDeletions from dropping what a backfill in progress needs.
	BackfillStart *replica.BackfillStart `cbor:"-"`
	// UnjudgedDropCount counts the tables that DropOldest has removed without a lastcopy.Decision. It must be zero when
	// the record replaces the list from which it was made (I15).
	UnjudgedDropCount int `cbor:"-"`
}

// NewHot returns the record of version.
func NewHot(version *engine.Version, evicted deletion.Map) Hot {
	return Hot{References: version.GetReferences(), Deletions: version.GetDeletions(), EvictedGenerations: evicted, HasUnverifiedField: true}
}

// GetList returns what the invariants of hot lists concern.
func (r *Hot) GetList() hotlist.List {
	return hotlist.List{References: r.References, Deletions: r.Deletions, EvictedGenerations: r.EvictedGenerations}
}

// GetEvictedGenerations combines the two fields that give the evicted generations.
func (r *Hot) GetEvictedGenerations() deletion.Map {
	return r.EvictedGenerations.RaiseSpan(keyspace.Span{}, deletion.Number(r.EvictedGeneration))
}

// DistrustEarlierRelease marks all generations that state has uploaded as unverified if release 0.4 wrote the list.
// Its incremental snapshots could leave out some of their writes, and nothing in the list shows that.
// It includes RepairDeletionNumbers.
func (r *Hot) DistrustEarlierRelease(state *rangestate.State) {
	if !r.HasUnverifiedField {
		r.UnverifiedGenerations, r.HasUnverifiedField = hotlist.GetUploadedGenerations(state), true
	}
	r.RepairDeletionNumbers(state)
}

// RepairDeletionNumbers lowers the numbers that exceed the list's last, which later range deletions would not reach.
// Release 0.5 stored them if a hot compaction overlapped a snapshot. The snapshot had kept only uploaded tables, so the
// comparison with the bucket finds the deletions that they have missed.
func (r *Hot) RepairDeletionNumbers(state *rangestate.State) {
	lastNumber := r.Deletions.GetLast()
	isMisnumbered := func(reference engine.Reference) bool { return reference.LastDeletion > lastNumber }
	if !slices.ContainsFunc(r.References, isMisnumbered) {
		return
	}
	uploaded := hotlist.GetUploadedGenerations(state)
	r.References = slices.Clone(r.References)
	for index, reference := range r.References {
		if !isMisnumbered(reference) {
			continue
		}
		r.References[index].LastDeletion = lastNumber
		for span, generation := range uploaded.Clip(reference.Span).ListSpans() {
			unverified := min(generation, deletion.Number(reference.Generation))
			r.UnverifiedGenerations = r.UnverifiedGenerations.RaiseSpan(span, unverified)
		}
	}
}

// AddUnverified marks generations as unverified, because the list gains tables of them from source.
func (r *Hot) AddUnverified(generations deletion.Map, source *Hot) {
	r.UnverifiedGenerations = r.UnverifiedGenerations.RaiseAll(generations)
	r.DiffersFromBucket = r.DiffersFromBucket || source.DiffersFromBucket
}

// ClipToSpan removes everything outside span.
func (r *Hot) ClipToSpan(span keyspace.Span) {
	r.References, r.Deletions = engine.ClipReferences(r.References, span), r.Deletions.Clip(span)
	r.EvictedGenerations, r.UnverifiedGenerations = r.EvictedGenerations.Clip(span), r.UnverifiedGenerations.Clip(span)
	r.DiffersFromBucket = r.DiffersFromBucket && r.UnverifiedGenerations.CountSpans() > 0
}

// PruneDeletions drops the deleted spans that no reference needs.
func (r *Hot) PruneDeletions() {
	r.Deletions = r.BackfillStart.PruneDeletions(r.Deletions, r.References)
}

// DropOldest removes count references from the end of the list and returns their bytes.
func (r *Hot) DropOldest(count int) (byteCount int64) {
	keptCount := len(r.References) - count
	for _, reference := range r.References[keptCount:] {
		r.EvictedGenerations = r.EvictedGenerations.RaiseSpan(reference.Span, deletion.Number(reference.Generation))
		byteCount += reference.Bytes
	}
	r.References = r.References[:keptCount]
	r.UnjudgedDropCount += count
	return byteCount
}

// TableCopies maps local tables to their copies in an overflow object.
type TableCopies = map[engine.TablePosition]engine.Reference

// RelocateTables switches the references to the tables of copies.
func (r *Hot) RelocateTables(copies TableCopies) (isChanged bool) {
	for i := range r.References {
		source := r.References[i]
		if copied, isFound := copies[source.GetTablePosition()]; isFound {
			r.References, isChanged = engine.RelocateTable(r.References, source, copied)
		}
	}
	return isChanged
}
