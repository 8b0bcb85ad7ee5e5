package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

func findMember(c *nodetest.Cluster, id keyspace.NodeID) *nodetest.Member {
	return c.Nodes[slices.IndexFunc(c.Nodes, func(member *nodetest.Member) bool { return member.Node != nil && member.GetNodeID() == id })]
}

func countUnservingNodes(c *nodetest.Cluster) (nodeCount int) {
	for _, member := range c.Nodes {
		if member.CheckServing() != nil {
			nodeCount++
		}
	}
	return nodeCount
}

func TestCutLinkFailsOneProbe(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, c.Nodes[1], c.Nodes[2])
		c.Sleep(20 * time.Second)
		if nodeCount := countUnservingNodes(c); nodeCount != 1 {
			t.Errorf("with a cut link the probe fails on %d nodes, expected 1", nodeCount)
		}
		if admin.WaitUntilRestartable(c.Router, func(error) {}, c.Now().Add(5*time.Second)) == nil {
			t.Error("with a cut link the cluster counts as restartable")
		}
		c.SetLinkFaults(nodetest.LinkFaults{}, c.Nodes[1], c.Nodes[2])
		c.WaitUntil("all probes pass", func() bool { return countUnservingNodes(c) == 0 })
	})
}

func TestVoterThatAwaitsSnapshotFailsProbes(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Settings: []string{"snapshot_rate=1MiB", "upload_size=1GiB"}, MemoryLimit: 128 << 20}, func(c *nodetest.Cluster) {
		c.Sleep(5 * time.Second)
		leader := findMember(c, describeFirstRange(c).Leader)
		paused := c.Nodes[slices.IndexFunc(c.Nodes, func(member *nodetest.Member) bool { return member != leader && member != c.FindSystemLeader() })]
		c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, paused, c.Nodes...)
		value := make([]byte, 1<<20)
		for index := range value {
			value[index] = byte(c.Random().Uint32())
		}
		for index := range 100 {
			response := leader.GetRouter().Execute(kv.Request{Kind: kv.KindPut, Key: fmt.Append(nil, "key", index), Value: value}, c.GetDeadline())
			c.RequireNoError(response.GetError())
		}
		c.Sleep(10 * time.Second)
		c.SetLinkFaults(nodetest.LinkFaults{}, paused, c.Nodes...)
		c.Sleep(15 * time.Second)
		if paused.CheckServing() == nil || countUnservingNodes(c) != 1 {
			t.Errorf("during the snapshot the receiver's probe gives %v, and %d probes fail", paused.CheckServing(), countUnservingNodes(c))
		}
		if admin.WaitUntilRestartable(c.Router, func(error) {}, c.Now().Add(5*time.Second)) == nil {
			t.Error("during the snapshot the cluster counts as restartable")
		}
		c.WaitUntil("all probes pass", func() bool { return countUnservingNodes(c) == 0 })
	})
}

func TestRangeWithoutConnectedMajorityFailsReadiness(t *testing.T) {
	runWithEmptyNodes(t, 0, func(c *nodetest.Cluster, holderIDs, emptyIDs []keyspace.NodeID) {
		c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, findMember(c, holderIDs[1]), findMember(c, holderIDs[2]))
		c.KillNode(findMember(c, holderIDs[0]))
		c.Sleep(20 * time.Second)
		if findMember(c, emptyIDs[0]).IsReady() {
			t.Error("a node is ready while the two running members of a range cannot reach each other")
		}
	})
}

func TestNodeWithBlockedAddressIsRepaired(t *testing.T) {
	runWithEmptyNodes(t, 0, func(c *nodetest.Cluster, holderIDs, _ []keyspace.NodeID) {
		c.SetSetting("repair_delay", "10s")
		blocked := findMember(c, holderIDs[1])
		c.SetInboundCut(blocked, true)
		c.WaitUntil("the replica is replaced", func() bool {
			route := describeFirstRange(c)
			return !slices.Contains(route.Descriptor.ListNodes(), holderIDs[1])
		})
		c.SetInboundCut(blocked, false)
		route := describeFirstRange(c)
		var otherIDs []keyspace.NodeID
		for _, member := range c.Nodes {
			if member != blocked && !slices.Contains(route.Descriptor.ListNodes(), member.GetNodeID()) {
				otherIDs = append(otherIDs, member.GetNodeID())
			}
		}
		c.RequireNoError(admin.DrainNodes(c.Router, otherIDs, nil, c.GetDeadline()))
		c.KillNode(findMember(c, holderIDs[2]))
		c.WaitUntil("the node receives a replica again", func() bool {
			route := describeFirstRange(c)
			return slices.Contains(route.Descriptor.ListNodes(), holderIDs[1])
		})
	})
}

func TestRepairAvoidsReceiversThatLeaderCannotReach(t *testing.T) {
	for name, sparedCount := range map[string]int{"another receiver": 1, "another leader": 0} {
		t.Run(name, func(t *testing.T) {
			runWithEmptyNodes(t, 0, func(c *nodetest.Cluster, holderIDs, emptyIDs []keyspace.NodeID) {
				var otherIDs []keyspace.NodeID
				for _, member := range c.Nodes {
					if id := member.GetNodeID(); !slices.Contains(holderIDs, id) && !slices.Contains(emptyIDs, id) {
						otherIDs = append(otherIDs, id)
					}
				}
				c.RequireNoError(admin.DrainNodes(c.Router, otherIDs, nil, c.GetDeadline()))
				slices.Sort(emptyIDs)
				for _, id := range emptyIDs[:len(emptyIDs)-sparedCount] {
					c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, findMember(c, holderIDs[0]), findMember(c, id))
				}
				c.RequireNoError(admin.DecommissionNodes(c.Router, holderIDs[2:], nil, c.GetDeadline()))
			})
		})
	}
}

func TestNodeWithStalledDiskIsRepairedAfterDelay(t *testing.T) {
	runWithEmptyNodes(t, 0, func(c *nodetest.Cluster, holderIDs, _ []keyspace.NodeID) {
		c.SetSetting("repair_delay", "30s")
		isReplaced := func() bool {
			route := describeFirstRange(c)
			return !slices.Contains(route.Descriptor.ListNodes(), holderIDs[1])
		}
		findMember(c, holderIDs[1]).Disk.SetFaults(vfs.Faults{IsStalled: true})
		c.PutValue("value", "key")
		if c.Sleep(25 * time.Second); isReplaced() {
			t.Error("the replica was replaced before repair_delay")
		}
		c.WaitUntil("the replica is replaced", isReplaced)
		c.RequireContents()
	})
}
