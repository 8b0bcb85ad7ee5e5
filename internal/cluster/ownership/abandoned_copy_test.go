package ownership_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// A boot that ends before the cluster has stored a token leaves no boot object.
func TestAbandonedCopyRetiresNoPeerWithoutBootObject(t *testing.T) {
	runWithDataOnLastNodes(t, func(c *nodetest.Cluster) {
		if !copyNodesTwice(c, objstore.Faults{}, 0, 15*time.Second) {
			t.Error("neither the second copies nor the old directories serve the deletion")
		}
	})
}

// abandonMove starts copies of the last three nodes startCount times, and then deletes "hot" on the old directories.
// It returns a stopped second copy of those, whose third node is the abandoned copy.
func abandonMove(c *nodetest.Cluster, startCount int) *nodetest.Cluster {
	killNodes(c, c.Nodes...)
	first := c.CopyCluster(nodetest.CopyOptions{})
	for range startCount {
		startNodes(first, first.Nodes[2:]...)
		c.Sleep(10 * time.Second)
		killNodes(first, first.Nodes[2:]...)
	}
	originals := slices.Concat(c.Nodes[:2], c.Nodes[3:])
	startNodes(c, originals...)
	c.RequireNoError(deleteHotKey(c))
	c.Sleep(15 * time.Second)
	stopNodesCleanly(c, originals...)
	second := c.CopyCluster(nodetest.CopyOptions{})
	second.Nodes[2] = first.Nodes[2]
	return second
}

func TestAbandonedCopyStopsAtServingPeer(t *testing.T) {
	for name, isBucketDown := range map[string]bool{"working bucket": false, "outage": true} {
		t.Run(name, func(t *testing.T) {
			runWithDataOnLastNodes(t, func(c *nodetest.Cluster) {
				c = abandonMove(c, 4)
				startNodes(c, slices.Concat(c.Nodes[:2], c.Nodes[3:])...)
				c.Sleep(50 * time.Second)
				c.Bucket.SetFaults(objstore.Faults{IsDown: isBucketDown})
				c.StartNode(c.Nodes[2])
				c.Sleep(20 * time.Second)
				requireStopped(t, "abandoned move", c.Nodes[2])

				// A restart reads the witness objects.
				c.Bucket.SetFaults(objstore.Faults{})
				killNodes(c, c.Nodes[3:]...)
				startNodes(c, c.Nodes[2:]...)
				requireHotKeyStatus(t, c, time.Minute, kv.StatusNotFound)
			})
		})
	}
}

func TestRunningAbandonedCopyOnlyDelaysPeers(t *testing.T) {
	runWithDataOnLastNodes(t, func(c *nodetest.Cluster) {
		c = abandonMove(c, 4)
		startNodes(c, c.Nodes[:3]...)
		c.Sleep(50 * time.Second)
		startNodes(c, c.Nodes[3:]...)
		requireNoStaleRead(t, c)
		c.KillNode(c.Nodes[2])
		requireHotKeyStatus(t, c, time.Minute, kv.StatusNotFound)
	})
}
