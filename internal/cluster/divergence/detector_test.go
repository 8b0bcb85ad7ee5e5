package divergence_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

func TestDivergedReplicaIsReportedUntilReplaced(t *testing.T) {
	for _, test := range []struct {
		rangeID  keyspace.RangeID
		isLeader bool
	}{{keyspace.SystemRangeID, false}, {keyspace.FirstUserRangeID, true}} {
		nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
			writeContinuously := func() {
				for end := c.Now().Add(time.Minute); c.Now().Before(end); c.Sleep(20 * time.Millisecond) {
					c.PutValue("value", "key")
				}
			}
			writeContinuously()
			if c.SumMetric("tierkv_state_comparisons_total") == 0 || c.SumMetric("tierkv_diverged_ranges") != 0 {
				t.Fatal("equal replicas were not compared, or were reported as diverged")
			}
			var diverged *nodetest.Member
			for _, member := range c.Nodes {
				replica, _ := member.GetHost().GetReplica(test.rangeID)
				if diverged == nil && replica.IsLeader == test.isLeader {
					replica.State.Descriptor.IsManualBoundary, diverged = true, member
				}
			}
			// Each state is hashed once, so the difference shows in its successors.
			c.TierAll()
			c.SetSetting("gc_grace", "1h")
			writeContinuously()
			status, expected := c.GetStatus(), fmt.Sprintf("range %d on node %d ", test.rangeID, diverged.GetNodeID())
			if problems := status.ListProblems(); len(problems) != 1 ||
				!strings.Contains(problems[0].Summary, expected) ||
				status.GetHealth() == admin.HealthOK || c.SumMetric("tierkv_diverged_ranges") != 1 {
				t.Fatalf("the cluster is %s with problems %v, expected one about %s",
					status.GetHealth(), problems, expected)
			}

			c.KillNode(diverged)
			diverged.Disk = vfs.NewMemory(c.Process)
			c.StartNode(diverged)
			c.Sleep(30 * time.Second)
			if problems := c.GetStatus().ListProblems(); len(problems) != 0 {
				t.Errorf("the problems after the replacement are %v", problems)
			}
		})
	}
}
