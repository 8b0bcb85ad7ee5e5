package console

import (
	"cmp"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
)

const busiestRangeCount = 8

// keyMapJSON is a window of consecutive ranges, in cells of about equal range counts.
type keyMapJSON struct {
	// FirstIndex is the number of ranges before the window.
	FirstIndex int        `json:"first_index"`
	RangeCount int        `json:"range_count"`
	Cells      []cellJSON `json:"cells"`
	// IsFound is false if a range that the query names, or the range of its key, is missing.
	IsFound bool `json:"is_found"`
}

// cellJSON sums consecutive ranges. RangeID, Leader and Replicas are those of the first.
type cellJSON struct {
	RangeID         keyspace.RangeID  `json:"range"`
	Leader          keyspace.NodeID   `json:"leader"`
	Replicas        []keyspace.NodeID `json:"replicas"`
	RangeCount      int               `json:"range_count"`
	LeaderlessCount int               `json:"leaderless_count"`
	Start           string            `json:"start"`
	End             string            `json:"end"`
	Load            float32           `json:"load"`
	MaxLoad         float32           `json:"max_load"`
	HotBytes        int64             `json:"hot_bytes"`
	PendingBytes    int64             `json:"pending_bytes"`
	ColdBytes       int64             `json:"cold_bytes"`
	// IsHotEstimated also covers PendingBytes.
	IsHotEstimated  bool `json:"is_hot_estimated,omitempty"`
	IsColdEstimated bool `json:"is_cold_estimated,omitempty"`
	// UnknownLoadCount is the number of ranges that Load and MaxLoad omit.
	UnknownLoadCount int `json:"unknown_load_count,omitempty"`
	// IsSelected is set if the cell contains the selected range. Only then are Start and End never abbreviated.
	IsSelected bool `json:"is_selected,omitempty"`
}

func newKeyMapJSON(ranges []admin.RangeInfo, query *keyMapQuery) keyMapJSON {
	first, end, isFound := query.selectWindow(ranges)
	rangeCount, selectedIndex := end-first, query.findSelection(ranges)
	if selectedIndex >= 0 {
		// Splits must not push the selected range out of the window.
		first = min(max(first, selectedIndex+1-rangeCount), selectedIndex)
	}
	cells := make([]cellJSON, min(rangeCount, query.cellCount))
	for i := range cells {
		cellStart, cellEnd := first+i*rangeCount/len(cells), first+(i+1)*rangeCount/len(cells)
		cells[i] = newCellJSON(ranges[cellStart:cellEnd], cellStart <= selectedIndex && selectedIndex < cellEnd)
	}
	isFound = isFound && (selectedIndex >= 0 || query.selectedRange == 0)
	return keyMapJSON{FirstIndex: first, RangeCount: rangeCount, Cells: cells, IsFound: isFound}
}

// listBusiestRanges returns a cell for each of the ranges with the highest load. Equal loads are in key order.
func listBusiestRanges(ranges []admin.RangeInfo) []cellJSON {
	indexes := make([]int, len(ranges))
	for i := range indexes {
		indexes[i] = i
	}
	slices.SortFunc(indexes, func(a, b int) int {
		return cmp.Or(cmp.Compare(ranges[b].Stats.Load, ranges[a].Stats.Load), a-b)
	})
	return convertAll(indexes[:min(len(indexes), busiestRangeCount)], func(index int) cellJSON {
		return newCellJSON(ranges[index:index+1], false)
	})
}

func newCellJSON(members []admin.RangeInfo, isSelected bool) cellJSON {
	first := &members[0]
	cell := cellJSON{
		RangeID: first.Descriptor.ID, Leader: first.Leader, Replicas: first.ListVoters(), RangeCount: len(members),
		Start: "(min)", End: "(max)", IsSelected: isSelected,
	}
	formatKey := abbreviateText
	if isSelected {
		formatKey = keyspace.FormatText
	}
	if start := first.Descriptor.Span.Start; start != keyspace.MinKey {
		cell.Start = formatKey(string(start))
	}
	if end := members[len(members)-1].Descriptor.Span.End; end != "" {
		cell.End = formatKey(string(end))
	}
	for i := range members {
		stats := &members[i].Stats
		cell.Load += float32(stats.Load)
		cell.MaxLoad = max(cell.MaxLoad, float32(stats.Load))
		cell.HotBytes += stats.HotBytes
		cell.PendingBytes += stats.PendingBytes
		cell.ColdBytes += stats.ColdBytes
		cell.IsHotEstimated = cell.IsHotEstimated || !members[i].HasExactHotBytes
		cell.IsColdEstimated = cell.IsColdEstimated || !members[i].HasExactColdBytes
		if !stats.HasLoad {
			cell.UnknownLoadCount++
		}
		if members[i].Leader == 0 {
			cell.LeaderlessCount++
		}
	}
	return cell
}
