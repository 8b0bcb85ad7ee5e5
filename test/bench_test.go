//go:build linux

package test

import (
	"os"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/bench"
)

func TestBenchPartitionStallsRangesUntilTheyFailOver(t *testing.T) {
	skipUnlessLong(t)
	acquireClusterSlot(t)
	output := runProgram(t, nil, "bench", "layout", "dense", "--json", "--unpinned", "--data-dir", makeTestDirectory(t), "--meters", "2000", "--ranges", "24",
		"--rate", "2000", "--warmup", "0s", "--duration", "7s", "--fault", "partition", "--downtime", "3s").requireSuccess(t)
	report := decodeJSON[bench.Report](t, output)
	// Without the filters nothing would stall, and without a failover the stall would last for the whole downtime.
	if stall := report.Fault.FailoverStall; stall < 300 || stall > 2900 || report.ErrorCount > 0 || report.SplitDelays.Count == 0 {
		t.Errorf("the stall is %v ms with errors %q and %d measured splits, expected 300 to 2,900 ms, no errors and some splits", stall, report.ErrorExamples, report.SplitDelays.Count)
	}
}

func TestBenchRemovesOnlyItsOwnBucketDirectory(t *testing.T) {
	skipUnlessLong(t)
	acquireClusterSlot(t)
	parentDirectory := makeTestDirectory(t)
	if err := os.Chtimes(parentDirectory, time.Time{}, time.Unix(1, 0)); err != nil {
		t.Fatal(err)
	}
	runProgram(t, nil, "bench", "shapes", "sequential", "--unpinned", "--data-dir", makeTestDirectory(t), "--bucket-dir", parentDirectory, "--duration", "1s").requireSuccess(t)
	info, err := os.Stat(parentDirectory)
	if err != nil {
		t.Fatal(err)
	}
	if entries, err := os.ReadDir(parentDirectory); err != nil || len(entries) > 0 || info.ModTime().Unix() == 1 {
		t.Errorf("--bucket-dir has the entries %v and the modification time %v (error: %v), expected that it was used and is empty", entries, info.ModTime(), err)
	}
}

func TestBenchShapesRunsOnlyTheNamedShape(t *testing.T) {
	skipUnlessLong(t)
	acquireClusterSlot(t)
	output := runProgram(t, nil, "bench", "shapes", "sequential", "--json", "--unpinned", "--data-dir", makeTestDirectory(t), "--duration", "1s").requireSuccess(t)
	if report := decodeJSON[bench.ShapesReport](t, output); len(report.Shapes) != 1 || report.Shapes[0].CallsPerSecond == 0 || report.ErrorCount > 0 {
		t.Errorf("the report is %+v, expected one shape with calls and no errors", report)
	}
}
