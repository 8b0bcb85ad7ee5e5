package ownership_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// runWithSevenStoppedNodes gives nodes 6 and 7 one range with node 3, so that each needs the other to confirm its disk.
// storeClaim runs the old directory of node 6 alone.
func runWithSevenStoppedNodes(t *testing.T, test func(c *nodetest.Cluster, storeClaim func())) {
	t.Helper()
	nodetest.Run(t, nodetest.Options{NodeCount: 7, Settings: []string{"auto_balance=false"}}, func(c *nodetest.Cluster) {
		slices.SortFunc(c.Nodes, func(a, b *nodetest.Member) int { return cmp.Compare(a.GetNodeID(), b.GetNodeID()) })
		c.Sleep(time.Minute)
		systemRanges, err := admin.ListSpanRanges(c.Router, keyspace.SystemSpan, c.GetDeadline())
		c.RequireNoError(err)
		moveReplicas(c, systemRanges[0].Descriptor, 1, 2, 3, 4, 5)
		c.SplitAt("x")
		moveReplicas(c, c.ListRanges()[0].Descriptor, 1, 2, 3)
		moveReplicas(c, c.ListRanges()[1].Descriptor, 3, 6, 7)
		c.PutValue("value", "hot")
		c.Sleep(10 * time.Second)
		claimPrefix := fmt.Sprintf("nodes/%s/claim-6-", c.ReadSystemState().ClusterID)
		killNodes(c, c.Nodes...)
		test(c, func() {
			c.StartNode(c.Nodes[5])
			c.Sleep(10 * time.Second)
			if c.KillNode(c.Nodes[5]); len(c.Bucket.ListObjects(claimPrefix)) == 0 {
				t.Fatal("node 6 has stored no claim")
			}
		})
	})
}

func TestUnconfirmedDiskWithClaimAllowsTakeover(t *testing.T) {
	runWithSevenStoppedNodes(t, func(c *nodetest.Cluster, storeClaim func()) {
		storeClaim()
		moved := c.CopyCluster(nodetest.CopyOptions{})
		startNodes(moved, moved.Nodes[:6]...)
		requireHotKeyStatus(t, moved, time.Minute, kv.StatusOK)
	})
}

// Only node 7 has recorded the first copy of node 6, and would retire the second.
func TestSecondCopyWithAbsentWitnessBlocksTakeover(t *testing.T) {
	runWithSevenStoppedNodes(t, func(c *nodetest.Cluster, storeClaim func()) {
		moved := c.CopyCluster(nodetest.CopyOptions{})
		startNodes(moved, moved.Nodes[5:]...)
		c.Sleep(10 * time.Second)
		moved.KillNode(moved.Nodes[6])
		storeClaim()
		requireStopped(t, "is running at", moved.Nodes[5])
		moved.Nodes[5] = c.CopyCluster(nodetest.CopyOptions{}).Nodes[5]
		startNodes(moved, moved.Nodes[:6]...)
		requireHotKeyStatus(t, moved, time.Minute, kv.StatusRetry)
	})
}

func TestSecondCopyWithoutMarkerBlocksTakeover(t *testing.T) {
	runWithData(t, func(c *nodetest.Cluster) {
		killNodes(c, c.Nodes...)
		moved := c.CopyCluster(nodetest.CopyOptions{})
		startNodesWithoutMarkers(moved, moved.Nodes...)
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		c.Sleep(10 * time.Second)
		c.Bucket.SetFaults(objstore.Faults{})
		c.Sleep(20 * time.Second)
		c.StartNode(c.Nodes[2])
		c.Sleep(time.Minute)
		c.KillNode(c.Nodes[2])
		moved.Nodes[2].Disk = c.Nodes[2].Disk.Clone()
		// The request for a lease precedes the objections.
		moved.SetInboundCut(moved.Nodes[2], true)
		moved.StartNode(moved.Nodes[2])
		c.Sleep(700 * time.Millisecond)
		moved.SetInboundCut(moved.Nodes[2], false)
		c.Sleep(time.Minute)
		stopRunningNodes(moved)
		startNodes(c, c.Nodes...)
		requireOwner(t, c)
	})
}
