package directory

import (
	"math/bits"
	"sort"
	"sync/atomic"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// rebuildDivisor spreads the cost of a searchIndex over as many searches as that fraction of the entries.
const rebuildDivisor = 16

// searchIndex lets Find run without the mutex, whose cache line all submitters would otherwise write.
// Element i describes entry i. Only the routes change; a change of any span replaces the whole index.
type searchIndex struct {
	starts  []keyPrefix
	targets []searchTarget
}

type searchTarget struct {
	endPrefix keyPrefix
	route     atomic.Pointer[kv.Route]
}

func newSearchIndex(entries []entry) *searchIndex {
	index := &searchIndex{make([]keyPrefix, len(entries)), make([]searchTarget, len(entries))}
	for i := range entries {
		index.starts[i], index.targets[i].endPrefix = entries[i].prefix, entries[i].endPrefix
		index.targets[i].route.Store(entries[i].route)
	}
	return index
}

// compareBelow returns 1 if p is less than other, and otherwise 0. A branch would be mispredicted in half of the steps of a search.
func (p keyPrefix) compareBelow(other keyPrefix) int {
	_, borrow := bits.Sub64(p.low, other.low, 0)
	_, borrow = bits.Sub64(p.high, other.high, borrow)
	return int(borrow)
}

func (x *searchIndex) findRoute(key []byte) *kv.Route {
	if len(x.starts) == 0 {
		return nil
	}
	prefix, last := getKeyPrefix(key), 0
	for count := len(x.starts); count > 1; count -= count / 2 {
		last += count / 2 & (prefix.compareBelow(x.starts[last+count/2]) - 1)
	}
	if x.starts[last] == prefix {
		last = x.findAmongEqualPrefixes(key, last)
	}
	if last < 0 || prefix.compareBelow(x.starts[last]) == 1 {
		return nil
	}
	return selectIfBelowEnd(x.targets[last].route.Load(), x.targets[last].endPrefix, key, prefix)
}

// findAmongEqualPrefixes returns the last element up to last that starts at or before key, or -1.
func (x *searchIndex) findAmongEqualPrefixes(key []byte, last int) int {
	return sort.Search(last+1, func(i int) bool {
		return x.starts[i] == x.starts[last] && string(x.targets[i].route.Load().Descriptor.Span.Start) > string(key)
	}) - 1
}

// selectIfBelowEnd returns route, unless its span ends at or before key.
func selectIfBelowEnd(route *kv.Route, endPrefix keyPrefix, key []byte, prefix keyPrefix) *kv.Route {
	if prefix.compareBelow(endPrefix) == 1 {
		return route
	}
	if end := route.Descriptor.Span.End; end != "" && string(key) >= string(end) {
		return nil
	}
	return route
}

// discardIndex precedes a change of the spans. It requires the write lock.
func (d *Directory) discardIndex() {
	d.index.Store(nil)
	d.lockedSearchCount.Store(0)
}
