package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
)

func restartAllNodes(c *nodetest.Cluster, stopNode func(*nodetest.Member)) {
	for _, member := range c.Nodes {
		stopNode(member)
	}
	for _, member := range c.Nodes {
		c.StartNode(member)
	}
}

func splitRanges(c *nodetest.Cluster, rangeCount int) {
	var keys []keyspace.Key
	for index := range rangeCount - 1 {
		keys = append(keys, keyspace.Key(fmt.Sprintf("meter/%012d", index)))
	}
	c.SplitAt(keys...)
	c.PutValue("value", "a", "z")
	c.Sleep(10 * time.Second)
}

func mayHaveErasedReplicas(member *nodetest.Member) bool {
	return member.GetHost().(interface{ MayHaveErasedReplicas() bool }).MayHaveErasedReplicas()
}

// Simulated tasks take no time, so this counts the bytes that nodes must encode and decode.
func TestPowerLossAddsFewBytesToRestart(t *testing.T) {
	const nodeCount, rangeCount, maxBytesPerNodeAndRange = 12, 600, 42
	nodetest.Run(t, nodetest.Options{NodeCount: nodeCount}, func(c *nodetest.Cluster) {
		splitRanges(c, rangeCount)
		measureRestart := func(stopNode func(*nodetest.Member)) (byteCount int64) {
			c.StartMeter()
			restartAllNodes(c, stopNode)
			c.Sleep(8 * time.Second)
			for _, member := range c.Nodes {
				if byteCount += member.Traffic.ReceivedBytes; !member.IsReady() || mayHaveErasedReplicas(member) {
					t.Errorf("node %d has not finished the checks of its disk after 8 s", member.GetNodeID())
				}
			}
			c.RequireContents()
			return byteCount
		}
		crashBytes := measureRestart(c.KillNode)
		c.Sleep(10 * time.Second)
		addedBytes := (measureRestart(c.CutPower) - crashBytes) / (nodeCount * rangeCount)
		if addedBytes > maxBytesPerNodeAndRange {
			t.Errorf("a power loss adds %d bytes for each node and range, expected at most %d", addedBytes, maxBytesPerNodeAndRange)
		}
	})
}

// A save of the floors takes several syncs, so one for each answer would delay the confirmation in proportion to the peers.
func TestAnswersOfManyPeersShareSaves(t *testing.T) {
	const nodeCount, syncLatency = 18, 100 * time.Millisecond
	nodetest.Run(t, nodetest.Options{NodeCount: nodeCount}, func(c *nodetest.Cluster) {
		splitRanges(c, 150)
		member := c.Nodes[nodeCount-1]
		c.CutPower(member)
		c.SetSyncLatency(member, syncLatency)
		c.StartNode(member)
		c.WaitUntil("the node has started", func() bool { return member.Node != nil && member.GetHost() != nil })
		startTime := c.Now()
		c.WaitUntil("the disk is confirmed", func() bool { return !member.GetHost().GetNodeLoad().IsUnconfirmed })
		if syncCount := c.Now().Sub(startTime) / syncLatency; syncCount >= nodeCount {
			t.Errorf("the confirmation took as long as %d syncs, expected fewer than one for each of %d nodes", syncCount, nodeCount)
		}
		c.RequireContents()
	})
}

// The surveyor is the running node with the lowest ID.
func TestSurveysEndWithoutUsableSurveyor(t *testing.T) {
	for _, fault := range []string{"down", "cut off from all but one node"} {
		nodetest.Run(t, nodetest.Options{NodeCount: 7}, func(c *nodetest.Cluster) {
			splitRanges(c, 20)
			members := slices.SortedFunc(slices.Values(c.Nodes), func(a, b *nodetest.Member) int { return int(a.GetNodeID()) - int(b.GetNodeID()) })
			surveyor, caller := members[0], members[1]
			c.CutPower(caller)
			c.StartNode(caller)
			if c.Sleep(2 * time.Second); !mayHaveErasedReplicas(caller) {
				t.Fatalf("the surveyor is %s: the restarted node needs no survey", fault)
			}
			if fault == "down" {
				c.KillNode(surveyor)
			} else {
				c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, surveyor, members[2:]...)
			}
			c.WaitUntil("the restarted node has seen all ranges with a leader", func() bool { return !mayHaveErasedReplicas(caller) })
			c.RequireContents()
		})
	}
}
