package rangestate

import (
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/expiry"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

// ExpireData removes what has expired from the manifest, and hides its hot copies. It may be delayed or repeated.
type ExpireData struct {
	Cutoffs []manifest.Cutoff `cbor:"1,keyasint"`
	// Epoch and RecoveryCount are from before the leader read the rules, so the Fence that follows a change of the
	// rules refuses the command. Cluster version 2 left Epoch zero, and compared neither.
	Epoch         keyspace.Epoch `cbor:"2,keyasint,omitempty"`
	RecoveryCount uint64         `cbor:"3,keyasint,omitempty"`
	// HasFloorsBySpan selects raiseFloors. Cluster version 2 gave each cutoff's span one floor.
	HasFloorsBySpan bool `cbor:"4,keyasint,omitempty"`
}

// AlignRuns applies expiry.Segments.AlignRuns, which changes no value.
type AlignRuns struct {
	Segments expiry.Segments `cbor:"1,keyasint"`
}

// FillWriteTimes gives Times to the references that have none.
type FillWriteTimes struct {
	// OpenGeneration was read before the clocks. While it stays open, the manifest holds no write that follows Times.
	OpenGeneration keyspace.Generation `cbor:"1,keyasint"`
	Times          manifest.WriteTimes `cbor:"2,keyasint"`
}

func (s *State) applyExpireData(command *ExpireData) error {
	if command.Epoch != 0 && (command.Epoch != s.Descriptor.Epoch || command.RecoveryCount != s.RecoveryCount) {
		return fmt.Errorf("the expiry expects epoch %d and recovery count %d, not %d and %d",
			command.Epoch, command.RecoveryCount, s.Descriptor.Epoch, s.RecoveryCount)
	}
	for _, cutoff := range command.Cutoffs {
		remaining, removed := s.Manifest.ExpireReferences(cutoff)
		if s.Import.HoldsAnyKey(cutoff.Span) {
			return fmt.Errorf("an import holds keys of %s, whose imported values would replace the expired ones", cutoff.Span)
		}
		var newest keyspace.Generation
		for i := range removed {
			s.Import.forgetSpan(removed[i].Span)
			// A restored reference has the generation of another cluster, and no hot copy.
			newest = max(newest, min(removed[i].NewestGeneration, s.OpenGeneration-1))
		}
		span := cutoff.Span.Intersect(s.Descriptor.Span)
		if command.HasFloorsBySpan {
			s.Manifest = remaining
			s.raiseFloors(span, newest, removed)
			continue
		}
		firstVisible := max(newest, s.GetHiddenGeneration()) + 1
		// After a merge, one side's pending generation can be below those that the other side has uploaded.
		wouldHide := func(pair Pair) bool { return pair.Generation < firstVisible && pair.Span.Overlaps(span) }
		if len(removed) > 0 && !slices.ContainsFunc(s.Pending, wouldHide) {
			s.Manifest, s.GenerationFloors = remaining, s.GenerationFloors.AddNumbered(span, deletion.Number(firstVisible))
		}
	}
	s.pruneDeletions()
	return nil
}

// raiseFloors hides the hot copies of removed, which lay in span and had generations up to newest.
func (s *State) raiseFloors(span keyspace.Span, newest keyspace.Generation, removed []manifest.Reference) {
	if newest == 0 {
		return
	}
	// The floor also covers the keys that have no live data below it, so that it replaces earlier ones and the map stays small.
	var liveSpans []keyspace.Span
	for reference := range s.Manifest.ListReferences() {
		if reference.Table.OldestGeneration <= newest {
			liveSpans = append(liveSpans, reference.Span)
		}
	}
	for _, gap := range span.ListGaps(liveSpans) {
		s.hideUploadedGenerations(gap, newest)
	}
	for i := range removed {
		s.hideUploadedGenerations(removed[i].Span, min(removed[i].NewestGeneration, newest))
	}
}

// hideUploadedGenerations hides the generations up to newest in span, but none from a key's oldest pending one on.
// After a merge, that can be below those that the other side has uploaded.
func (s *State) hideUploadedGenerations(span keyspace.Span, newest keyspace.Generation) {
	var pendingSpans []keyspace.Span
	for _, pair := range append(slices.Clip(s.Pending), s.getOpenPair()) {
		for _, part := range span.ListGaps(pendingSpans) {
			if part = part.Intersect(pair.Span); !part.IsEmpty() {
				s.GenerationFloors = s.GenerationFloors.RaiseSpan(part, deletion.Number(min(newest+1, pair.Generation)))
			}
		}
		pendingSpans = append(pendingSpans, pair.Span)
	}
}

// GetHiddenGeneration returns the highest generation of which GenerationFloors hides any hot data, or zero.
func (s *State) GetHiddenGeneration() keyspace.Generation {
	return keyspace.Generation(max(s.GenerationFloors.GetLast(), 1) - 1)
}

func (s *State) applyFillWriteTimes(command *FillWriteTimes) error {
	if command.OpenGeneration != s.OpenGeneration {
		return fmt.Errorf("the command expects open generation %d, not %d", command.OpenGeneration, s.OpenGeneration)
	}
	s.Manifest = s.Manifest.FillWriteTimes(command.Times, s.OpenGeneration-1)
	return nil
}
