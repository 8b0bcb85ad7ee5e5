package engine

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestPrependReferencesChangesNoEarlierList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var buffer ReferenceBuffer
	lists, expectedLists := [][]Reference{nil}, [][]Reference{nil}
	for step := range 500 {
		// A failed flush returns to an earlier list, an eviction drops its end and a compaction its start.
		list := lists[max(len(lists)-1-random.IntN(5)/4, 0)]
		list = list[:max(len(list)-random.IntN(3), 0)]
		list = list[min(random.IntN(10)/9, len(list)):]
		newest := []Reference{{File: FileID(step)}, {File: FileID(step), Offset: 1}}[:1+random.IntN(2)]
		expectedLists = append(expectedLists, slices.Concat(newest, list))
		lists = append(lists, buffer.PrependReferences(newest, list))
	}
	for i := range lists {
		if !slices.Equal(lists[i], expectedLists[i]) {
			t.Fatalf("list %d is %v, expected %v", i, lists[i], expectedLists[i])
		}
	}
}
