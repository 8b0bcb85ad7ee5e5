package control_test

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

const largeNodeCount = 36

func runLargeCluster(t *testing.T, test func(*nodetest.Cluster)) {
	t.Parallel()
	options := nodetest.Options{NodeCount: max(largeNodeCount, *nodeCount), ZoneCount: 3, LogLevel: slog.LevelError}
	nodetest.Run(t, options, test)
}

func TestRangesServeSoonAfterRestartOfAllNodes(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	runLargeCluster(t, func(c *nodetest.Cluster) {
		splitIntoRanges(c)
		restartAllNodes(t, c, c.KillNode, 2)
		// After a reboot, only all voters together prove that no disk is a restored copy (I13).
		restartAllNodes(t, c, c.CutPower, 3)
	})
}

// restartAllNodes starts the first zone, with join addresses, before the others, and the system range's majority last.
// Each range must commit a write soon after requiredCount of its nodes have started.
func restartAllNodes(t *testing.T, c *nodetest.Cluster, stopNode func(*nodetest.Member), requiredCount int) {
	const maxStall, startInterval = 3 * time.Second, 4 * time.Second
	c.RequireNoError(admin.WaitUntilBalanced(c.Router, c.GetDeadline()))
	c.Sleep(3 * time.Second)
	c.RequireNoError(c.Router.LoadRoutes(keyspace.UserSpan, c.GetDeadline()))
	ranges, systemVoters := c.ListRanges(), c.GetStatus().SystemVoters
	startTime, startDelays := c.Now(), map[keyspace.NodeID]time.Duration{}
	var groups [4][]*nodetest.Member
	for index, member := range c.Nodes {
		group := index % 3
		if group > 0 && slices.Contains(systemVoters, member.GetNodeID()) {
			group = 3
		}
		groups[group], startDelays[member.GetNodeID()] = append(groups[group], member), time.Duration(group)*startInterval
		stopNode(member)
		member.Traffic.ReceivedFrameCount = 0
	}
	c.Go(func() {
		for index, group := range groups {
			for _, member := range group {
				c.StartNode(member)
			}
			c.Sleep(startInterval)
			// No range has a majority yet, so each running node sends little more than a heartbeat in each tick.
			maxFrameCount := 2 * len(group) * int(startInterval/(100*time.Millisecond))
			if count := c.Nodes[0].Traffic.ReceivedFrameCount; index == 0 && count > maxFrameCount {
				t.Errorf("a join address received %d peer frames, expected at most %d", count, maxFrameCount)
			}
		}
	})
	stalls := make([]time.Duration, len(ranges))
	c.RequireNoError(sched.RunParallel(c.Process, len(ranges), len(ranges), func(index int) error {
		var delays []time.Duration
		for _, id := range ranges[index].Descriptor.ListNodes() {
			delays = append(delays, startDelays[id])
		}
		slices.Sort(delays)
		returnTime := startTime.Add(delays[requiredCount-1])
		c.Sleep(returnTime.Sub(c.Now()))
		request := kv.Request{Kind: kv.KindPut, Key: []byte(ranges[index].Descriptor.Span.Start + "x")}
		response := c.Router.Execute(request, c.GetDeadline())
		stalls[index] = c.Now().Sub(returnTime)
		return response.GetError()
	}))
	stall := slices.Max(stalls)
	if t.Logf("the slowest range served %s after %d of its nodes had started", stall, requiredCount); stall > maxStall {
		t.Errorf("expected at most %s", maxStall)
	}
	c.RequireNoError(admin.WaitUntilReady(c.Router, len(c.Nodes), c.GetDeadline()))
}

func TestCallsOfLargeClusterShareReadIndexRounds(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	runLargeCluster(t, func(c *nodetest.Cluster) {
		c.Sleep(3 * time.Second)
		// Real nodes have independent timers.
		for _, member := range c.Nodes[5:] {
			c.KillNode(member)
			c.Sleep(17 * time.Millisecond)
			c.StartNode(member)
		}
		c.Sleep(2 * time.Second)
		messageCount := 0
		c.AddFilter(func(nodetest.RaftMessage) bool {
			messageCount++
			return false
		})
		// Fifteen rounds a second have eight messages each, and the ownership token adds a few.
		if c.Sleep(4 * time.Second); messageCount > 600 {
			t.Errorf("an idle cluster sent %d Raft messages in 4 s, expected at most 600", messageCount)
		}
	})
}

func TestLargeClusterKeepsBrieflyDegradedSystemLeader(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	runLargeCluster(t, func(c *nodetest.Cluster) {
		c.RequireNoError(admin.WaitUntilBalanced(c.Router, c.GetDeadline()))
		leader := c.FindSystemLeader()
		c.SetLinkFaults(nodetest.LinkFaults{Delay: 50 * time.Millisecond}, leader, c.Nodes...)
		c.WaitUntil("the leader is degraded", func() bool { return c.SumMetric("tierkv_node_degraded") > 0 })
		if c.Sleep(5 * time.Second); c.FindSystemLeader() != leader {
			t.Fatal("the system leader changed within 5 s of its degradation")
		}
		c.WaitUntil("it has shed the system range", func() bool { return leader.GetHost().GetNodeLoad().LeaderCount == 0 })
	})
}

func TestLeadersStayWhileManyNodesStart(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	runLargeCluster(t, func(c *nodetest.Cluster) {
		splitIntoRanges(c)
		c.RequireNoError(admin.WaitUntilBalanced(c.Router, c.GetDeadline()))
		systemVoters := c.GetStatus().SystemVoters
		members := slices.DeleteFunc(slices.Clone(c.Nodes), func(member *nodetest.Member) bool {
			return slices.Contains(systemVoters, member.GetNodeID())
		})
		for _, member := range members {
			c.CutPower(member)
		}
		c.Sleep(5 * time.Second)
		for _, member := range members {
			if member.Zone != "zone3" {
				c.StartNode(member)
			}
		}
		c.Sleep(3 * time.Second)
		countTransfers := func() float64 { return c.SumMetric("tierkv_placement_operations_total", "transfer", "ok") }
		initialCount := countTransfers()
		for _, member := range members {
			if member.Node == nil {
				c.StartNode(member)
				c.Sleep(200 * time.Millisecond)
			}
		}
		if count := countTransfers() - initialCount; count > 0 {
			t.Errorf("placement made %.0f transfers during the restart, expected none", count)
		}
		c.RequireNoError(admin.WaitUntilBalanced(c.Router, c.GetDeadline()))
	})
}

func splitIntoRanges(c *nodetest.Cluster) {
	var boundaries []keyspace.Key
	for index := range *rangeCount {
		boundaries = append(boundaries, keyspace.Key(fmt.Sprintf("k%06d", index)))
	}
	c.SplitAt(boundaries...)
}
