package manifest

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
)

// maxRaisedSpanCount bounds the size of a reference. The keys of further spans keep a lower generation, which loses no write.
const maxRaisedSpanCount = 256

// GetOldestGenerations returns, for each key of Span, the oldest generation whose writes the table must supply.
// It is empty if no replica ever had hot copies of some of them.
func (r *Reference) GetOldestGenerations() deletion.Map {
	if r.Table.OldestGeneration == 0 {
		return deletion.Map{}
	}
	return r.RaisedGenerations.Clip(r.Span).RaiseSpan(r.Span, deletion.Number(r.Table.OldestGeneration))
}

// HasHotCopies reports whether a hot tier that lacks each key's generations up to those of evicted, and below those of
// floors, holds all writes of the reference.
func (r *Reference) HasHotCopies(evicted, floors deletion.Map) bool {
	isComplete := func(span keyspace.Span, oldest deletion.Number) bool {
		return oldest > 0 && !evicted.OverlapsSpan(span, oldest-1) && !floors.OverlapsSpan(span, oldest)
	}
	if r.RaisedGenerations.IsZero() || r.Table.OldestGeneration == 0 {
		return isComplete(r.Span, deletion.Number(r.Table.OldestGeneration))
	}
	for span, oldest := range r.GetOldestGenerations().ListSpans() {
		if !isComplete(span, oldest) {
			return false
		}
	}
	return true
}

// HasHotCopyOf is HasHotCopies for one key of Span. That becomes the result for a reference that a split clips to it.
func (r *Reference) HasHotCopyOf(key []byte, evicted, floors deletion.Map) bool {
	oldest := max(r.RaisedGenerations.Find(key), deletion.Number(r.Table.OldestGeneration))
	return r.Table.OldestGeneration != 0 && evicted.Find(key) < oldest && floors.Find(key) <= oldest
}

// ListHotSpans returns the parts of Span for whose keys HasHotCopyOf holds.
func (r *Reference) ListHotSpans(evicted, floors deletion.Map) (spans []keyspace.Span) {
	for span, oldest := range r.GetOldestGenerations().ListSpans() {
		for _, unevicted := range evicted.ListSpansBelow(span, oldest) {
			spans = append(spans, floors.ListSpansBelow(unevicted, oldest+1)...)
		}
	}
	return spans
}

// CanBeRebuilt is HasHotCopies for a rebuild, which also reads the hot tables below floors if none of them can hold an
// expired write of its generations. A floor can be that high after an import, or after the expiry of a table that spans a merge.
func (r *Reference) CanBeRebuilt(evicted, floors deletion.Map) bool {
	if r.HasExactGenerations {
		floors = deletion.Map{}
	}
	return r.HasHotCopies(evicted, floors)
}

// SetOldestGenerations sets the oldest generations of a reference that replaces inputs. newestExcluded bounds the
// generations of the older writes that are not in inputs. Without a merge it is below those of all inputs, and
// RaisedGenerations stays empty.
func (r *Reference) SetOldestGenerations(inputs []Run, newestExcluded keyspace.Generation) {
	var overlapping Run
	for _, run := range inputs {
		overlapping = append(overlapping, run.SelectOverlapping(r.Span)...)
	}
	r.HasExactGenerations = !slices.ContainsFunc(overlapping, func(input Reference) bool { return !input.HasExactGenerations }) && len(overlapping) > 0
	for i := range overlapping {
		if oldest := overlapping[i].Table.OldestGeneration; i == 0 || oldest < r.Table.OldestGeneration {
			r.Table.OldestGeneration = oldest
		}
	}
	lowest, highest := deletion.Number(r.Table.OldestGeneration), deletion.Number(newestExcluded+1)
	if r.RaisedGenerations = (deletion.Map{}); lowest == 0 || lowest >= highest {
		return
	}
	spansByGeneration := map[deletion.Number][]keyspace.Span{}
	// lowest is listed even if no key has it, as in a clipped input, so that the first generation is raised too.
	generations := []deletion.Number{lowest, highest}
	for i := range overlapping {
		for span, oldest := range overlapping[i].GetOldestGenerations().ListSpans() {
			if oldest < highest {
				spansByGeneration[oldest], generations = append(spansByGeneration[oldest], span), append(generations, oldest)
			}
		}
	}
	slices.Sort(generations)
	generations = slices.Compact(generations)
	// Each key gets the first generation that an input has for it, or else highest.
	var covered []keyspace.Span
	for i, generation := range generations[:len(generations)-1] {
		covered = append(covered, spansByGeneration[generation]...)
		for _, span := range r.Span.ListGaps(covered) {
			if r.RaisedGenerations.CountSpans() >= maxRaisedSpanCount {
				r.HasExactGenerations = false
				return
			}
			r.RaisedGenerations = r.RaisedGenerations.AddNumbered(span, generations[i+1])
		}
	}
}

// CutGenerationsBefore cuts span out of the references that have no write of generation first or later.
func (m Manifest) CutGenerationsBefore(first keyspace.Generation, span keyspace.Span) Manifest {
	return m.mapRuns(func(run Run) (kept Run) {
		for _, reference := range run {
			part := Run{reference}
			if max(reference.Table.OldestGeneration, reference.NewestGeneration) < first {
				part = part.CutSpan(span)
			}
			kept = append(kept, part...)
		}
		return kept
	})
}
