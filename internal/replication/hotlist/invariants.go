package hotlist

import (
	"errors"
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/invariant"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

// List is a hot list with the maps that give its references their meaning.
type List struct {
	References                    []engine.Reference
	Deletions, EvictedGenerations deletion.Map
}

// RequireValidEdit precedes the commit of after, which replaces before beside the checkpoint with the state durable.
// In production it judges only the change, since an earlier release may have stored before.
func RequireValidEdit(before, after List, durable *rangestate.State) {
	invariant.RequireNoError("I2", checkEviction(before, after, durable))
	invariant.RequireNoError("I2", checkDeletionNumbers(before.References, after))
	if invariant.IsExhaustive() {
		invariant.RequireNoError("I1", checkSpans(before.References, after.References))
		RequireValidList(after, durable)
	}
}

// RequireValidList precedes the commit of list with state. It does nothing unless the checks are exhaustive.
func RequireValidList(list List, state *rangestate.State) {
	if !invariant.IsExhaustive() || len(list.References) == 0 {
		return
	}
	invariant.RequireNoError("I2", checkDeletionNumbers(nil, list))
	invariant.RequireNoError("I2", checkBounds(list.References, state))
}

// checkEviction fails if after has evicted a reference that is not among the oldest, or that durable does not show as uploaded.
func checkEviction(before, after List, durable *rangestate.State) error {
	keptCount := len(after.References)
	isEvicted := func(reference engine.Reference) bool {
		return after.EvictedGenerations.FindMax(reference.Span) > before.EvictedGenerations.FindMax(reference.Span)
	}
	if keptCount >= len(before.References) || !slices.ContainsFunc(before.References, isEvicted) {
		return nil
	}
	if !slices.Equal(after.References, before.References[:keptCount]) {
		return errors.New("an eviction removes a hot reference that is not among the oldest")
	}
	// This does not call CountEvictable, on which the eviction itself rests.
	for _, reference := range before.References[keptCount:] {
		if !durable.Descriptor.Span.ContainsSpan(reference.Span) || !durable.IsUploaded(reference.Generation, reference.Span) {
			return fmt.Errorf("range %d evicts generation %d in %s, which its checkpoint does not show as uploaded",
				durable.Descriptor.ID, reference.Generation, reference.Span)
		}
	}
	return nil
}

// checkDeletionNumbers fails if the next range deletion would not hide the keys of a reference that accepted lacks.
func checkDeletionNumbers(accepted []engine.Reference, list List) error {
	lastNumber := list.Deletions.GetLast()
	for i := range list.References {
		reference := &list.References[i]
		// An edit can move or resize a table whose number is wrong already.
		hasSameNumber := func(other engine.Reference) bool { return other.LastDeletion == reference.LastDeletion }
		if reference.LastDeletion > lastNumber && !slices.ContainsFunc(accepted, hasSameNumber) {
			return fmt.Errorf("a hot table of generation %d in %s follows range deletion %d, but the list's last is %d",
				reference.Generation, reference.Span, reference.LastDeletion, lastNumber)
		}
	}
	return nil
}

// checkBounds fails if a reference reflects a seal or merge that state lacks. The order of generations is no invariant:
// a backfill goes below the tables that a snapshot has kept, in whose spans it fills the hidden parts.
func checkBounds(list []engine.Reference, state *rangestate.State) error {
	for _, reference := range list {
		if reference.Generation > state.OpenGeneration || !state.Descriptor.Span.ContainsSpan(reference.Span) {
			return fmt.Errorf("range %d with span %s and open generation %d has a hot table of generation %d in %s",
				state.Descriptor.ID, state.Descriptor.Span, state.OpenGeneration, reference.Generation, reference.Span)
		}
	}
	return nil
}

// checkSpans fails if a table of before supplies a further key in after.
func checkSpans(before, after []engine.Reference) error {
	spansByTable := map[engine.TablePosition][]keyspace.Span{}
	for i := range before {
		position := before[i].GetTablePosition()
		spansByTable[position] = append(spansByTable[position], before[i].Span)
	}
	for i := range after {
		position := after[i].GetTablePosition()
		if spans := spansByTable[position]; spans != nil && len(after[i].Span.ListGaps(spans)) > 0 {
			return fmt.Errorf("hot table %+v has span %s, and had only %v", position, after[i].Span, spans)
		}
	}
	return nil
}
