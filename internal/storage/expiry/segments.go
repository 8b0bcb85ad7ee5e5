package expiry

import (
	"slices"
	"sort"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

// A key may stay a quarter of its duration too long. The write times of a table lie in one window of 1/WindowCount of
// the duration, and leaders look for expired tables CheckCount times in it.
const (
	WindowCount = 5
	CheckCount  = 20
)

// Segment is a maximal span of keys that have the same duration.
type Segment struct {
	Span     keyspace.Span `cbor:"1,keyasint"`
	Duration Duration      `cbor:"2,keyasint"`
}

// windowIndex numbers fixed intervals of write time. All ranges share them, so their runs fit together in a merge.
type windowIndex int64

func (s Segment) getWindow(writeTime manifest.UnixTime) windowIndex {
	if s.Duration == Forever {
		return 0
	}
	return windowIndex(max(0, writeTime)) / max(1, windowIndex(time.Duration(s.Duration)/WindowCount/time.Second))
}

func (s Segment) isTooWide(bounds *manifest.WriteBounds) bool {
	times := bounds.GetTimes()
	return s.getWindow(times.Oldest) != s.getWindow(times.Newest-1)
}

// Segments is in key order and has no gaps.
type Segments []Segment

// SelectOverlapping returns the segments that overlap span, without clipping or copying them.
func (s Segments) SelectOverlapping(span keyspace.Span) Segments {
	s = s[sort.Search(len(s), func(i int) bool { return s[i].Span.End == "" || s[i].Span.End > span.Start }):]
	return s[:sort.Search(len(s), func(i int) bool { return span.End != "" && s[i].Span.Start >= span.End })]
}

// ListCutoffs returns what has expired in span at now.
func (s Segments) ListCutoffs(span keyspace.Span, now time.Time) (cutoffs []manifest.Cutoff) {
	for _, segment := range s.SelectOverlapping(span) {
		if segment.Duration != Forever {
			newest := manifest.UnixTime(now.Add(-time.Duration(segment.Duration)).Unix())
			cutoffs = append(cutoffs, manifest.Cutoff{Span: segment.Span.Intersect(span), Newest: newest})
		}
	}
	return cutoffs
}

// CountJoinable returns how many of the first runs can become one without keeping any key too long. It is at least 1
// unless runs is empty.
func (s Segments) CountJoinable(runs []manifest.Run) int {
	for _, segment := range s {
		var joined manifest.WriteBounds
		for index, run := range runs {
			references, isFirst := run.SelectOverlapping(segment.Span), joined.IsEmpty()
			if joined.AddReferences(references); !isFirst && len(references) > 0 && segment.isTooWide(&joined) {
				runs = runs[:index]
				break
			}
		}
	}
	return len(runs)
}

// IsWindowClosed reports whether all references of runs lie in windows that end before writeTime, so that no later
// upload can join them.
func (s Segments) IsWindowClosed(runs []manifest.Run, writeTime manifest.UnixTime) bool {
	for reference := range (manifest.Manifest{Runs: runs}).ListReferences() {
		if segment, window := s.locateReference(reference); window >= segment.getWindow(writeTime) {
			return false
		}
	}
	return true
}

// ListTableBoundaries returns, in order, the keys at which a table that replaces joinable runs must end, so that it
// expires whole and in time. A merge of ranges can put references of any two ages into one run.
func (s Segments) ListTableBoundaries(runs ...manifest.Run) (boundaries []keyspace.Key) {
	for index, segment := range s {
		if index > 0 {
			boundaries = append(boundaries, segment.Span.Start)
		}
		for _, run := range runs {
			var joined manifest.WriteBounds
			references := run.SelectOverlapping(segment.Span)
			for i := range references {
				if joined.AddReferences(references[i : i+1]); i > 0 && segment.isTooWide(&joined) {
					boundaries, joined = append(boundaries, references[i].Span.Start), manifest.WriteBounds{}
					joined.AddReferences(references[i : i+1])
				}
			}
		}
	}
	slices.Sort(boundaries)
	return boundaries
}

// ListNewerGaps returns a key in each gap of inputs where a reference of deeperRuns has a later window than the input
// before it. A merge of ranges can order runs so, and a table across that gap would expire only after that reference.
func (s Segments) ListNewerGaps(inputs, deeperRuns []manifest.Run) []keyspace.Key {
	return s.listGaps(inputs, deeperRuns, func(input, deeper windowIndex) bool { return input < deeper })
}

// ListOlderGaps returns a key in each gap of inputs where a reference of shallowerRuns has an earlier window than the
// input before it. That reference would expire only after a table across the gap.
func (s Segments) ListOlderGaps(inputs, shallowerRuns []manifest.Run) []keyspace.Key {
	return s.listGaps(inputs, shallowerRuns, func(input, shallower windowIndex) bool { return shallower < input })
}

// listGaps returns the start of each reference of otherRuns that overlaps no input, and whose window is inverted
// relative to that of a preceding input.
func (s Segments) listGaps(inputs, otherRuns []manifest.Run, isInverted func(input, other windowIndex) bool) (boundaries []keyspace.Key) {
	for other := range (manifest.Manifest{Runs: otherRuns}).ListReferences() {
		segment, window := s.locateReference(other)
		if window == 0 {
			continue
		}
		isInGap, hasInversion := true, false
		for _, run := range inputs {
			isInGap = isInGap && len(run.SelectOverlapping(other.Span)) == 0
			if before := run.SelectOverlapping(keyspace.Span{Start: segment.Span.Start, End: other.Span.Start}); len(before) > 0 {
				_, previousWindow := s.locateReference(&before[len(before)-1])
				hasInversion = hasInversion || isInverted(previousWindow, window)
			}
		}
		if isInGap && hasInversion {
			boundaries = append(boundaries, other.Span.Start)
		}
	}
	return boundaries
}
