package engine

import (
	"cmp"
	"slices"
)

const pageSize = 4096

func roundUpToPage(size int64) int64 { return (size + pageSize - 1) &^ (pageSize - 1) }

// extent is the bytes of a file from start up to end. The functions of this file take and return lists of
// disjoint extents in ascending order.
type extent struct{ start, end int64 }

func (e extent) getSize() int64 { return e.end - e.start }

func sumExtents(extents []extent) (byteCount int64) {
	for _, e := range extents {
		byteCount += e.getSize()
	}
	return byteCount
}

func subtractExtents(extents, removed []extent) (remaining []extent) {
	for _, e := range extents {
		for len(removed) > 0 && removed[0].end <= e.start {
			removed = removed[1:]
		}
		for _, cut := range removed {
			if cut.start >= e.end {
				break
			}
			if cut.start > e.start {
				remaining = append(remaining, extent{e.start, cut.start})
			}
			e.start = cut.end
		}
		if e.start < e.end {
			remaining = append(remaining, e)
		}
	}
	return remaining
}

// uniteExtents also joins extents that touch.
func uniteExtents(first, second []extent) (united []extent) {
	all := slices.Concat(first, second)
	slices.SortFunc(all, func(a, b extent) int { return cmp.Compare(a.start, b.start) })
	for _, e := range all {
		if last := len(united) - 1; last >= 0 && e.start <= united[last].end {
			united[last].end = max(united[last].end, e.end)
		} else {
			united = append(united, e)
		}
	}
	return united
}

// findSmallestExtent returns the index of the smallest extent of at least minSize bytes, or -1. Any order will do.
func findSmallestExtent(extents []extent, minSize int64) int {
	bestIndex := -1
	for i, e := range extents {
		if e.getSize() < minSize {
			continue
		}
		if bestIndex < 0 || e.getSize() < extents[bestIndex].getSize() {
			bestIndex = i
		}
	}
	return bestIndex
}

// listGaps returns the runs of whole pages that hold no live table. Tables are not aligned, so neighbours may share
// a page. It requires Store.mutex.
func (f *hotFile) listGaps() (gaps []extent) {
	var liveEnd int64
	appendGap := func(nextStart int64) {
		if gap := (extent{roundUpToPage(liveEnd), nextStart &^ (pageSize - 1)}); gap.start < gap.end {
			gaps = append(gaps, gap)
		}
	}
	for _, live := range f.tables {
		appendGap(live.offset)
		liveEnd = live.end
	}
	appendGap(f.size)
	return gaps
}

// listDeadExtents returns the parts of the gaps that have disk space. It requires Store.mutex.
func (f *hotFile) listDeadExtents() []extent { return subtractExtents(f.listGaps(), f.holes) }
