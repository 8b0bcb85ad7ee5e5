package nodetest

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
)

// RunKnownIssue is testcheck.ExpectTriggeredFailure with a new cluster for each run of the scenario.
func RunKnownIssue(t testing.TB, options Options, symptom string, runScenario func(c *Cluster, hasTrigger bool) (hasFailed bool)) {
	t.Helper()
	testcheck.ExpectTriggeredFailure(t, symptom, func(hasTrigger bool) (hasFailed bool) {
		Run(t, options, func(c *Cluster) { hasFailed = runScenario(c, hasTrigger) })
		return hasFailed
	})
}
