package manifest

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// Overlaps reports whether any key lies in a reference of each run.
func (r Run) Overlaps(other Run) bool {
	for i := range r {
		if len(other.SelectOverlapping(r[i].Span)) > 0 {
			return true
		}
	}
	return false
}

// JoinRuns is ReplaceRuns for inputs that do not overlap, with the manifest's own references as the output.
// No key gains or loses a reference, so a join needs no object and cannot revive one (I8).
func (m Manifest) JoinRuns(span keyspace.Span, inputs []Run, depth int) (Manifest, error) {
	projected, _ := m.projectRuns(span)
	first, err := findAdjacentRuns(projected, inputs)
	if err != nil {
		return m, fmt.Errorf("in span %s: %w", span, err)
	}
	joined := slices.Concat(projected[first : first+len(inputs)]...)
	slices.SortStableFunc(joined, func(a, b Reference) int { return cmp.Compare(a.Span.Start, b.Span.Start) })
	if err := joined.Validate(span); err != nil {
		return m, fmt.Errorf("join %d runs: %w", len(inputs), err)
	}
	return m.ReplaceRuns(span, inputs, joined, depth)
}
