//go:build linux

package test

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/devtools/bench"
)

func TestBenchDepthReadsRestoredHistoryFromBucket(t *testing.T) {
	skipUnlessLong(t)
	acquireClusterSlot(t)
	output := runProgram(t, nil, "bench", "depth", "--json", "--data-dir", makeTestDirectory(t),
		"--size", "40MB", "--rate", "1000", "--duration", "1s", "--seed", "1").requireSuccess(t)
	report := decodeJSON[bench.DepthReport](t, output)
	if report.ErrorCount > 0 || report.Gets.GetsPerRead == 0 || report.MetadataBytesPerReading > 0.25 {
		t.Errorf("the report is %+v, expected GETs, no errors and at most 0.25 bytes of metadata per reading", report)
	}
}
