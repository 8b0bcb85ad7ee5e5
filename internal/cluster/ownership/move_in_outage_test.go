package ownership_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

var startFaults = map[string]objstore.Faults{"outage": {IsDown: true}, "slow bucket": {LatencyP50: 2500 * time.Millisecond}}

// startNodesWithFaults ends faults 20 s after the starts began, and then awaits those.
func startNodesWithFaults(c *nodetest.Cluster, faults objstore.Faults, members ...*nodetest.Member) {
	c.Bucket.SetFaults(faults)
	c.GoAfter(20*time.Second, func() { c.Bucket.SetFaults(objstore.Faults{}) })
	startNodes(c, members...)
}

func TestStaleCopiesAwaitBucket(t *testing.T) {
	for name, faults := range startFaults {
		t.Run(name, func(t *testing.T) {
			runWithDataOnLastNodes(t, func(c *nodetest.Cluster) {
				killNodes(c, c.Nodes...)
				copies := c.CopyCluster(nodetest.CopyOptions{}).Nodes[3:]
				startNodes(c, c.Nodes[3:]...)
				c.RequireNoError(deleteHotKey(c))
				killNodes(c, c.Nodes[3:]...)
				copy(c.Nodes[3:], copies)
				startNodesWithFaults(c, faults, c.Nodes...)
				requireNoStaleRead(t, c)
				requireStopped(t, "has run on its old directory", copies...)
			})
		})
	}
}

// copyNodesTwice reports whether the deletion of the old directories is still readable, from the second copies or
// from those directories, after the first copy of node 3 has returned with its records of the first copies of 4 and 5.
func copyNodesTwice(c *nodetest.Cluster, faults objstore.Faults, originalRunDurations ...time.Duration) bool {
	isDeleted := func(c *nodetest.Cluster) bool {
		return c.Router.Execute(kv.Request{Kind: kv.KindGet, Key: []byte("hot")}, c.Now().Add(30*time.Second)).Status == kv.StatusNotFound
	}
	killNodes(c, c.Nodes...)
	first := c.CopyCluster(nodetest.CopyOptions{})
	startNodesWithFaults(first, faults, first.Nodes[2:]...)
	c.Sleep(10 * time.Second)
	killNodes(first, first.Nodes[2:]...)
	c.Sleep(10 * time.Second)

	originals := slices.Concat(c.Nodes[:2], c.Nodes[3:])
	for _, duration := range originalRunDurations {
		startNodes(c, originals...)
		c.RequireNoError(deleteHotKey(c))
		c.Sleep(duration)
		stopNodesCleanly(c, originals...)
	}
	second := c.CopyCluster(nodetest.CopyOptions{})
	startNodes(second, slices.Concat(second.Nodes[:2], second.Nodes[3:])...)
	c.Sleep(50 * time.Second)
	second.Nodes[2] = first.Nodes[2]
	second.StartNode(second.Nodes[2])
	if c.Sleep(10 * time.Second); isDeleted(second) {
		return true
	}
	stopRunningNodes(second)
	for _, member := range c.Nodes {
		member.IsStopAllowed = true
	}
	startNodes(c, c.Nodes...)
	return isDeleted(c)
}

func TestSecondCopiesKeepWriteOfOldDirectories(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for name, faults := range startFaults {
		t.Run(name, func(t *testing.T) {
			runWithDataOnLastNodes(t, func(c *nodetest.Cluster) {
				if !copyNodesTwice(c, faults, 0) {
					t.Error("neither the second copies nor the old directories serve the deletion")
				}
			})
		})
	}
}

func TestAbandonedCopyRetiresNoPeer(t *testing.T) {
	runWithDataOnLastNodes(t, func(c *nodetest.Cluster) {
		if !copyNodesTwice(c, objstore.Faults{}, 15*time.Second) {
			t.Error("neither the second copies nor the old directories serve the deletion")
		}
	})
}

func TestCopyThatMissedTakeoverRejoins(t *testing.T) {
	runWithData(t, func(c *nodetest.Cluster) {
		stopNodesCleanly(c, c.Nodes...)
		moved := c.CopyCluster(nodetest.CopyOptions{})
		startNodes(moved, moved.Nodes...)
		c.Sleep(5 * time.Second)
		killNodes(moved, moved.Nodes[2])
		c.Sleep(50 * time.Second)
		startNodes(moved, moved.Nodes[2])
		c.Sleep(5 * time.Second)
		killNodes(moved, moved.Nodes[0])
		c.RequireNoError(deleteHotKey(moved))
	})
}

func TestNodesMoveOneAtATimeInOutage(t *testing.T) {
	runWithData(t, func(c *nodetest.Cluster) {
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		for _, member := range c.Nodes {
			c.KillNode(member)
			member.Address = "moved-" + member.Address
			startNodes(c, member)
			c.Sleep(10 * time.Second)
			c.PutValue(member.Address, "hot")
		}
		c.Bucket.SetFaults(objstore.Faults{})
		c.RequireIntact()
	})
}

// moveNodeInOutage starts a stopped member at a new address, and reports whether the start returns within 30 s.
func moveNodeInOutage(c *nodetest.Cluster, member *nodetest.Member) (hasStarted bool) {
	c.Bucket.SetFaults(objstore.Faults{IsDown: true})
	member.Address = "moved-" + member.Address
	c.Go(func() { c.StartNode(member) })
	c.Sleep(30 * time.Second)
	return member.Node != nil
}

func TestMovedNodeFindsNewAddressesOfPeersInOutage(t *testing.T) {
	for _, isPeerNew := range []bool{false, true} {
		runWithData(t, func(c *nodetest.Cluster) {
			member := c.Nodes[1]
			c.KillNode(member)
			if isPeerNew {
				c.Nodes = append(c.Nodes, &nodetest.Member{Disk: vfs.NewMemory(c.Process)})
			} else {
				c.KillNode(c.Nodes[2])
			}
			peer := c.Nodes[len(c.Nodes)-1]
			peer.Address = "new:7401"
			c.StartNode(peer)
			c.Sleep(15 * time.Second)
			member.Join = []string{c.Nodes[0].Address}
			if !moveNodeInOutage(c, member) {
				t.Errorf("the moved node waits although all other members run; isPeerNew is %t", isPeerNew)
			}
		})
	}
}

// The peers get no lease before their takeover ends.
func TestMovedNodeAwaitsBucketWhilePeerIsUnsettled(t *testing.T) {
	runWithData(t, func(c *nodetest.Cluster) {
		killNodes(c, c.Nodes...)
		moved := c.CopyCluster(nodetest.CopyOptions{})
		startNodes(moved, moved.Nodes[:2]...)
		c.Sleep(5 * time.Second)
		if moveNodeInOutage(moved, moved.Nodes[2]) {
			t.Error("the moved node started without the bucket, although its moved peers have had no lease")
		}
		c.Bucket.SetFaults(objstore.Faults{})
		c.WaitUntil("the moved node has started", func() bool { return moved.Nodes[2].Node != nil })
	})
}
