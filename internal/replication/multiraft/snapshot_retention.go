package multiraft

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/replication/replicarecord"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

// The receiver of a snapshot keeps its tables of the generations that the snapshot lacks, as a cold leader's does, since they
// may be the last hot copies (I15). The manifest supplies the range deletions that the receiver has missed. Where it
// cannot, the receiver hides its keys and counts them as evicted.

// planRetention returns the base for offered, the part of offer that the replica copies, or nil if it can keep nothing.
// The caller releases the base's version.
func (s *hostedReplica) planRetention(offer *raftSnapshotOffer, offered replicarecord.Hot) (base *snapshotBase) {
	if offered.GetEvictedGenerations().CountSpans() == 0 {
		return nil
	}
	var needsFlush bool
	var durable *rangestate.State
	selectBase := func(r *replica.Replica) {
		if durable = s.durableState; !r.CanCombineTables() || durable == nil || durable.Lineage.GetGroupID() != offer.State.Lineage.GetGroupID() {
			return
		}
		lastLacking := keyspace.Generation(offered.GetEvictedGenerations().FindMax(durable.Descriptor.Span.Intersect(offer.State.Descriptor.Span)))
		if durable.OpenGeneration <= lastLacking {
			needsFlush = r.GetState().OpenGeneration > lastLacking
			return
		}
		hot, position := r.GetDurableHot(), consensus.Position{Index: s.durableIndex, Term: s.durableTerm}
		if replica.PrecedesPosition(position, offer.Applied, offer.TermStarts) && !engine.HasOverflowTable(hot.Version.GetReferences()) {
			base = &snapshotBase{hot: newHotRecord(r, hot), version: hot.Version.Acquire()}
		}
	}
	m := s.worker.manager
	if s.runWithReplica(selectBase); needsFlush && m.flushReplicas(m.Scheduler.NewYielder(), s) == nil {
		s.runWithReplica(selectBase)
	}
	if base == nil {
		return nil
	}
	if base.hot = retainTables(base.hot, durable, offered, offer.State); len(base.hot.References) == 0 {
		base.version.Release()
		return nil
	}
	return base
}

// retainTables returns the part of own that belongs below the references of offered. ownState has sealed all generations that offered lacks.
func retainTables(own replicarecord.Hot, ownState *rangestate.State, offered replicarecord.Hot, state *rangestate.State) replicarecord.Hot {
	span, lacking := ownState.Descriptor.Span.Intersect(state.Descriptor.Span), offered.GetEvictedGenerations()
	own.ClipToSpan(span)
	var retained []engine.Reference
	for _, reference := range own.References {
		for _, part := range reference.Span.ListGaps(lacking.ListSpansBelow(reference.Span, deletion.Number(reference.Generation))) {
			retained = engine.AppendClipped(retained, reference, part)
		}
	}
	own.References = retained
	// A generation is evicted only if both lists lack it.
	evicted := own.EvictedGenerations
	own.EvictedGenerations = deletion.Map{}
	for part, generation := range lacking.Clip(span).ListSpans() {
		for evictedPart, ownGeneration := range evicted.Clip(part).ListSpans() {
			own.EvictedGenerations = own.EvictedGenerations.RaiseSpan(evictedPart, min(generation, ownGeneration))
		}
	}
	var deletedSpans []keyspace.Span
	for deleted, number := range state.Manifest.Deletions.Clip(span).ListSpans() {
		if number > ownState.Manifest.Deletions.GetLast() {
			own.Deletions, deletedSpans = own.Deletions.Add(deleted), append(deletedSpans, deleted)
		}
	}
	absorbedSpans := state.Descriptor.Span.ListGaps([]keyspace.Span{span})
	for _, unknown := range append(listUncertainSpans(span, deletedSpans, ownState, state), absorbedSpans...) {
		own.Deletions, own.EvictedGenerations = own.Deletions.Add(unknown), own.EvictedGenerations.RaiseAll(lacking.Clip(unknown))
		own.NeedsBackfill = own.NeedsBackfill || len(state.Manifest.Clip(unknown).Runs) > 0
	}
	own.NeedsBackfill = own.NeedsBackfill && offered.NeedsBackfill
	own.AddUnverified(offered.UnverifiedGenerations, &offered)
	return own
}

// listUncertainSpans returns the parts of span outside deletedSpans that may have had a range deletion between the
// states. The manifest keeps a key's range deletions only for as long as the same table covers the key.
func listUncertainSpans(span keyspace.Span, deletedSpans []keyspace.Span, earlier, later *rangestate.State) []keyspace.Span {
	certainSpans, isEarlierTable := slices.Clone(deletedSpans), earlier.Manifest.CollectTables()
	for reference := range later.Manifest.ListReferences() {
		if isEarlierTable[reference.Table] {
			certainSpans = append(certainSpans, reference.Span)
		}
	}
	// Each range deletion adds a purge, which outlasts the next collection cycle.
	if later.GCEpoch <= earlier.GCEpoch+1 && later.RecoveryCount == earlier.RecoveryCount && later.RestoreFence == earlier.RestoreFence && !later.RestoreFence.IsActive {
		var purgedSpans []keyspace.Span
		for _, purge := range later.Purges {
			if purge.Epoch == 0 || purge.Epoch > earlier.GCEpoch {
				purgedSpans = append(purgedSpans, purge.Span)
			}
		}
		certainSpans = append(certainSpans, span.ListGaps(purgedSpans)...)
	}
	return span.ListGaps(certainSpans)
}

// commitWithoutDeletedKeys is commitSnapshot for imported tables that cannot keep the sender's range deletions, since offer has a base.
func (s *hostedReplica) commitWithoutDeletedKeys(offer *raftSnapshotOffer, hot replicarecord.Hot) error {
	m := s.worker.manager
	writer, err := m.engine.NewFileWriter()
	if err != nil {
		return err
	}
	defer writer.Close()
	writer.SetYielder(m.Admission.NewPacer(admission.Flush))
	var references []engine.Reference
	for _, reference := range hot.References {
		isEmpty := false
		if !reference.IsChangeTable() && hot.Deletions.OverlapsSpan(reference.Span, reference.LastDeletion) {
			if reference, isEmpty, err = writer.CompactTables([]engine.Reference{reference}, hot.Deletions); err != nil {
				return err
			}
		}
		if !isEmpty {
			references = append(references, reference)
		}
	}
	if err := writer.Finish(); err != nil {
		return m.checkTableWrite("store a snapshot", err)
	}
	hot.References = references
	return s.commitSnapshot(offer, hot)
}
