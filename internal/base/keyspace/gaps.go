package keyspace

import (
	"cmp"
	"slices"
)

// ListGaps returns the parts of s that none of covered contains, in order. It sorts covered in place.
func (s Span) ListGaps(covered []Span) (gaps []Span) {
	slices.SortFunc(covered, func(a, b Span) int { return cmp.Compare(a.Start, b.Start) })
	for _, span := range covered {
		if !span.Overlaps(s) {
			continue
		}
		if span.Start > s.Start {
			gaps = append(gaps, Span{Start: s.Start, End: span.Start})
		}
		if s.Start = span.End; span.End == "" || s.IsEmpty() {
			return gaps
		}
	}
	return append(gaps, s)
}
