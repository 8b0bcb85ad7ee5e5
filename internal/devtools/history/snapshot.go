package history

import (
	"maps"
	"slices"
	"sort"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// AddAtomicRead adds reads of several keys that share their Start and End, and must all take effect at one instant.
// It delays their Start to the earliest instant by which each can have taken effect, so CheckLinearizability fails if
// one of them needs an earlier instant. All writes must have been added.
func (h History) AddAtomicRead(reads map[string]Operation) {
	// A refutation costs far more than finding a legal order, so the search starts at the last start of a put that was read.
	var earliestOrder int64
	keys := slices.Sorted(maps.Keys(reads))
	for _, key := range keys {
		read := reads[key]
		earliestOrder = max(earliestOrder, read.Start.Order)
		for _, o := range h[key] {
			if o.IsWrite && o.Value == read.Value && o.Value != ValueAbsent && o.Start.Order <= read.End.Order {
				earliestOrder = max(earliestOrder, o.Start.Order)
			}
		}
	}
	for _, key := range keys {
		earliestOrder = findEarliestEnd(h[key], reads[key], earliestOrder)
	}
	for _, key := range keys {
		read := reads[key]
		read.Start.Order = earliestOrder
		h[key] = append(h[key], &read)
	}
}

// findEarliestEnd returns the first order from lowerBound on at which read can end in a legal history, or else its own end.
func findEarliestEnd(operations []*Operation, read Operation, lowerBound int64) int64 {
	isConcurrent := func(o *Operation) bool {
		return o.Start.Order <= read.End.Order && (o.End.Order >= lowerBound || o.Status == kv.StatusUnknown)
	}
	if !slices.ContainsFunc(operations, isConcurrent) {
		return lowerBound
	}
	// The verdict can change only where another operation starts.
	candidates := []int64{lowerBound}
	for _, o := range operations {
		if o.Start.Order > lowerBound && o.Start.Order <= read.End.Order {
			candidates = append(candidates, o.Start.Order)
		}
	}
	slices.Sort(candidates)
	canEndAt := func(index int) bool {
		shortened := read
		shortened.End.Order = candidates[index]
		return isLinearizable(convertOperations(append(slices.Clip(operations), &shortened)))
	}
	// The result is usually one of the first candidates, so the searched intervals double.
	for low := 0; low < len(candidates); low = 2*low + 1 {
		count := min(low+1, len(candidates)-low)
		if offset := sort.Search(count, func(offset int) bool { return canEndAt(low + offset) }); offset < count {
			return candidates[low+offset]
		}
	}
	return read.End.Order
}
