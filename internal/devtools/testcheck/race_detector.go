package testcheck

import (
	"runtime/debug"
	"slices"
	"testing"
)

// SkipSimulationUnderRace skips a test of one simulation in a binary that was built with -race. Its tasks are coroutines
// that never run in parallel, so the detector cannot report them, and it makes the test several times slower.
func SkipSimulationUnderRace(t testing.TB) {
	t.Helper()
	if info, ok := debug.ReadBuildInfo(); ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("a simulation has no parallel tasks: run this test without -race")
	}
}
