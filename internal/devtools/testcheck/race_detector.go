package testcheck

import (
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"testing/synctest"
)

func hasRaceDetector() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// RunInBubble is synctest.Test for a test that is not parallel. With -race it uses one processor, since the detector can crash
// when two threads run timers of one bubble (golang/go#78156). The detector needs no parallelism to find a race.
func RunInBubble(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if hasRaceDetector() {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	}
	synctest.Test(t, test)
}

// SkipSimulationUnderRace skips a test of one simulation in a binary that was built with -race. Its tasks are coroutines
// that never run in parallel, so the detector cannot report them, and it makes the test several times slower.
func SkipSimulationUnderRace(t testing.TB) {
	t.Helper()
	if hasRaceDetector() {
		t.Skip("a simulation has no parallel tasks: run this test without -race")
	}
}
