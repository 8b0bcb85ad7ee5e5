package rangestate

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

func TestRebuildIsRefusedAfterExpiryOfItsGenerations(t *testing.T) {
	expire := &Command{ExpireData: &ExpireData{Cutoffs: []manifest.Cutoff{{Span: keyspace.UserSpan, Newest: 20}}, HasFloorsBySpan: true}}
	// An earlier release gave a table of both sides of a merge an oldest generation that the older table has too.
	for oldest, isRefused := range map[keyspace.Generation]bool{1: true, 2: false} {
		state := newStateWithWriteTimes(10, 30)
		state.Manifest.Runs[0][0].Table.OldestGeneration = oldest
		rebuild := &CommitCompaction{Span: keyspace.UserSpan, Inputs: state.Manifest.Runs[:1], IsRebuild: true}
		expired, err := Apply(state, expire, 1, 1)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := Apply(expired.State, &Command{CommitCompaction: rebuild}, 2, 1); (err != nil) != isRefused {
			t.Errorf("oldest generation %d: the rebuild gave error %v, expected a refusal: %t", oldest, err, isRefused)
		}
	}
}

func TestFloorStaysBelowPendingGeneration(t *testing.T) {
	state := newStateWithWriteTimes(10, 10, 10)
	state.Pending = []Pair{{Generation: 2, Span: keyspace.Span{Start: "m"}}}
	expire := &ExpireData{Cutoffs: []manifest.Cutoff{{Span: keyspace.UserSpan, Newest: 20}}, HasFloorsBySpan: true}
	result, err := Apply(state, &Command{ExpireData: expire}, 1, 1)
	floors := result.State.GenerationFloors
	if left, right := floors.Find([]byte("a")), floors.Find([]byte("z")); err != nil || left != 4 || right != 2 {
		t.Errorf("the floors are %d and %d with error %v, expected 4 and 2", left, right, err)
	}
}

func TestFloorsOfConsecutiveKeysDoNotAccumulate(t *testing.T) {
	state := newStateWithWriteTimes()
	for index := range 20 {
		generation, span := state.OpenGeneration, keyspace.NewPrefixSpan(keyspace.Key([]byte{'a' + byte(index), 0}))
		state.OpenGeneration++
		state.Manifest = state.Manifest.AddRun(manifest.Run{{
			Table: manifest.Table{OldestGeneration: generation}, Span: span, NewestGeneration: generation,
			WriteTimes: manifest.WriteTimes{Newest: manifest.UnixTime(index + 1)},
		}})
		cutoff := manifest.Cutoff{Span: keyspace.UserSpan, Newest: manifest.UnixTime(index - 2)}
		result, err := Apply(state, &Command{ExpireData: &ExpireData{Cutoffs: []manifest.Cutoff{cutoff}, HasFloorsBySpan: true}}, 1, 1)
		if state = result.State; err != nil {
			t.Fatal(err)
		}
	}
	if count := state.GenerationFloors.CountSpans(); count != 1 {
		t.Errorf("the floors have %d spans, expected 1", count)
	}
}
