package engine

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestRadixSortMatchesStableSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		// Few distinct bases give long ties in the high bytes.
		bases, mask := make([]uint64, 1+random.IntN(30)), random.Uint64()>>random.IntN(65)
		for i := range bases {
			bases[i] = random.Uint64()
		}
		items := make([]sortItem, minRadixLength+random.IntN(600))
		for i := range items {
			items[i] = sortItem{digest: bases[random.IntN(len(bases))] ^ random.Uint64()&mask, at: location(i)}
		}
		expected := slices.SortedStableFunc(slices.Values(items), func(a, b sortItem) int { return cmp.Compare(a.digest, b.digest) })
		if sortByRadix(items, make([]sortItem, len(items))); !slices.Equal(items, expected) {
			t.Fatalf("sortByRadix misordered %d items with %d bases and mask %x", len(items), len(bases), mask)
		}
	}
}
