package engine

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// convertBits returns the runs of set bits.
func convertBits(bits uint32) (extents []extent) {
	for index := range int64(32) {
		last := len(extents) - 1
		switch {
		case bits>>index&1 == 0:
		case last >= 0 && extents[last].end == index:
			extents[last].end++
		default:
			extents = append(extents, extent{index, index + 1})
		}
	}
	return extents
}

func TestExtentListsAgreeWithBitSets(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		a, b := random.Uint32()|random.Uint32(), random.Uint32()&random.Uint32()
		if actual := subtractExtents(convertBits(a), convertBits(b)); !slices.Equal(actual, convertBits(a&^b)) {
			t.Fatalf("%b minus %b is %v", a, b, actual)
		}
		if actual := uniteExtents(convertBits(a), convertBits(b)); !slices.Equal(actual, convertBits(a|b)) {
			t.Fatalf("the union of %b and %b is %v", a, b, actual)
		}
	}
}
