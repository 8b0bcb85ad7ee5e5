package admin_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/cluster/control"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/operations/admin/admintest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

func TestFullNodeBesideDownNodeMakesClusterUnavailable(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.KillNode(c.Nodes[1])
		c.Nodes[1].DiskLimit = 8 << 20
		c.StartNode(c.Nodes[1])
		c.WaitUntil("the node is ready", c.Nodes[1].IsReady)
		c.KillNode(c.Nodes[2])
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		c.WaitUntil("a write is refused", func() bool { return putRandomValue(c, 100_000) == kv.StatusDiskLimit })
		if status := c.GetStatus(); status.GetHealth() != admin.HealthUnavailable || !hasProblem(status, "writes_refused") {
			t.Errorf("health is %s with problems %+v", status.GetHealth(), status.ListProblems())
		}
	})
}

func TestBucketOutageMakesOnlyEvictedKeysUnavailable(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		requireHealthInOutage := func(expected admin.Health, expectedLabel string) {
			c.Bucket.SetFaults(objstore.Faults{IsDown: true})
			c.Sleep(30 * time.Second)
			if status := c.GetStatus(); status.GetHealth() != expected || status.DescribeHealth() != expectedLabel {
				t.Errorf("health is %s with label %q, expected %s with %q", status.GetHealth(), status.DescribeHealth(), expected, expectedLabel)
			}
			c.Bucket.SetFaults(objstore.Faults{})
			c.WaitUntil("the cluster is healthy", func() bool { return c.GetStatus().GetHealth() == admin.HealthOK })
		}
		c.PutValue("value", "key")
		c.TierAll()
		requireHealthInOutage(admin.HealthDegraded, "degraded")
		c.EvictAll()
		requireHealthInOutage(admin.HealthUnavailable, "unavailable for cold reads only")
		status := c.GetStatus()
		status.State.BucketFindings.LostObjectCount = 1
		if health := status.GetHealth(); health != admin.HealthUnavailable {
			t.Errorf("with a lost object, health is %s", health)
		}
		if status.ReadOnlyRanges = []keyspace.RangeID{2}; status.DescribeHealth() != "unavailable" {
			t.Errorf("with a lost object and refused writes, the label is %q", status.DescribeHealth())
		}
	})
}

func TestNodeWithDamagedDataDirectoryDegradesCluster(t *testing.T) {
	for expected, load := range map[admin.NodeHealth]nodeapi.NodeLoad{
		admin.NodeCheckpointsErased: {HasErasedCheckpoints: true}, admin.NodeRolledBack: {IsRolledBack: true},
	} {
		status := admintest.NewStatus(3, 1)
		status.Nodes[0].Load = load
		if nodeHealth := status.Nodes[0].GetHealth(); nodeHealth != expected || status.GetHealth() != admin.HealthDegraded {
			t.Errorf("health is %s with a node that is %s, expected degraded with %s", status.GetHealth(), nodeHealth, expected)
		}
	}
}

func TestStatusReadsLongBoundariesInPages(t *testing.T) {
	nodetest.Run(t, nodetest.Options{NodeCount: 1, Settings: []string{"replicas=1"}}, func(c *nodetest.Cluster) {
		var keys []keyspace.Key
		for index := range 300 {
			keys = append(keys, keyspace.Key(fmt.Sprintf("%03d", index)+strings.Repeat("p", kv.MaxKeySize-3)))
		}
		c.SplitAt(keys...)
		request := control.DescribeNodeRequest{Span: &keyspace.Span{}, IsPaged: true}
		page, err := router.CallNode(c.Router, control.DescribeNode, 0, request, c.GetDeadline())
		if c.RequireNoError(err); len(page.Ranges) >= len(keys) {
			t.Errorf("the first page has all %d ranges", len(page.Ranges))
		}
		if status := c.GetStatus(); status.RangeCount != len(keys)+1 || status.GetHealth() != admin.HealthOK {
			t.Errorf("health is %s with %d ranges, expected ok with %d", status.GetHealth(), status.RangeCount, len(keys)+1)
		}
	})
}
