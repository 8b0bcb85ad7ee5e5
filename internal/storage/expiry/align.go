package expiry

import (
	"slices"
	"strings"

	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

// IsAligned reports whether the references of each run end in one window for each segment. A merge of ranges pairs
// runs of any ages, and compaction could then never join them with their neighbours.
func (s Segments) IsAligned(m manifest.Manifest) bool {
	for _, run := range m.Runs {
		for i := 1; i < len(run) && len(s) > 0; i++ {
			previousSegment, previousWindow := s.locateReference(&run[i-1])
			if segment, window := s.locateReference(&run[i]); segment == previousSegment && window != previousWindow {
				return false
			}
		}
	}
	return true
}

func (s Segments) locateReference(reference *manifest.Reference) (Segment, windowIndex) {
	if s = s.SelectOverlapping(reference.Span); len(s) == 0 {
		return Segment{}, 0
	}
	return s[0], s[0].getWindow(reference.WriteTimes.Newest - 1)
}

// AlignRuns regroups the references so that IsAligned holds. References that overlap keep their order.
func (s Segments) AlignRuns(m manifest.Manifest) manifest.Manifest {
	remaining := slices.Clone(m.Runs)
	m.Runs = nil
	for run := s.takeOldestRun(remaining); len(run) > 0; run = s.takeOldestRun(remaining) {
		m.Runs = append(m.Runs, run)
	}
	slices.Reverse(m.Runs)
	return m
}

// takeOldestRun considers the references with nothing below them, and removes those in each segment's oldest window.
func (s Segments) takeOldestRun(runs []manifest.Run) (taken manifest.Run) {
	isLowest := func(index int, reference *manifest.Reference) bool {
		isOverlapped := func(older manifest.Run) bool { return len(older.SelectOverlapping(reference.Span)) > 0 }
		return !slices.ContainsFunc(runs[index+1:], isOverlapped)
	}
	oldestWindows := map[Segment]windowIndex{}
	for index, run := range runs {
		for i := range run {
			segment, window := s.locateReference(&run[i])
			if oldest, isFound := oldestWindows[segment]; (!isFound || window < oldest) && isLowest(index, &run[i]) {
				oldestWindows[segment] = window
			}
		}
	}
	// Newer runs go first, so that isLowest sees the older ones unchanged.
	for index, run := range runs {
		runs[index] = nil
		for i := range run {
			if segment, window := s.locateReference(&run[i]); window == oldestWindows[segment] && isLowest(index, &run[i]) {
				taken = append(taken, run[i])
			} else {
				runs[index] = append(runs[index], run[i])
			}
		}
	}
	slices.SortFunc(taken, func(a, b manifest.Reference) int {
		return strings.Compare(string(a.Span.Start), string(b.Span.Start))
	})
	return taken
}
