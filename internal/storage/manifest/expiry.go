package manifest

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// Cutoff says that the writes in Span up to the time Newest have expired.
type Cutoff struct {
	Span   keyspace.Span `cbor:"1,keyasint"`
	Newest UnixTime      `cbor:"2,keyasint"`
}

func (c Cutoff) isExpired(reference Reference) bool {
	return !hasUnknownTimes(reference) && reference.WriteTimes.Newest <= c.Newest
}

func hasUnknownTimes(reference Reference) bool { return reference.WriteTimes.Newest == 0 }

// ExpireReferences cuts the cutoff's span out of the references whose writes have all expired, and also returns the
// parts that it removed. A reference stays while an older one overlaps it there, whose values would reappear (I16).
func (m Manifest) ExpireReferences(cutoff Cutoff) (_ Manifest, removed []Reference) {
	hasExpired := func(run Run) bool { return slices.ContainsFunc(run.SelectOverlapping(cutoff.Span), cutoff.isExpired) }
	if !slices.ContainsFunc(m.Runs, hasExpired) {
		return m, nil
	}
	runs := slices.Clone(m.Runs)
	for index, run := range slices.Backward(m.Runs) {
		runs[index] = nil
		for _, reference := range run {
			span := reference.Span.Intersect(cutoff.Span)
			isOverlapped := func(older Run) bool { return len(older.SelectOverlapping(span)) > 0 }
			if span.IsEmpty() || !cutoff.isExpired(reference) || slices.ContainsFunc(runs[index+1:], isOverlapped) {
				runs[index] = append(runs[index], reference)
				continue
			}
			runs[index] = append(runs[index], Run{reference}.CutSpan(span)...)
			removed = append(removed, reference.clipToSpan(span))
		}
	}
	m.Runs = packRuns(slices.DeleteFunc(runs, func(run Run) bool { return len(run) == 0 }))
	return m, removed
}

// HasUnknownWriteTimes reports whether FillWriteTimes would change a reference.
func (m Manifest) HasUnknownWriteTimes() bool {
	return slices.ContainsFunc(m.Runs, func(run Run) bool { return slices.ContainsFunc(run, hasUnknownTimes) })
}

// FillWriteTimes gives times and newestGeneration, which must follow all writes, to the references that lack them.
func (m Manifest) FillWriteTimes(times WriteTimes, newestGeneration keyspace.Generation) Manifest {
	return m.mapRuns(func(run Run) Run {
		run = slices.Clone(run)
		for i := range run {
			if hasUnknownTimes(run[i]) {
				run[i].WriteTimes, run[i].NewestGeneration = times, newestGeneration
			}
		}
		return run
	})
}
