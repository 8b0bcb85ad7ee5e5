package deletion

import (
	"slices"
	"sort"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// RenumberAfter returns a map that deletes span as number base, and then repeats m's deletions inside span.
// A table that had seen the number n in m must get convert(n). Ranks are used, since sums would double at each call.
func (m Map) RenumberAfter(span keyspace.Span, base Number) (renumbered Map, convert func(Number) Number) {
	leaves := m.root.appendLeaves(nil, span, 0)
	sort.SliceStable(leaves, func(i, j int) bool { return leaves[i].maxNumber < leaves[j].maxNumber })
	numbers := make([]Number, len(leaves))
	for i, leaf := range leaves {
		numbers[i] = leaf.maxNumber
	}
	numbers = slices.Compact(numbers)
	convert = func(seen Number) Number {
		return base + Number(sort.Search(len(numbers), func(i int) bool { return numbers[i] > seen }))
	}
	renumbered = Map{}.AddNumbered(span, base)
	for _, leaf := range leaves {
		renumbered = renumbered.AddNumbered(leaf.span, convert(leaf.maxNumber))
	}
	return renumbered, convert
}
