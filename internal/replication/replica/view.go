package replica

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// OpenMemtables returns an iterator over the visible entries of each memtable, newest first.
func (v *View) OpenMemtables(span keyspace.Span, direction table.Direction) (iterators []table.Iterator) {
	for _, memtable := range v.Memtables {
		entries, generation := memtable.NewIterator(span, direction), deletion.Number(memtable.GetGeneration())
		iterators = append(iterators, v.State.GenerationFloors.Filter(entries, span, generation, direction))
	}
	return iterators
}

// NewHotIterator merges the memtables and hot tables within span. It yields tombstones too.
func (v *View) NewHotIterator(span keyspace.Span, direction table.Direction) table.Iterator {
	return table.Merge(direction, append(v.OpenMemtables(span, direction), v.Hot.NewIterator(span, direction))...)
}

// GetIncompleteGeneration returns the highest generation of which reads of the hot tier may miss a write in span.
func (v *View) GetIncompleteGeneration(span keyspace.Span) keyspace.Generation {
	hidden := max(v.State.GenerationFloors.FindMax(span), 1) - 1
	return keyspace.Generation(max(v.EvictedGenerations.FindMax(span), hidden))
}

// SelectEvictedRuns returns the view's manifest without the newest runs whose entries are all still in its hot tier.
func (v *View) SelectEvictedRuns() manifest.Manifest {
	selected := v.State.Manifest
	isEvicted := func(reference manifest.Reference) bool {
		return !reference.HasHotCopies(v.EvictedGenerations, v.State.GenerationFloors)
	}
	for len(selected.Runs) > 0 && !slices.ContainsFunc(selected.Runs[0], isEvicted) {
		selected.Runs = selected.Runs[1:]
	}
	return selected
}

// HideUnverified completes a new view with the fields of the same names in HotTier, and attaches its floors.
func (v *View) HideUnverified(unverified deletion.Map, differsFromBucket bool) {
	if unverified.CountSpans() > 0 {
		v.UnverifiedGenerations, v.DiffersFromBucket, v.storedEvictions = unverified, differsFromBucket, v.EvictedGenerations
		v.EvictedGenerations = v.EvictedGenerations.RaiseAll(unverified)
	}
	v.ReplaceState(v.State)
}

// ReplaceState makes the view's reads respect the floors of state. Unverified tables stay hidden, unless IncludeUnverified has added them.
func (v *View) ReplaceState(state *rangestate.State) {
	floors := state.GenerationFloors
	if !v.includesUnverified && v.UnverifiedGenerations.CountSpans() > 0 {
		for span, generation := range v.UnverifiedGenerations.ListSpans() {
			floors = floors.RaiseSpan(span, generation+1)
		}
	}
	v.State, v.Hot = state, v.Hot.AttachFloors(floors)
}

// IncludeUnverified returns the view with the tables of its UnverifiedGenerations, which may lack writes or hold deleted keys.
func (v View) IncludeUnverified() View {
	if v.UnverifiedGenerations.CountSpans() > 0 {
		v.Hot, v.EvictedGenerations = v.Hot.DetachFloors().AttachFloors(v.State.GenerationFloors), v.storedEvictions
		v.includesUnverified = true
	}
	return v
}
