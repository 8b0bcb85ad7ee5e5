package node_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// firstElectionRangeCount gives the other voters a delay of 1 s.
const firstElectionRangeCount = 2000

func listLeaders(c *nodetest.Cluster) map[keyspace.RangeID]keyspace.NodeID {
	leaders := map[keyspace.RangeID]keyspace.NodeID{}
	for _, member := range c.Nodes {
		if member.Node == nil || member.GetHost() == nil {
			continue
		}
		for _, replica := range member.GetHost().ListNonFollowers() {
			if replica.IsLeader && replica.State.Descriptor.ID != keyspace.SystemRangeID {
				leaders[replica.State.Descriptor.ID] = member.GetNodeID()
			}
		}
	}
	return leaders
}

func waitForLeaders(c *nodetest.Cluster) (leaders map[keyspace.RangeID]keyspace.NodeID, duration time.Duration) {
	startTime := c.Now()
	c.WaitUntil("all ranges have leaders", func() bool {
		leaders = listLeaders(c)
		return len(leaders) == firstElectionRangeCount
	})
	return leaders, c.Now().Sub(startTime)
}

func killAllNodes(c *nodetest.Cluster) {
	for _, member := range c.Nodes {
		c.KillNode(member)
	}
}

// After a crash the former leader's pre-vote shows its log, and after a power loss its floor keeps it from campaigning.
func TestFormerLeaderWithShorterLogDelaysNoElection(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Settings: []string{"auto_balance=false"}}, func(c *nodetest.Cluster) {
		splitRanges(c, firstElectionRangeCount)
		leader := c.Nodes[0]
		measureRestart := func(stopNode func(*nodetest.Member), syncLatency time.Duration) time.Duration {
			for _, member := range []*nodetest.Member{c.Nodes[1], leader} {
				_, err := router.CallRange(c.Router, nodeapi.TransferLeadership, "a", nodeapi.TransferRequest{NodeID: member.GetNodeID()}, c.GetDeadline())
				c.RequireNoError(err)
			}
			c.Sleep(time.Second)
			c.SetSyncLatency(leader, syncLatency)
			c.PutValue(syncLatency.String(), "a")
			c.SetSyncLatency(leader, 0)
			restartAllNodes(c, stopNode)
			_, duration := waitForLeaders(c)
			c.RequireContents()
			c.Sleep(time.Second)
			return duration
		}
		for _, name := range []string{"crash", "power loss"} {
			stopNode := c.KillNode
			if name == "power loss" {
				stopNode = c.CutPower
			}
			usualDuration, duration := measureRestart(stopNode, 0), measureRestart(stopNode, time.Second)
			if duration > usualDuration+400*time.Millisecond {
				t.Errorf("%s: all ranges have leaders after %s, and after %s if no log is shorter", name, duration, usualDuration)
			}
		}
	})
}

func TestFirstElectionsAfterRestartPreferFormerLeaders(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Settings: []string{"auto_balance=false"}}, func(c *nodetest.Cluster) {
		splitRanges(c, firstElectionRangeCount)
		lateNode, lateID := c.Nodes[2], c.Nodes[2].GetNodeID()
		restartWithLateNode := func() map[keyspace.RangeID]keyspace.NodeID {
			killAllNodes(c)
			c.StartNode(c.Nodes[0])
			c.StartNode(c.Nodes[1])
			c.Sleep(1200 * time.Millisecond)
			c.StartNode(lateNode)
			leaders, _ := waitForLeaders(c)
			c.Sleep(time.Second)
			return leaders
		}

		// The leaders of these ranges have no votes.
		lateCount := len(slices.DeleteFunc(slices.Collect(maps.Values(restartWithLateNode())), func(id keyspace.NodeID) bool { return id != lateID }))
		if lateCount < firstElectionRangeCount/4 {
			t.Errorf("the late node leads %d of %d ranges, expected a third", lateCount, firstElectionRangeCount)
		}

		for _, info := range c.ListRanges()[:100] {
			_, err := router.CallRange(c.Router, nodeapi.TransferLeadership, info.Descriptor.Span.Start, nodeapi.TransferRequest{NodeID: lateID}, c.GetDeadline())
			c.RequireNoError(err)
		}
		c.Sleep(time.Second)
		if expected := listLeaders(c); !maps.Equal(restartWithLateNode(), expected) {
			t.Error("the restart has changed the leaders")
		}

		killAllNodes(c)
		c.StartNode(c.Nodes[0])
		c.StartNode(c.Nodes[1])
		if _, duration := waitForLeaders(c); duration > 3*time.Second {
			t.Errorf("the ranges of an absent node have leaders after %s, expected at most 3 s", duration)
		}
		c.RequireContents()
	})
}
