package console

import (
	"fmt"
	"net/url"
	"slices"
	"strconv"

	"github.com/curlew-grid/tierkv/internal/admin"
	"github.com/curlew-grid/tierkv/internal/keyspace"
)

const (
	// maxCellCount makes the size of a response independent of the number of ranges.
	maxCellCount = 200
	// searchWindowSize is the number of ranges shown around a key.
	searchWindowSize = 25
)

// keyMapJSON is a window of consecutive ranges, in cells of about equal range counts.
type keyMapJSON struct {
	// FirstIndex is the number of ranges before the window.
	FirstIndex int        `json:"first_index"`
	RangeCount int        `json:"range_count"`
	Cells      []cellJSON `json:"cells"`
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
	// HasKey is set if the cell contains the searched key.
	HasKey bool `json:"has_key,omitempty"`
}

// keyMapQuery selects the ranges around key, or else rangeCount ranges from firstRange on. The zero value selects all.
// A range ID names the window's start because it survives the splits and merges of other ranges.
type keyMapQuery struct {
	key        keyspace.Key
	firstRange keyspace.RangeID
	rangeCount int
}

func parseKeyMapQuery(values url.Values) (keyMapQuery, error) {
	query := keyMapQuery{key: keyspace.Key(values.Get("key"))}
	if !values.Has("range") {
		return query, nil
	}
	id, idErr := strconv.ParseUint(values.Get("range"), 10, 64)
	count, countErr := strconv.Atoi(values.Get("count"))
	if idErr != nil || countErr != nil || count < 1 {
		return query, fmt.Errorf("range is %q and count is %q, expected a range ID and a positive number", values.Get("range"), values.Get("count"))
	}
	query.firstRange, query.rangeCount = keyspace.RangeID(id), count
	return query, nil
}

// selectWindow returns all ranges if the query's range or key is not among them.
func (q *keyMapQuery) selectWindow(ranges []admin.RangeInfo) (first, end int) {
	if index := slices.IndexFunc(ranges, q.containsKey); index >= 0 {
		first = max(index-searchWindowSize/2, 0)
		return first, min(first+searchWindowSize, len(ranges))
	}
	if first = slices.IndexFunc(ranges, func(info admin.RangeInfo) bool { return info.Descriptor.ID == q.firstRange }); first >= 0 {
		return first, first + min(q.rangeCount, len(ranges)-first)
	}
	return 0, len(ranges)
}

func (q *keyMapQuery) containsKey(info admin.RangeInfo) bool {
	return q.key != "" && info.Descriptor.Span.ContainsKey(q.key)
}

func newKeyMapJSON(ranges []admin.RangeInfo, query *keyMapQuery) keyMapJSON {
	first, end := query.selectWindow(ranges)
	window := ranges[first:end]
	cells := make([]cellJSON, min(len(window), maxCellCount))
	for i := range cells {
		members := window[i*len(window)/len(cells) : (i+1)*len(window)/len(cells)]
		cells[i] = newCellJSON(members)
		cells[i].HasKey = slices.ContainsFunc(members, query.containsKey)
	}
	return keyMapJSON{FirstIndex: first, RangeCount: len(window), Cells: cells}
}

func newCellJSON(members []admin.RangeInfo) cellJSON {
	first := &members[0]
	cell := cellJSON{RangeID: first.Descriptor.ID, Leader: first.Leader, Replicas: first.ListVoters(), RangeCount: len(members), Start: "(min)", End: "(max)"}
	if start := first.Descriptor.Span.Start; start != keyspace.MinKey {
		cell.Start = formatText(start)
	}
	if end := members[len(members)-1].Descriptor.Span.End; end != "" {
		cell.End = formatText(end)
	}
	for i := range members {
		stats := &members[i].Stats
		cell.Load += float32(stats.Load)
		cell.MaxLoad = max(cell.MaxLoad, float32(stats.Load))
		cell.HotBytes += stats.HotBytes
		cell.PendingBytes += stats.PendingBytes
		cell.ColdBytes += stats.ColdBytes
		if members[i].Leader == 0 {
			cell.LeaderlessCount++
		}
	}
	return cell
}
