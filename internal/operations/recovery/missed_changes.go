package recovery

import (
	"cmp"
	"math"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/tiering/recoverypoint"
)

// missedChanges is what a recovery point has removed from the data of an older replica. None of these changes seals a
// generation, so the point's NextGeneration does not show them. The zero value removes nothing.
type missedChanges struct {
	// deletions hides a hot write whose last deletion has a lower number. It joins the other two.
	deletions, tableDeletions, recoveredSpans deletion.Map
	// floors gives each key the generation below which the point holds none of its writes, since they have expired.
	floors deletion.Map
}

// findMissedChanges needs a point that is later than the replica. An older one may precede a rebuild, which renumbers
// the deletions.
func findMissedChanges(point recoverypoint.Content, span keyspace.Span) missedChanges {
	missed := missedChanges{tableDeletions: point.Manifest.Deletions, recoveredSpans: point.RecoveredSpans.Clip(span)}
	missed.deletions = raiseNumbers(missed.tableDeletions, missed.recoveredSpans)
	for floorSpan, floor := range point.GenerationFloors.Clip(span).ListSpans() {
		// A floor of cluster version 2 also hides the hot copies of live tables.
		var liveSpans []keyspace.Span
		for reference := range point.Manifest.Clip(floorSpan).ListReferences() {
			if deletion.Number(reference.Table.OldestGeneration) < floor {
				liveSpans = append(liveSpans, reference.Span)
			}
		}
		for _, gap := range floorSpan.ListGaps(liveSpans) {
			missed.floors = missed.floors.RaiseSpan(gap, floor)
		}
	}
	return missed
}

// lacksChangeOfPoint reports whether a counter of span that never falls is higher in point than in own.
func lacksChangeOfPoint(own, point recoverypoint.Content, span keyspace.Span) bool {
	// The generation comes first, since a rebuild raises it and renumbers the deletions.
	if order := cmp.Or(
		cmp.Compare(own.NextGeneration, point.NextGeneration),
		cmp.Compare(own.Manifest.Deletions.GetLast(), point.Manifest.Deletions.GetLast())); order != 0 {
		return order < 0
	}
	for floorSpan, floor := range point.GenerationFloors.Clip(span).ListSpans() {
		if !own.GenerationFloors.CoversSpan(floorSpan, floor-1) {
			return true
		}
	}
	return false
}

// raiseNumbers returns the map that gives each key the higher of its numbers in base and added.
func raiseNumbers(base, added deletion.Map) deletion.Map {
	for span, number := range added.ListSpans() {
		base = base.RaiseSpan(span, number)
	}
	return base
}

// hideWrites hides all hot writes of spans.
func (m *missedChanges) hideWrites(spans []keyspace.Span) {
	for _, span := range spans {
		m.deletions = m.deletions.RaiseSpan(span, math.MaxUint64)
	}
}

// hideExpiredWrites returns view without the hot writes below the floors.
func (m missedChanges) hideExpiredWrites(view replica.View) replica.View {
	state := *view.State
	state.GenerationFloors = raiseNumbers(state.GenerationFloors, m.floors)
	view.ReplaceState(&state)
	return view
}

// editOwnManifest applies the changes to own, which holds tables of the replica's state after the tail.
func (m missedChanges) editOwnManifest(own manifest.Manifest, state *rangestate.State, tail *logTail) manifest.Manifest {
	own.Deletions = raiseNumbers(own.Deletions, m.tableDeletions)
	for span, floor := range m.floors.ListSpans() {
		own = own.CutGenerationsBefore(keyspace.Generation(floor), span)
	}
	for span, number := range m.recoveredSpans.ListSpans() {
		if number > tail.lastAppliedDeletion && !state.RecoveredSpans.CoversSpan(span, number-1) {
			own = own.RecoverSpan(span, tail.editPoint(tail.point, 0, m.recoveredSpans))
		}
	}
	return own.PruneDeletions()
}
