package engine

import (
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

func newReference(file FileID, generation keyspace.Generation, start, end keyspace.Key) Reference {
	return Reference{File: file, Info: table.Info{Size: 100}, Generation: generation, Span: keyspace.Span{Start: start, End: end}, Bytes: 100, CreatedAt: int64(file)}
}

func TestSplitAndMergeRestoreTheList(t *testing.T) {
	list := []Reference{newReference(4, 2, "a", "z"), newReference(3, 1, "a", "c"), newReference(2, 1, "x", ""), newReference(1, 1, "a", "")}
	left, right := ClipReferences(list, keyspace.Span{End: "m"}), ClipReferences(list, keyspace.Span{Start: "m"})
	if len(left) != 3 || len(right) != 3 || SumBytes(left)+SumBytes(right) != SumBytes(list) {
		t.Fatalf("halves are %+v and %+v", left, right)
	}
	if merged := InterleaveReferences(left, right); !slices.Equal(merged, list) {
		t.Fatalf("merged list is %+v, expected %+v", merged, list)
	}
}

func TestInterleaveDoesNotJoinAcrossGap(t *testing.T) {
	left, right := []Reference{newReference(1, 1, "a", "c")}, []Reference{newReference(1, 1, "m", "z")}
	if merged := InterleaveReferences(left, right); !slices.Equal(merged, slices.Concat(left, right)) {
		t.Fatalf("merged list is %+v", merged)
	}
}

func TestInterleaveKeepsOrderAfterClockStep(t *testing.T) {
	left := []Reference{newReference(1, 2, "a", "m"), newReference(9, 1, "a", "m")}
	right := []Reference{newReference(5, 1, "m", "z")}
	if merged := InterleaveReferences(left, right); !slices.Equal(merged, slices.Concat(right, left)) {
		t.Fatalf("merged list is %+v", merged)
	}
}

func TestReplaceReferencesRejectsChangedInputs(t *testing.T) {
	list := []Reference{newReference(3, 1, "a", "z"), newReference(2, 1, "a", "z"), newReference(1, 1, "a", "z")}
	output := newReference(4, 1, "a", "z")
	for _, changed := range [][]Reference{list[:2], ClipReferences(list, keyspace.Span{End: "m"}), {list[1], list[0], list[2]}} {
		if result, isReplaced := ReplaceReferences(changed, list[1:], output); isReplaced || !slices.Equal(result, changed) {
			t.Errorf("inputs were replaced in %+v", changed)
		}
	}
	if result, _ := ReplaceReferences(list, list[1:], output); !slices.Equal(result, []Reference{list[0], output}) {
		t.Errorf("result is %+v", result)
	}
	if result, _ := ReplaceReferences(list, list[1:], Reference{}); !slices.Equal(result, list[:1]) {
		t.Errorf("result for an empty output is %+v", result)
	}
}

func TestCompactionBoundsTableCountAndRewrites(t *testing.T) {
	const flushCount, flushBytes = 1000, 50 << 10
	list := []Reference{newReference(1, 1, "a", "z")}
	var rewrittenBytes int64
	maxLength := 0
	for i := range flushCount {
		list = slices.Insert(list, 0, Reference{File: FileID(2 + i), Generation: 2, Bytes: flushBytes})
		for inputs := PickCompaction(list, 8); inputs != nil; inputs = PickCompaction(list, 8) {
			output := inputs[0]
			output.Bytes = SumBytes(inputs)
			rewrittenBytes += output.Bytes
			list, _ = ReplaceReferences(list, inputs, output)
		}
		maxLength = max(maxLength, len(list))
	}
	rewriteCount := float64(rewrittenBytes) / (flushCount * flushBytes)
	t.Logf("at most %d tables; each byte rewritten %.2f times", maxLength, rewriteCount)
	if maxLength > 24 || rewriteCount > 4 || list[len(list)-1].Generation != 1 {
		t.Fatalf("final list is %+v", list)
	}
}

func TestMergedListIsCompactedByDepthOrAtFourTimesTheLength(t *testing.T) {
	const inputCount = 4
	var list []Reference
	for rangeIndex := 0; len(list) < maxListGrowth*inputCount; rangeIndex++ {
		if inputs := PickCompaction(list, inputCount); inputs != nil {
			t.Fatalf("%d of %d references are compacted, expected none at depth %d", len(inputs), len(list), inputCount-1)
		}
		start, end := keyspace.Key(rune('a'+rangeIndex)), keyspace.Key(rune('b'+rangeIndex))
		for range inputCount - 1 {
			list = append(list, newReference(FileID(len(list)+1), 1, start, end))
		}
		if PickCompaction(append([]Reference{newReference(99, 1, "a", end)}, list...), inputCount) == nil {
			t.Fatalf("%d references are not compacted at depth %d", len(list)+1, inputCount)
		}
	}
	if PickCompaction(list, inputCount) == nil {
		t.Fatalf("a list of %d references is not compacted", len(list))
	}
}
