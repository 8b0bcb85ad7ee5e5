package test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
)

// listAllRanges returns the system range and then the user ranges.
func (c *testCluster) listAllRanges() []admin.RangeInfo {
	c.t.Helper()
	system, err := admin.ListSpanRanges(c.GetRouter(), keyspace.SystemSpan, getDeadline())
	requireNoError(c.t, err)
	user, err := admin.ListRanges(c.GetRouter(), getDeadline())
	requireNoError(c.t, err)
	return append(system, user...)
}

// waitForFiveReplicas waits until every range, the system range included, has five voters on running nodes and at most maxPerZone in one zone.
func (c *testCluster) waitForFiveReplicas(zones [][]*devcluster.Node, maxPerZone int) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		for _, info := range c.listAllRanges() {
			var zoneCounts []int
			total := 0
			for _, zone := range zones {
				members := slices.DeleteFunc(slices.Clone(zone), func(node *devcluster.Node) bool {
					return !node.IsRunning() || !slices.Contains(info.ListVoters(), node.ID)
				})
				zoneCounts, total = append(zoneCounts, len(members)), total+len(members)
			}
			if total != 5 || len(info.Descriptor.Replicas) != 5 || slices.Max(zoneCounts) > maxPerZone {
				return fmt.Errorf("range %d has members %v, with running voters by zone %v", info.Descriptor.ID, info.Descriptor.Replicas, zoneCounts)
			}
		}
		return nil
	})
}

func TestFiveReplicasSurviveTwoNodesAndAZone(t *testing.T) {
	skipUnlessLong(t)
	c := startCluster(t, clusterOptions{settings: []string{"auto_split=false", "repair_delay=1s", "zone_repair_delay=3s"}})
	c.splitLoadKeys(selectSize(16, 600))
	load := c.startLoad(loadOptions{})
	zones := make([][]*devcluster.Node, 3)
	for index := range selectSize(7, 12) {
		arguments := []string{"--zone", fmt.Sprint("zone-", index%3)}
		if index < 3 {
			c.Nodes[index].Stop()
			c.Nodes[index].Command = append(c.Nodes[index].Command, arguments...)
			c.restartNodes(c.Nodes[index])
		} else {
			c.addNode(arguments...)
		}
		zones[index%3] = append(zones[index%3], c.Nodes[index])
	}
	c.runCommand("config", "set", "replicas", "5")

	for _, selectFailedNodes := range []func() []*devcluster.Node{
		func() []*devcluster.Node {
			systemLeader := c.findLeader(string(keyspace.SystemKey))
			otherZone := zones[(slices.Index(c.Nodes, systemLeader)+1)%3]
			return []*devcluster.Node{systemLeader, otherZone[0]}
		},
		func() []*devcluster.Node { return zones[1] },
	} {
		c.waitUntilBalanced()
		c.waitForFiveReplicas(zones, 2)
		failedNodes, startTime := selectFailedNodes(), time.Now()
		c.killNodes(failedNodes...)
		load.waitForProgress(500)
		c.waitForFiveReplicas(zones, 3)
		t.Logf("replication was restored %s after nodes %v were killed", time.Since(startTime), formatNodeIDs(failedNodes))
		load.waitForProgress(500)
		c.restartNodes(failedNodes...)
	}
	c.waitForFiveReplicas(zones, 2)
	load.requireNoFailures()
	c.runCommand("verify")
}

func TestRangesServeAndFailOverWithoutSystemRange(t *testing.T) {
	skipUnlessLong(t)
	c := startCluster(t, clusterOptions{nodeCount: 6, settings: []string{"auto_split=false", "auto_balance=false"}})
	c.splitLoadKeys(selectSize(8, 600))
	// Without balancing, all user ranges stay on three nodes. The other three hold at least two of the five system replicas.
	ranges := c.listAllRanges()
	userNodes := ranges[1].ListVoters()
	var remainingNodes, failedNodes []*devcluster.Node
	for _, node := range c.Nodes {
		if slices.Contains(userNodes, node.ID) {
			remainingNodes = append(remainingNodes, node)
			continue
		}
		failedNodes = append(failedNodes, node)
		if systemNodes := ranges[0].ListVoters(); !slices.Contains(systemNodes, node.ID) {
			c.runCommand("range", "move", fmt.Sprint(keyspace.SystemRangeID), "--from", fmt.Sprint(userNodes[0]), "--to", fmt.Sprint(node.ID))
		}
	}
	load := c.startLoad(loadOptions{})
	load.waitForProgress(500)

	c.killNodes(failedNodes...)
	load.waitForProgress(500)
	if result := c.tryCommand("config", "get", "replicas", "--timeout", "1s"); result.exitCode != 3 {
		t.Fatalf("config get without the system range: %+v, expected exit code 3", result)
	}
	if status := c.runCommand("status"); !strings.Contains(status, "System range:") || !strings.Contains(status, "3 of 6 up") || !strings.Contains(status, "degraded") {
		t.Fatalf("status does not report the outage:\n%s", status)
	}
	// Each remaining node fails and restarts in turn, so every range fails over and every node boots without the system range.
	for _, node := range remainingNodes {
		node.Kill()
		load.waitForProgress(500)
		requireNoError(t, node.Start())
		waitUntil(t, func() error {
			ranges, err := admin.ListRanges(c.GetRouter(), getDeadline())
			if slices.ContainsFunc(ranges, func(info admin.RangeInfo) bool { return info.Leader == 0 || len(info.Stats.LaggingNodes) > 0 }) {
				return fmt.Errorf("%s has not caught up", node.Name)
			}
			return err
		})
	}
	if result := c.tryCommand("config", "get", "replicas", "--timeout", "1s"); result.exitCode != 3 {
		t.Fatalf("the system range recovered early: %+v", result)
	}

	c.restartNodes(failedNodes...)
	c.runCommand("config", "set", "auto_balance=true")
	c.waitForReplicaCounts(6)
	load.requireNoFailures()
}
