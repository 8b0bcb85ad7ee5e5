package rangestate

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

// newStateWithWriteTimes has a run for each of newestTimes, oldest first, whose generations count from 1.
func newStateWithWriteTimes(newestTimes ...manifest.UnixTime) *State {
	state := NewState(keyspace.Descriptor{ID: 2, Span: keyspace.UserSpan})
	for _, newest := range newestTimes {
		state.Manifest = state.Manifest.AddRun(manifest.Run{{
			Span: keyspace.UserSpan, WriteTimes: manifest.WriteTimes{Newest: newest}, NewestGeneration: state.OpenGeneration,
		}})
		state.OpenGeneration++
	}
	return state
}

func TestExpiryRemovesOnlyTheOldestUploadedRuns(t *testing.T) {
	merged := newStateWithWriteTimes(10, 10)
	merged.Pending = []Pair{{Generation: 1, Span: keyspace.Span{Start: "m"}}}
	command := &Command{ExpireData: &ExpireData{Cutoffs: []manifest.Cutoff{{Span: keyspace.UserSpan, Newest: 20}}}}
	for name, test := range map[string]struct {
		state        *State
		removedCount int
	}{
		"ordered times":            {newStateWithWriteTimes(10, 20, 21), 2},
		"expired above a kept run": {newStateWithWriteTimes(10, 30, 10), 1},
		"unknown time":             {newStateWithWriteTimes(0, 10), 0},
		"lower pending generation": {merged, 0},
	} {
		result, err := Apply(test.state, command, 1, 1)
		removedCount := len(test.state.Manifest.Runs) - len(result.State.Manifest.Runs)
		if hidden := int(result.State.GetHiddenGeneration()); err != nil || removedCount != test.removedCount || hidden != removedCount {
			t.Errorf("%s: removed %d runs and hid %d generations with error %v, expected %d",
				name, removedCount, hidden, err, test.removedCount)
		}
	}
}

func TestDelayedWriteTimesAreRefused(t *testing.T) {
	command := &Command{FillWriteTimes: &FillWriteTimes{OpenGeneration: 3, Times: manifest.WriteTimes{Newest: 50}}}
	result, err := Apply(newStateWithWriteTimes(0, 10), command, 1, 1)
	if runs := result.State.Manifest.Runs; err != nil || runs[0][0].WriteTimes.Newest != 10 || runs[1][0].WriteTimes.Newest != 50 {
		t.Errorf("the runs are %+v with error %v, expected the times 10 and 50", runs, err)
	}
	if _, err := Apply(newStateWithWriteTimes(0, 10, 0), command, 1, 1); err == nil {
		t.Error("an upload got a time that was read before it")
	}
}
