//go:build linux

package test

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/devtools/bench"
)

func TestBenchIsolationRunsEveryJob(t *testing.T) {
	skipUnlessLong(t)
	acquireClusterSlot(t)
	output := runProgram(t, nil, "bench", "isolation", "--json", "--unpinned", "--data-dir", makeTestDirectory(t),
		"--meters", "2000", "--ranges", "6", "--tiered-meters", "12", "--rate", "2000", "--warmup", "0s",
		"--duration", "500ms").requireSuccess(t)
	report := decodeJSON[bench.IsolationReport](t, output)
	if len(report.Jobs) != len(bench.ListBatchJobNames()) || report.ErrorCount > 0 {
		t.Errorf("the report has %d jobs and the errors %q, expected all and none", len(report.Jobs), report.ErrorExamples)
	}
	for _, job := range report.Jobs {
		if job.JobRate+job.IdleJobRate == 0 {
			t.Errorf("job %s did no work", job.JobName)
		}
	}
}
