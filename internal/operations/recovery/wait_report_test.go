package recovery_test

import (
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
)

// requireWaitReports fails unless run reports one reason for each of expectedPhrases, each before its wait.
func requireWaitReports(t *testing.T, c *nodetest.Cluster, run func(recovery.Client) error, expectedPhrases ...string) {
	t.Helper()
	var reasons []string
	var reportTimes []time.Time
	client := newClient(c)
	client.ReportWait = func(reason string) {
		reasons, reportTimes = append(reasons, reason), append(reportTimes, c.Now())
	}
	c.RequireNoError(run(client))
	reportTimes = append(reportTimes, c.Now())
	if len(reasons) != len(expectedPhrases) {
		t.Fatalf("ReportWait received %q, expected the phrases %q", reasons, expectedPhrases)
	}
	for i, phrase := range expectedPhrases {
		duration := reportTimes[i+1].Sub(reportTimes[i])
		if !strings.Contains(reasons[i], phrase) || duration < 3*time.Second {
			t.Errorf("reason %q preceded a wait of %s, expected %q and at least 3s", reasons[i], duration, phrase)
		}
	}
}

func TestRecoverRangesReportsEachWait(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
		c.PutValue("old", "a")
		publishAll(c)
		killNodes(c, c.Nodes[:2]...)
		recoverRanges := func(client recovery.Client) error { return client.RecoverRanges(nil) }
		requireWaitReports(t, c, recoverRanges, "5s to answer", "ownership token", "expire in 16s")
	})
}

func TestRecoverClusterReportsLeaseWait(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
		sourceID := c.ReadSystemState().ClusterID
		publishAll(c)
		killNodes(c, c.Nodes...)
		recoverCluster := func(client recovery.Client) error { return client.RecoverCluster(sourceID, 0) }
		requireWaitReports(t, c.StartEmptyCluster("next-"), recoverCluster, "leases of the lost nodes")
	})
}
