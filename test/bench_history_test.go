//go:build linux

package test

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/devtools/bench"
)

func TestBenchHistoryReadsEveryRowThroughEachInterface(t *testing.T) {
	skipUnlessLong(t)
	acquireClusterSlot(t)
	output := runProgram(t, nil, "bench", "history", "--json", "--unpinned", "--data-dir", makeTestDirectory(t), "--compress-loopback",
		"--meters", "6", "--days", "12", "--uploads", "3", "--seed", "1", "--duration", "200ms", "go-all", "grpc-all", "cli-all").requireSuccess(t)
	report := decodeJSON[bench.HistoryReport](t, output)
	dataSet := report.DataSets[0]
	if report.ErrorCount > 0 || len(dataSet.Phases) != 3 || dataSet.BytesPerRow > 5.5 {
		t.Errorf("expected three phases, no errors and at most 5.5 bytes per row:\n%v", &report)
	}
}
