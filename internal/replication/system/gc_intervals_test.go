package system

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/settings"
	"github.com/curlew-grid/tierkv/internal/base/version"
)

func TestRecentCyclesAreCountedAtTheirOwnIntervals(t *testing.T) {
	state := NewState(keyspace.ClusterID{1}, Node{}, settings.GetDefaults())
	state.ClusterVersion = version.Cluster
	runCycles := func(interval string, cycleCount keyspace.GCEpoch) {
		next, _, err := Apply(state, &Command{SetSettings: &SetSettings{Assignments: []settings.Assignment{{Name: "gc_interval", Value: interval}}}})
		if err != nil {
			t.Fatal(err)
		}
		state, next.GCEpoch = next, next.GCEpoch+cycleCount
	}
	runCycles("4s", 100)
	runCycles("1s", 10)
	for duration, expected := range map[time.Duration]keyspace.GCEpoch{5 * time.Second: 5, 13 * time.Second: 10, 50 * time.Second: 20} {
		if actual := state.CountRecentCycles(duration); actual != expected {
			t.Errorf("%s hold %d cycles, expected %d", duration, actual, expected)
		}
	}
	for range maxPastIntervalCount {
		runCycles("2s", 0)
		runCycles("1s", 0)
	}
	if count := state.CountRecentCycles(50 * time.Second); count > 20 || len(state.PastIntervals) > maxPastIntervalCount {
		t.Errorf("with %d past intervals, 50s hold %d cycles, expected at most 20", len(state.PastIntervals), count)
	}
}
