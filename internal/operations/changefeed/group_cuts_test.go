package changefeed

import (
	"math/rand/v2"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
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

func TestCutsDivideNoWrite(t *testing.T) {
	random, keys, cutCount := rand.New(rand.NewPCG(1, 1)), []byte("abcd"), 0
	for range 50_000 {
		start, ends := feedmeta.NewSequence(1, 0), map[byte][]feedmeta.Sequence{}
		writes := generateWrites(random, keys, start, ends)
		var pieces groupPieces
		for _, key := range keys {
			candidates := append([]feedmeta.Sequence{start}, ends[key]...)
			index := random.IntN(len(candidates))
			position := feedmeta.Position{Span: keyspace.NewPrefixSpan(keyspace.Key([]byte{key})), Sequence: candidates[index]}
			pieces = append(pieces, newGroupPiece(position, index == len(candidates)-1))
		}
		var held []feedmeta.Change
		for _, write := range writes {
			for _, change := range write {
				if change.Sequence <= pieces[pieces.findIndex(change.Key)].Sequence {
					held = append(held, change)
				}
			}
		}
		if pieces.findLowest().isCaughtUp || !pieces.assignCuts(held, 1) {
			continue
		}
		cutCount++
		for _, write := range writes {
			count := 0
			for _, change := range write {
				if piece := pieces[pieces.findIndex(change.Key)]; change.Sequence <= min(piece.cut, piece.Sequence) {
					count++
				}
			}
			if count != 0 && count != len(write) {
				t.Fatalf("the pieces %+v divide the write %+v", pieces, write)
			}
		}
	}
	if cutCount < 25_000 {
		t.Errorf("%d of 50000 cases have cuts, expected at least half", cutCount)
	}
}
