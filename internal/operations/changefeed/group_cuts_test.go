package changefeed

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/tiering/changelog"
)

// generateWrites returns the writes of one generation of a range with a key for each piece, which splits at random.
func generateWrites(random *rand.Rand, keys []byte, last feedmeta.Sequence, ends map[byte][]feedmeta.Sequence) (writes [][]feedmeta.Change) {
	for range random.IntN(6) {
		var write []feedmeta.Change
		for range 1 + random.IntN(3) {
			last++
			write = append(write, feedmeta.Change{Kind: feedmeta.KindPut, Sequence: last, Key: []byte{keys[random.IntN(len(keys))]}})
		}
		for _, key := range keys {
			ends[key] = append(ends[key], last)
		}
		writes = append(writes, write)
	}
	if len(keys) > 1 {
		index := 1 + random.IntN(len(keys)-1)
		writes = append(append(writes, generateWrites(random, keys[:index], last, ends)...), generateWrites(random, keys[index:], last, ends)...)
	}
	return writes
}

// readUntil adds to read the changes of key up to end, and finds its open changes.
func (r *groupRange) readUntil(writes [][]feedmeta.Change, key byte, end feedmeta.Sequence) {
	changes := slices.DeleteFunc(slices.Concat(writes...), func(change feedmeta.Change) bool { return change.Key[0] != key || change.Sequence > end })
	for index, change := range changes {
		hasPrevious := (change.Sequence - 1).IsGenerationStart() || index > 0 && changes[index-1].Sequence == change.Sequence-1
		hasNext := change.Sequence == end || index+1 < len(changes) && changes[index+1].Sequence == change.Sequence+1
		if r.changes = append(r.changes, change); !hasPrevious || !hasNext {
			r.openChanges = append(r.openChanges, change)
		}
	}
	r.end = append(r.end, feedmeta.Position{Span: keyspace.NewPrefixSpan(keyspace.Key([]byte{key})), Sequence: end})
}

func TestCutsDivideNoWrite(t *testing.T) {
	random, keys, cutCount := rand.New(rand.NewPCG(1, 1)), []byte("abcd"), 0
	for range 50_000 {
		start, ends := feedmeta.NewSequence(1, 0), map[byte][]feedmeta.Sequence{}
		writes := generateWrites(random, keys, start, ends)
		var ranges []*groupRange
		rangeByKey := map[byte]*groupRange{}
		for _, key := range keys {
			candidates := append([]feedmeta.Sequence{start}, ends[key]...)
			if key == keys[0] || random.IntN(3) > 0 {
				ranges = append(ranges, &groupRange{lastSequence: candidates[len(candidates)-1]})
			} else {
				// A merge has opened the next generation.
				ranges[len(ranges)-1].lastSequence = feedmeta.NewSequence(2, 0)
			}
			rangeByKey[key] = ranges[len(ranges)-1]
			rangeByKey[key].readUntil(writes, key, candidates[random.IntN(len(candidates))])
		}
		cut, isSafe := findGroupCut(ranges, 1)
		if !isSafe {
			continue
		}
		cutCount++
		for _, write := range writes {
			count := 0
			for _, change := range write {
				read := rangeByKey[change.Key[0]]
				if change.Sequence <= min(cut.getLimit(read), read.end.FindMin(keyspace.NewPrefixSpan(keyspace.Key(change.Key)))) {
					count++
				}
			}
			if count != 0 && count != len(write) {
				t.Fatalf("the cut %+v divides the write %+v", cut, write)
			}
		}
	}
	if cutCount < 25_000 {
		t.Errorf("%d of 50000 cases have a cut, expected at least half", cutCount)
	}
}

func TestOversizedGroupWithoutSafeCutIsAGap(t *testing.T) {
	start := feedmeta.NewSequence(1, 0)
	// The page of a ends at 2, and the write to b and c may continue from 2 to 3.
	newRange := func(key string, end feedmeta.Sequence, changeSequence feedmeta.Sequence) *groupRange {
		changes := []feedmeta.Change{{Kind: feedmeta.KindPut, Key: []byte(key), Sequence: start + changeSequence}}
		positions := feedmeta.Positions{{Span: keyspace.NewPrefixSpan(keyspace.Key(key)), Sequence: start + end}}
		return &groupRange{end: positions, lastSequence: start + 9, changes: changes, openChanges: changes, size: maxHeldBytes / 2}
	}
	reader := &groupReader{maxDistance: 1, ranges: []*groupRange{newRange("a", 2, 1), newRange("b", 4, 2), newRange("c", 4, 3)}}
	if cut, err := reader.readUntilCut(); !errors.As(err, new(*changelog.GapError)) {
		t.Errorf("the cut is %+v and the error is %v, expected a gap", cut, err)
	}
}
