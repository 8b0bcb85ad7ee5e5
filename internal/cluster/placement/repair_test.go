package placement

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

func (c *testCluster) requireReplicaCounts(systemCount, userCount int) {
	c.t.Helper()
	c.runUntilSettled()
	if system, user := c.Ranges[0].Descriptor.ListNodes(), c.Ranges[1].Descriptor.ListNodes(); len(system) != systemCount || len(user) != userCount {
		c.t.Fatalf("the system range is on %v and a user range on %v, expected %d and %d replicas", system, user, systemCount, userCount)
	}
}

func TestReplicaCountsFollowMembershipAndSetting(t *testing.T) {
	c := newTestCluster(t, 1, 1, 1, 3)
	for _, expected := range [][2]int{{1, 1}, {3, 3}, {3, 3}, {5, 3}} {
		c.addNodes(1, 1)
		c.requireReplicaCounts(expected[0], expected[1])
	}
	c.Settings.Replicas = 5
	c.requireReplicaCounts(5, 5)
	c.Settings.Replicas = 3
	c.setLive(false, 2)
	c.requireReplicaCounts(5, 3)
	c.requireReplicated(3)
	c.getNode(2).State = system.NodeDecommissioning
	c.requireReplicaCounts(3, 3)
}

func TestDownNodeIsRepairedAfterDelay(t *testing.T) {
	c := newTestCluster(t, 30, 3, 600, 3)
	c.runUntilSettled()
	heldCount := int(c.sumByNode(countReplica)[6])
	c.setLive(false, 7)
	c.advanceTime(c.Settings.RepairDelay - time.Second)
	if copyCount := c.runUntilSettled(); copyCount > 0 {
		t.Fatalf("%d replicas were copied before repair_delay", copyCount)
	}
	c.advanceTime(time.Second)
	if copyCount := c.runUntilSettled(); copyCount < heldCount || copyCount > heldCount*3/2 {
		t.Fatalf("%d replicas were copied to replace %d", copyCount, heldCount)
	}
	c.requireReplicated(1)
}

func TestDownMemberWithoutReplacementStays(t *testing.T) {
	c := newTestCluster(t, 3, 1, 10, 3)
	c.setLive(false, 2)
	c.advanceTime(time.Hour)
	c.requireReplicaCounts(3, 3)
}

func TestReplacedNodeIsRefilledAtOnce(t *testing.T) {
	c := newTestCluster(t, 3, 3, 100, 3)
	c.setLive(false, 1)
	c.getNode(1).State = system.NodeReplaced
	if evacuated := ListEvacuatedNodes(&c.Cluster); len(evacuated) != 0 {
		t.Fatalf("nodes %v count as evacuated while ranges use them", evacuated)
	}
	c.addNodes(1, 3)
	c.runUntilSettled()
	c.requireReplicated(1)
	if evacuated := ListEvacuatedNodes(&c.Cluster); !slices.Equal(evacuated, []keyspace.NodeID{1}) {
		t.Fatalf("evacuated nodes = %v, expected [1]", evacuated)
	}
	if c.Ranges = slices.Delete(c.Ranges, 5, 6); len(ListEvacuatedNodes(&c.Cluster)) != 0 {
		t.Fatal("a node counts as evacuated while a range is unknown")
	}
}

func TestBriefZoneOutageCopiesNothing(t *testing.T) {
	c := newTestCluster(t, 30, 3, 600, 3)
	c.runUntilSettled()
	zone := c.listZone("z1")
	c.setLive(false, zone...)
	c.advanceTime(c.Settings.ZoneRepairDelay / 2)
	copyCount := c.runUntilSettled()
	c.setLive(true, zone[:7]...)
	c.advanceTime(time.Minute)
	copyCount += c.runUntilSettled()
	c.setLive(true, zone[7:]...)
	if copyCount += c.runUntilSettled(); copyCount != 0 {
		t.Fatalf("an outage with a staggered recovery copied %d replicas", copyCount)
	}
}

func TestLostZoneIsRebuiltAndRefilled(t *testing.T) {
	c := newTestCluster(t, 45, 3, 450, 5)
	c.runUntilSettled()
	c.setLive(false, c.listZone("z0")...)
	c.advanceTime(c.Settings.ZoneRepairDelay)
	c.runUntilSettled()
	c.requireReplicated(3)
	c.setLive(true, c.listZone("z0")...)
	c.runUntilSettled()
	c.requireReplicated(2)
	c.requireBalanced("replica count", countReplica, 0.2)
	if c.getMaxPeerCount() > maxRaftPeerCount {
		t.Fatalf("a node has %d peers", c.getMaxPeerCount())
	}
}

func TestRepairLimitsBytesInFlight(t *testing.T) {
	c := newTestCluster(t, 3, 1, 60, 3)
	for i := range c.Ranges[1:] {
		c.Ranges[i+1].Stats.HotBytes, c.Ranges[i+1].Stats.PendingBytes = 170<<20, 170<<20
	}
	c.getNode(1).State = system.NodeDecommissioning
	c.addNodes(1, 1)
	var moved []keyspace.RangeID
	for range 3 {
		for _, operation := range c.planner.PlanOperations(&c.Cluster) {
			r := &c.Ranges[c.findRange(operation.Range.ID)]
			if r.IsBusy, r.TargetNodes = true, operation.Nodes; operation.Kind == OperationMove {
				moved = append(moved, r.Descriptor.ID)
			}
		}
	}
	if len(moved) != 3 || moved[0] != keyspace.SystemRangeID {
		t.Fatalf("ranges %v move at once, expected the system range and two of 170 MiB", moved)
	}
}

func TestProgressNamesBlockingRanges(t *testing.T) {
	c := newTestCluster(t, 5, 1, 3, 3)
	c.setNodes(&c.Ranges[0], []keyspace.NodeID{1, 2, 3})
	c.setNodes(&c.Ranges[2], []keyspace.NodeID{1, 4, 5})
	c.setNodes(&c.Ranges[3], []keyspace.NodeID{1, 2, 4})
	c.Ranges[3].LastError = "snapshot refused"
	c.Ranges = c.Ranges[1:]
	c.setLive(false, 4, 5)
	c.getNode(1).State = system.NodeDecommissioning
	progress := ComputeProgress(&c.Cluster, []keyspace.NodeID{1})[0]
	expected := []string{"no node can take the replica", "no quorum: nodes [4 5]", "snapshot refused"}
	if progress.ReplicaCount != 3 || len(progress.Blockers) != len(expected) {
		t.Fatalf("progress = %+v, expected 3 blocked replicas", progress)
	}
	for i, blocker := range progress.Blockers {
		if blocker.RangeID != c.Ranges[i].Descriptor.ID || !strings.Contains(blocker.Reason, expected[i]) {
			t.Errorf("blocker = %+v, expected a reason with %q", blocker, expected[i])
		}
	}
}

func TestProgressNamesRangeWithoutSuccessor(t *testing.T) {
	c := newTestCluster(t, 3, 1, 1, 3)
	c.Ranges[0].Leader, c.Ranges[1].Leader, c.Ranges[1].Stats.LaggingNodes = 2, 1, []keyspace.NodeID{2, 3}
	c.getNode(1).State = system.NodeDraining
	c.runUntilSettled()
	if progress := ComputeProgress(&c.Cluster, []keyspace.NodeID{1})[0]; progress.LeaderCount != 1 || len(progress.Blockers) != 1 {
		t.Fatalf("progress = %+v, expected one blocked leadership", progress)
	}
}
