package sim

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
)

// maxSearchSeedCount bounds the search from a saved seed. With its profile, at least a quarter of all seeds reach each event.
const maxSearchSeedCount = 50

// regressionSeeds pairs each rare path with a seed that reached it, and with the coverage event that proves it.
var regressionSeeds = []struct {
	name, profile string
	seed          uint64
	event         string
}{
	{"snapshot that does not fit", "full-voter", 1, "log: stored a snapshot in the bucket for lack of disk space"},
	{"entry that does not fit", "full-voter", 5, "log: moved a hot table to the bucket for lack of disk space"},
	{"writes at the disk limit", "bucket-outage", 5, "client write: disk limit reached"},
	{"aborted merge", "merge-steps", 1, "counter: merge_aborts_total"},
	{"snapshot that absorbs a replica", "lagging-replicas", 1, "counter: replicas_absorbed_total"},
	{"snapshot without half of a split", "unsettled-split", 1, "log: applying a split instead of the narrower snapshot"},
	{"upload that the collector overtook", "late-upload", 1, "log: fault: collection before a commit"},
	{"command that arrives after its retry", "delayed-commands", 1, "fault: stalled command"},
	{"restored disk", "old-disk", 1, "log: retiring this node; it will rejoin with a new ID"},
	{"restored disk beside a lagging one", "unwitnessed-rollback", 1, "log: fault: rolled-back disk without witnesses"},
	{"retirement without a majority", "last-copy", 1, "log: fault: damaged disk without a majority"},
	{"init on a wiped node", "repeated-init", 1, "log: fault: repeated init"},
	{"nodes at each other's addresses", "address-reuse", 1, "log: fault: rotated addresses"},
	{"timed jobs after a clock error", "wrong-clocks", 1, "log: fault: wrong clocks"},
	{"copy of a running cluster", "copies", 1, "log: a copy stopped"},
	{"ownership lost during a collection", "copies", 1, "state: a collection lost its ownership token"},
	{"corrupt hot table", "corrupt-disk", 1, "counter: replicas_damaged_total"},
	{"frames that arrive after a change of their range", "streams", 1, "log: fault: stale frames"},
	{"puts that outlast their steady log", "steady-logs", 1, "counter: steady_log_closes_total response"},
	{"backfill", "catch-up", 1, "counter: backfill_bytes_total"},
	{"snapshot that keeps older tables", "catch-up-with-crashes", 1, "counter: snapshots_retaining_total"},
	{"rebuilt object", "lost-objects", 1, "counter: cold_repair_bytes_total"},
	{"shared power loss", "power-loss", 1, "log: fault: power loss of several machines"},
	{"pages that never reached the medium", "failed-sync", 1, "log: fault: power loss after full thin volume"},
}

// A change to the code gives a seed another schedule, so the test continues with the next seeds until one reaches the event. All must pass.
func TestRegressionSeedsReachTheirPaths(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	testcheck.SkipSimulationUnderRace(t)
	for _, saved := range regressionSeeds {
		t.Run(saved.name, func(t *testing.T) {
			t.Parallel()
			for seed := saved.seed; seed < saved.seed+maxSearchSeedCount; seed++ {
				result := Run(Options{Seed: seed, Profile: saved.profile})
				if result.Err != nil {
					t.Fatal(result.FormatFailure())
				}
				if result.Coverage[saved.event] > 0 {
					t.Logf("seed %d reached the event", seed)
					return
				}
			}
			t.Errorf("none of %d seeds from %d with profile %q reached the event %q", maxSearchSeedCount, saved.seed, saved.profile, saved.event)
		})
	}
}
