package recovery_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

// startSuccessor loses c, and returns an empty cluster with a point of its own.
func startSuccessor(c *nodetest.Cluster) (next *nodetest.Cluster, sourceID keyspace.ClusterID) {
	sourceID = c.ReadSystemState().ClusterID
	killNodes(c, c.Nodes...)
	next = c.StartEmptyCluster("next-")
	publishPoint(next)
	return next, sourceID
}

func TestRebuiltSystemRangeKeepsAdoptedPoints(t *testing.T) {
	for _, ownPointCount := range []int{0, 6} {
		nodetest.Run(t, newRangeOptions(5), func(c *nodetest.Cluster) {
			c.PutValue("value", "a")
			_, expected := publishAll(c)
			next, sourceID := startSuccessor(c)
			next.SetSetting("auto_balance", "false")
			for range ownPointCount {
				publishPoint(next)
			}
			moveRange(next, "a", next.Nodes[:3]...)
			c.RequireNoError(newClient(next).RecoverCluster(sourceID, 0))
			killNodes(next, next.Nodes[:3]...)
			c.RequireNoError(newClient(next).RecoverRanges(nil))
			next.RevertExpected(keyspace.UserSpan, expected)
			next.CollectGarbage()
			next.RequireIntact()
		})
	}
}

func TestClusterRecoveryContinuesAtItsPointAfterALostMajority(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
		c.PutValue("selected", "a")
		pointID, expected := publishAll(c)
		c.PutValue("later", "a")
		publishAll(c)
		next, sourceID := startSuccessor(c)
		client := newClient(next)
		client.ReportWait = func(string) { killNodes(next, next.Nodes[:2]...) }
		if client.RecoverCluster(sourceID, pointID) == nil {
			t.Fatal("the recovery succeeded without a majority")
		}
		c.RequireNoError(newClient(next).RecoverRanges(nil))
		for _, member := range next.Nodes[:2] {
			member.Disk = vfs.NewMemory(c.Process)
			next.StartNode(member)
		}
		c.RequireNoError(admin.WaitUntilReady(next.Router, 3, c.GetDeadline()))
		c.RequireNoError(newClient(next).RecoverCluster(sourceID, 0))
		next.RevertExpected(keyspace.UserSpan, expected)
		next.RequireIntact()
	})
}

func TestSurvivorThatMissedTheAdoptionIsRefused(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
		c.PutValue("value", "a")
		publishAll(c)
		next, sourceID := startSuccessor(c)
		next.KillNode(next.Nodes[2])
		c.Sleep(10 * time.Second)
		client := newClient(next)
		client.ReportWait = func(string) { killNodes(next, next.Nodes[:2]...) }
		if client.RecoverCluster(sourceID, 0) == nil {
			t.Fatal("the recovery succeeded without a majority")
		}
		next.StartNode(next.Nodes[2])
		if err := newClient(next).RecoverRanges(nil); !strings.Contains(fmt.Sprint(err), "--from "+sourceID.String()) {
			t.Fatalf("the error is %v, expected one that names cluster %s", err, sourceID)
		}
	})
}

func TestPointOfAnAbandonedHistoryIsIgnored(t *testing.T) {
	// The restored history has issued no token, fewer than the abandoned one, or more.
	for _, delay := range []time.Duration{0, 8 * time.Second, time.Minute} {
		nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
			c.PutValue("snapshot", "a", "b")
			publishAll(c)
			restored := c.CopyCluster(nodetest.CopyOptions{KeepsAddresses: true})
			publishAbandonedPoints(c)
			returnToSnapshots(c, restored)
			restored.PutValue("acknowledged", "a")
			c.Sleep(5*time.Second + delay)
			killNodes(restored, restored.Nodes[:2]...)
			c.RequireNoError(newClient(restored).RecoverRanges(nil))
			restored.RequireContents()
		})
	}
}

func TestReplacedNodeWhoseDiskHasReturnedIsUsed(t *testing.T) {
	nodetest.Run(t, newRangeOptions(5), func(c *nodetest.Cluster) {
		survivor := c.Nodes[2]
		moveRange(c, keyspace.SystemKey, c.Nodes[0], c.Nodes[1], c.Nodes[3])
		rangeID := moveRange(c, "a", c.Nodes[:3]...)
		c.PutValue("value", "a")
		c.Sleep(time.Second)
		// The range is not repaired.
		c.StopRanges(rangeID)
		disk, nodeID := survivor.Disk, survivor.GetNodeID()
		c.KillNode(survivor)
		survivor.Disk = vfs.NewMemory(c.Process)
		c.StartNode(survivor)
		c.WaitUntil("the successor joins", func() bool { return survivor.GetNodeID() != 0 })
		c.Sleep(2 * time.Second)
		killNodes(c, c.Nodes[:3]...)
		survivor.Disk = disk
		c.StartNode(survivor)
		c.StopRanges()
		c.Sleep(10 * time.Second)
		c.RequireNoError(newClientAt(c, c.Nodes[3]).RecoverRanges(nil))
		if c.RequireContents(); c.ReadSystemState().IsLost(nodeID) {
			t.Fatal("a running node was removed")
		}
		c.PutValue("later", "a")
	})
}

func TestRangeRecoveryKeepsThePointOfAnInterruptedSpanRecovery(t *testing.T) {
	nodetest.Run(t, newRangeOptions(5), func(c *nodetest.Cluster) {
		moveRange(c, "a", c.Nodes[:3]...)
		c.PutValue("value", "a")
		pointID, expected := publishAll(c)
		c.DeleteRange(keyspace.UserSpan)
		publishAll(c)
		killNodes(c, c.Nodes[:2]...)
		if (recovery.Client{Router: c.Router, Deadline: c.Now().Add(10 * time.Second)}).RecoverSpan(keyspace.UserSpan, pointID) == nil {
			t.Fatal("the recovery succeeded without a majority")
		}
		client := newClient(c)
		client.ReportWait = func(reason string) {
			if strings.Contains(reason, "leases") {
				c.CollectGarbage()
				c.CollectGarbage()
			}
		}
		c.RequireNoError(client.RecoverRanges(nil))
		c.CollectGarbage()
		c.RequireNoError(newClient(c).RecoverSpan(keyspace.UserSpan, pointID))
		c.RevertExpected(keyspace.UserSpan, expected)
		if c.RequireIntact(); c.ReadSystemState().Recovery.Pin.IsActive() {
			t.Fatal("a point is still pinned")
		}
	})
}

func TestRecoveryOfAnotherSpanKeepsThePointOfAnInterruptedOne(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
		c.SplitAt("m")
		left, right := keyspace.Span{Start: "a", End: "b"}, keyspace.Span{Start: "x", End: "z"}
		c.PutValue("value", "a", "y")
		pointID, expected := publishAll(c)
		c.DeleteRange(keyspace.UserSpan)
		c.StopRanges(moveRange(c, "a", c.Nodes...))
		if (recovery.Client{Router: c.Router, Deadline: c.Now().Add(10 * time.Second)}).RecoverSpan(left, pointID) == nil {
			t.Fatal("the recovery succeeded without a majority")
		}
		c.StopRanges()
		for _, span := range []keyspace.Span{right, {Start: "a1", End: "a2"}, {Start: "a1", End: "c"}} {
			if err := newClient(c).RecoverSpan(span, pointID); !strings.Contains(fmt.Sprint(err), "recover abort") {
				t.Errorf("the error for span %s is %v, expected a refusal", span, err)
			}
		}
		c.CollectGarbage()
		for _, span := range []keyspace.Span{left, right} {
			c.RequireNoError(newClient(c).RecoverSpan(span, pointID))
		}
		c.RevertExpected(keyspace.UserSpan, expected)
		c.RequireIntact()
	})
}
