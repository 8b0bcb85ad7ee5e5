package console

import (
	"cmp"
	"fmt"
	"net/url"
	"slices"
	"strconv"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
)

const (
	// maxCellCount makes the size of a response independent of the number of ranges.
	maxCellCount = 200
	// searchWindowSize is the number of ranges in a window whose query has no count.
	searchWindowSize = 25
)

// keyMapQuery selects rangeCount ranges around key, around centerRange or from firstRange on, and otherwise all.
// Range IDs name the window because, unlike indexes, they survive the splits and merges of other ranges.
type keyMapQuery struct {
	key                     keyspace.Key
	centerRange, firstRange keyspace.RangeID
	rangeCount, cellCount   int
	// selectedRange is zero to select the range of key, if any.
	selectedRange keyspace.RangeID
}

func parseKeyMapQuery(values url.Values) (keyMapQuery, error) {
	key, err := parseKey(values.Get("key"))
	if err != nil {
		return keyMapQuery{}, err
	}
	numbers := map[string]int{}
	for _, name := range []string{"center", "range", "count", "cells", "selected"} {
		text := values.Get(name)
		number, err := strconv.Atoi(text)
		if values.Has(name) && (err != nil || number < 1) {
			return keyMapQuery{}, fmt.Errorf("%s is %.*q, expected a positive integer", name, maxTextLength, text)
		}
		numbers[name] = number
	}
	return keyMapQuery{
		key:           key,
		centerRange:   keyspace.RangeID(numbers["center"]),
		firstRange:    keyspace.RangeID(numbers["range"]),
		rangeCount:    cmp.Or(numbers["count"], searchWindowSize),
		cellCount:     min(cmp.Or(numbers["cells"], maxCellCount), maxCellCount),
		selectedRange: keyspace.RangeID(numbers["selected"]),
	}, nil
}

// selectWindow returns all ranges, and false, if the query's range or key is not among them.
func (q *keyMapQuery) selectWindow(ranges []admin.RangeInfo) (first, end int, isFound bool) {
	index := findRange(ranges, cmp.Or(q.centerRange, q.firstRange))
	if q.key != "" {
		index = findKey(ranges, q.key)
	}
	isCentered := q.key != "" || q.centerRange != 0
	if index < 0 {
		return 0, len(ranges), !isCentered && q.firstRange == 0
	}
	if isCentered {
		index = max(min(index-q.rangeCount/2, len(ranges)-q.rangeCount), 0)
	}
	return index, index + min(q.rangeCount, len(ranges)-index), true
}

// findSelection returns the index of the selected range, or -1.
func (q *keyMapQuery) findSelection(ranges []admin.RangeInfo) int {
	if q.selectedRange == 0 && q.key != "" {
		return findKey(ranges, q.key)
	}
	return findRange(ranges, q.selectedRange)
}

func findRange(ranges []admin.RangeInfo, id keyspace.RangeID) int {
	return slices.IndexFunc(ranges, func(info admin.RangeInfo) bool { return info.Descriptor.ID == id })
}

func findKey(ranges []admin.RangeInfo, key keyspace.Key) int {
	return slices.IndexFunc(ranges, func(info admin.RangeInfo) bool { return info.Descriptor.Span.ContainsKey(key) })
}
