package placement

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

var isFullSize = flag.Bool("full", false, "also grow clusters of 600 and 1,000 nodes")

// maxRaftPeerCount allows for the system range's peers and for one copyset over the limit.
const maxRaftPeerCount = 30

type layout struct{ nodeCount, zoneCount, rangeCount, replicaCount int }

func (l layout) String() string {
	return fmt.Sprintf("nodes=%d,zones=%d,ranges=%d,replicas=%d", l.nodeCount, l.zoneCount, l.rangeCount, l.replicaCount)
}

func TestGrowthBalancesWithBoundedPeersAndCopies(t *testing.T) {
	layouts := []layout{{4, 1, 100, 3}, {9, 3, 90, 3}, {12, 1, 240, 3}, {24, 3, 2400, 3}, {90, 3, 1800, 3}, {60, 3, 720, 5}, {50, 50, 1000, 3}}
	if *isFullSize {
		layouts = append(layouts, layout{600, 3, 12000, 3}, layout{600, 3, 12000, 5}, layout{1000, 5, 100000, 3})
	}
	for _, l := range layouts {
		t.Run(l.String(), func(t *testing.T) {
			c := newTestCluster(t, l.nodeCount, l.zoneCount, l.rangeCount, l.replicaCount)
			copyCount := c.runUntilSettled()
			minCopyCount := l.rangeCount * l.replicaCount * (l.nodeCount - l.replicaCount) / l.nodeCount
			replicas, leaders := c.sumByNode(countReplica), c.sumByNode(countLeader)
			t.Logf("%d plans, %d copies (minimum %d), %d transfers, replicas %.0f to %.0f, leaders %.0f to %.0f, %d peers, %.0f%% of neighbours colocated",
				c.planCount, copyCount, minCopyCount, c.transferCount, slices.Min(replicas), slices.Max(replicas), slices.Min(leaders), slices.Max(leaders),
				c.getMaxPeerCount(), 100*c.getColocatedFraction())
			c.requireReplicated((l.replicaCount + l.zoneCount - 1) / l.zoneCount)
			c.requireBalanced("replica count", countReplica, 0.2)
			c.requireBalanced("leader count", countLeader, 0.25)
			if copyCount > minCopyCount*3/2 || c.getMaxPeerCount() > maxRaftPeerCount || c.getColocatedFraction() < 0.5 {
				t.Fatal("expected at most 1.5 times the minimum copies, 30 peers, and most neighbours colocated")
			}
		})
	}
}

func TestGrowthByOneNodeAtATimeStaysBounded(t *testing.T) {
	c := newTestCluster(t, 3, 3, 1200, 3)
	for range 57 {
		c.addNodes(1, 3)
		copyCount := c.runUntilSettled()
		if share := 1200 / ((len(c.Nodes) + 2) / 3); copyCount > 3*share || c.getMaxPeerCount() > maxRaftPeerCount {
			t.Fatalf("node %d cost %d copies for a share of %d, and a node has %d peers", len(c.Nodes), copyCount, share, c.getMaxPeerCount())
		}
	}
	c.requireReplicated(1)
	c.requireBalanced("replica count", countReplica, 0.2)
}

func TestShrinkingKeepsPeersBounded(t *testing.T) {
	c := newTestCluster(t, 120, 3, 2400, 3)
	c.runUntilSettled()
	for i := 45; i < len(c.Nodes); i++ {
		c.Nodes[i].State = system.NodeDecommissioning
	}
	c.runUntilSettled()
	c.requireReplicated(1)
	c.requireBalanced("replica count", countReplica, 0.2)
	if evacuated := ListEvacuatedNodes(&c.Cluster); len(evacuated) != 75 || c.getMaxPeerCount() > maxRaftPeerCount {
		t.Fatalf("%d nodes are evacuated and a node has %d peers, expected 75 and at most %d", len(evacuated), c.getMaxPeerCount(), maxRaftPeerCount)
	}
}

func TestLeadersOfDenseClusterBalanceInFewPlans(t *testing.T) {
	c := newTestCluster(t, 3, 1, 12000, 3)
	for i := range c.Ranges {
		c.Ranges[i].Leader = 1
	}
	c.runUntilSettled()
	c.requireBalanced("leader count", countLeader, 0.04)
	if c.planCount > 6 || c.transferCount > 8000 || c.Ranges[0].Leader != 1 {
		t.Fatalf("%d plans made %d transfers, and the system leader is node %d", c.planCount, c.transferCount, c.Ranges[0].Leader)
	}
}

func TestImpairedAndDrainingNodesLeadNothing(t *testing.T) {
	c := newTestCluster(t, 5, 1, 100, 5)
	c.runUntilSettled()
	c.Settings.AutoBalance = false
	c.getNode(c.Ranges[0].Leader).State = system.NodeDraining
	c.getNode(c.Ranges[0].Leader%5 + 1).IsImpaired = true
	if copyCount := c.runUntilSettled(); copyCount != 0 {
		t.Fatalf("a drain copied %d replicas", copyCount)
	}
	for _, r := range c.Ranges {
		if !c.isReceiver(r.Leader) {
			t.Fatalf("range %d is led by %+v", r.Descriptor.ID, c.getNode(r.Leader))
		}
	}
}

func TestDiskLimitDoesNotMakeLeadersFlap(t *testing.T) {
	c := newTestCluster(t, 3, 1, 300, 3)
	setImpaired := func(isImpaired bool, nodeIDs ...keyspace.NodeID) (transferCount int) {
		for _, id := range nodeIDs {
			c.getNode(id).IsImpaired, c.getNode(id).DiskImpairedAt = isImpaired, c.Now
		}
		c.transferCount = 0
		c.runUntilSettled()
		return c.transferCount
	}
	if count := setImpaired(true, 1, 2); count != 0 {
		t.Fatalf("%d transfers while no range could accept writes", count)
	}
	setImpaired(false, 2)
	if count := setImpaired(false, 1) + setImpaired(true, 1) + setImpaired(false, 1); count != 0 || c.sumByNode(countLeader)[0] != 0 {
		t.Fatalf("%d transfers followed the disk of node 1, and leader counts are %v", count, c.sumByNode(countLeader))
	}
	c.advanceTime(diskRecoveryTime)
	c.runUntilSettled()
	c.requireBalanced("leader count", countLeader, 0.05)
}

func TestNodesThatFillTogetherKeepAndRegainTheirLeaders(t *testing.T) {
	c := newTestCluster(t, 3, 1, 300, 3)
	c.runUntilSettled()
	setFull := func(id keyspace.NodeID, isFull bool) {
		c.getNode(id).IsImpaired, c.getNode(id).IsAtDiskLimit, c.getNode(id).DiskImpairedAt = isFull, isFull, c.Now
	}
	for i := range c.Nodes {
		c.Nodes[i].NearlyFullAt = c.Now
	}
	setFull(1, true)
	if operations := c.runPlan(); len(operations) != 0 {
		t.Fatalf("the first full node caused %+v", operations[0])
	}
	for i := range c.Ranges {
		c.Ranges[i].Leader = 3
	}
	c.getNode(1).IsImpaired = false
	if c.runUntilSettled(); c.sumByNode(countLeader)[0] != 0 {
		t.Fatalf("the leader counts are %v while node 1 frees space at its limit", c.sumByNode(countLeader))
	}
	setFull(1, false)
	c.runUntilSettled()
	c.requireBalanced("leader count", countLeader, 0.05)
}

// runPlan fails if a transfer goes to a member that lags.
func TestReturnedNodeLeadsEarlyOnlyToRelieveAnOverload(t *testing.T) {
	c := newTestCluster(t, 3, 1, 300, 3)
	c.setLive(false, 3)
	c.runUntilSettled()
	c.setLive(true, 3)
	setCurrentCount := func(count int) {
		for i := range c.Ranges[1:] {
			if c.Ranges[i+1].Stats.LaggingNodes = nil; i >= count {
				c.Ranges[i+1].Stats.LaggingNodes = []keyspace.NodeID{3}
			}
		}
	}
	setCurrentCount(30)
	if operations := c.runPlan(); len(operations) != 0 {
		t.Fatalf("a node that lags in most of its ranges caused %+v", operations[0])
	}
	c.getNode(1).IsOverloaded, c.getNode(2).IsOverloaded = true, true
	if c.runUntilSettled(); c.sumByNode(countLeader)[2] != 30 {
		t.Fatalf("the leader counts are %v, expected 30 for node 3", c.sumByNode(countLeader))
	}
	c.advanceTime(returnDuration)
	setCurrentCount(150)
	if operations := c.runPlan(); len(operations) != 0 {
		t.Fatalf("a node that still lags in half of its ranges after returnDuration caused %+v", operations[0])
	}
	setCurrentCount(300)
	c.getNode(1).IsOverloaded, c.getNode(2).IsOverloaded = false, false
	c.runUntilSettled()
	c.requireBalanced("leader count", countLeader, 0.05)
}

func TestBusyRegionSpreadsOverNodes(t *testing.T) {
	c := newTestCluster(t, 12, 3, 240, 3)
	c.runUntilSettled()
	for i := range c.Ranges[1:] {
		c.Ranges[i+1].Stats.Load = 50
	}
	for i := 100; i < 124; i++ {
		c.Ranges[i].Stats.Load = 2000
	}
	for _, duration := range []time.Duration{c.Settings.SplitDelay - 1, 1} {
		for _, operation := range c.runPlan() {
			if operation.Kind == OperationTransfer && operation.Reason == ReasonLoad {
				t.Fatalf("planned %+v before the imbalance had lasted for split_delay", operation)
			}
		}
		c.advanceTime(duration)
	}
	c.runUntilSettled()
	c.requireBalanced("replica count", countReplica, 0.2)
	loads := c.sumByNode(func(r *Range, _ keyspace.NodeID) float64 { return r.Stats.Load })
	leaderLoads := c.sumByNode(func(r *Range, id keyspace.NodeID) float64 { return r.Stats.Load * countLeader(r, id) })
	if slices.Max(loads) > overloadFactor*getMean(loads) || slices.Max(leaderLoads) > 1.5*getMean(leaderLoads) {
		t.Fatalf("load per node = %v, per leader = %v", loads, leaderLoads)
	}
}

func TestNoisyLoadCausesNoMoves(t *testing.T) {
	c, random := newTestCluster(t, 12, 3, 240, 3), rand.New(rand.NewPCG(1, 1))
	c.runUntilSettled()
	for range 100 {
		for i := range c.Ranges[1:] {
			c.Ranges[i+1].Stats.Load = 700 + 600*random.Float64()
		}
		// Each sample outlasts the delays, so that they cannot hide a threshold that is too low.
		for range overloadDelayFactor + 1 {
			if operations := c.runPlan(); len(operations) != 0 {
				t.Fatalf("30%% noise in a uniform load caused %+v", operations[0])
			}
			c.advanceTime(c.Settings.SplitDelay)
		}
	}
}

func TestSmallDiskShedsRanges(t *testing.T) {
	c := newTestCluster(t, 6, 1, 120, 3)
	for i := range c.Ranges[1:] {
		c.Ranges[i+1].Stats.HotBytes = 200 << 20
	}
	c.runUntilSettled()
	c.getNode(2).DiskLimit = 10 << 30
	c.runUntilSettled()
	if bytes := c.sumByNode(func(r *Range, _ keyspace.NodeID) float64 { return float64(r.Stats.HotBytes) })[1]; bytes > 5<<30 || bytes < 4<<30 {
		t.Fatalf("the node with a 10 GiB limit holds %.1f GiB, expected just under half of it", bytes/(1<<30))
	}
}

func TestHeldRangesMoveOnlyForRepair(t *testing.T) {
	c := newTestCluster(t, 4, 1, 40, 3)
	for i := range c.Ranges {
		c.Ranges[i].IsHeld = true
	}
	if copyCount := c.runUntilSettled(); copyCount != 0 {
		t.Fatalf("balancing copied %d held ranges", copyCount)
	}
	c.getNode(1).State = system.NodeDecommissioning
	c.runUntilSettled()
	c.requireReplicated(3)
}

func TestRandomHistoriesSettleDeterministically(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			zoneCount := 1 + random.IntN(4)
			c := newTestCluster(t, 6+random.IntN(30), zoneCount, 10+random.IntN(300), 3+2*random.IntN(2))
			for range 12 {
				applyRandomEvent(c, random, zoneCount)
				if first, second := new(Planner).PlanOperations(&c.Cluster), new(Planner).PlanOperations(&c.Cluster); !reflect.DeepEqual(first, second) {
					t.Fatal("one input gave two plans")
				}
				c.runUntilSettled()
				c.requireReplicated(c.Settings.Replicas)
			}
		})
	}
}

func applyRandomEvent(c *testCluster, random *rand.Rand, zoneCount int) {
	node, canLoseNode := &c.Nodes[random.IntN(len(c.Nodes))], len(c.sumByNode(countReplica)) > 5
	switch event := random.IntN(7); {
	case event == 0 && canLoseNode:
		c.setLive(false, node.ID)
	case event == 1 && canLoseNode:
		node.State = system.NodeDraining + system.NodeState(random.IntN(2))
	case event == 2:
		c.Settings.Replicas = 8 - c.Settings.Replicas
	case event == 3:
		node.DiskLimit = 1 << (30 + random.IntN(5))
	case event <= 5:
		for i := range c.Ranges[1:] {
			c.Ranges[i+1].Stats.Load, c.Ranges[i+1].Stats.HotBytes = 10/(random.Float64()+0.001), random.Int64N(200<<20)
		}
	default:
		c.addNodes(1+random.IntN(5), zoneCount)
	}
	c.advanceTime(time.Hour)
}

func BenchmarkPlanOperations(b *testing.B) {
	for _, l := range []layout{{3, 3, 12000, 3}, {600, 3, 12000, 3}, {1000, 5, 100000, 3}} {
		b.Run(l.String(), func(b *testing.B) {
			c := newTestCluster(b, l.nodeCount, l.zoneCount, l.rangeCount, l.replicaCount)
			c.runUntilSettled()
			for b.Loop() {
				c.planner.PlanOperations(&c.Cluster)
			}
		})
	}
}

func TestBriefOverloadMovesNothingAndLastingOneKeepsPeersBounded(t *testing.T) {
	c := newTestCluster(t, 96, 3, 1920, 3)
	c.runUntilSettled()
	setSkewedLoad := func(load float64) {
		for i := 1; i < len(c.Ranges); i++ {
			if c.Ranges[i].Stats.Load = 0; c.Ranges[i].Descriptor.ListNodes()[0] <= 6 {
				c.Ranges[i].Stats.Load = load
			}
		}
	}
	isMove := func(operation Operation) bool { return operation.Kind == OperationMove }
	delay := overloadDelayFactor * c.Settings.SplitDelay
	for _, load := range []float64{1000, 1000, 0, 1000, 1000} {
		if setSkewedLoad(load); slices.ContainsFunc(c.runPlan(), isMove) {
			t.Fatalf("replicas moved for an overload that had lasted less than %s", delay)
		}
		c.advanceTime(delay * 2 / 3)
	}
	groups := map[keyspace.RangeID][]keyspace.NodeID{}
	for _, r := range c.Ranges[1:] {
		groups[r.Descriptor.ID] = r.Descriptor.ListNodes()
	}
	moves := slices.DeleteFunc(c.runPlan(), func(operation Operation) bool { return !isMove(operation) })
	for _, move := range moves {
		groups[move.Range.ID] = append(groups[move.Range.ID], move.Nodes...)
	}
	peers, peerCount := map[keyspace.NodeID][]keyspace.NodeID{}, 0
	for _, group := range groups {
		for _, id := range group {
			peers[id] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(peers[id], group))))
			peerCount = max(peerCount, len(peers[id])-1)
		}
	}
	if len(moves) == 0 || peerCount > maxPeerCount {
		t.Fatalf("%d moves give a node %d peers, expected some moves and at most %d peers", len(moves), peerCount, maxPeerCount)
	}
}

func TestNoReplicaMovesForLoadToSlowNodesOrBesideACatchUp(t *testing.T) {
	for name, test := range map[string]struct {
		prepare  func(c *testCluster, n *Node)
		hasMoves bool
	}{
		"healthy":    {func(*testCluster, *Node) {}, true},
		"overloaded": {func(_ *testCluster, n *Node) { n.IsOverloaded = true }, false},
		"degraded":   {func(_ *testCluster, n *Node) { n.WithheldShare = 0.5 }, false},
		"busy":       {func(_ *testCluster, n *Node) { n.ShedShare = 0.8 }, false},
		"catching up": {func(c *testCluster, n *Node) {
			for i := range c.Ranges {
				if r := &c.Ranges[i]; n.ID == 9 && r.Leader != n.ID && slices.Contains(r.Descriptor.ListNodes(), n.ID) {
					r.Stats.LaggingNodes, n.LivenessChangedAt = []keyspace.NodeID{n.ID}, c.Now
				}
			}
		}, false},
	} {
		c := newTestCluster(t, 9, 3, 180, 3)
		c.runUntilSettled()
		for i := 1; i < len(c.Ranges); i++ {
			if slices.Contains(c.Ranges[i].Descriptor.ListNodes(), 1) {
				c.Ranges[i].Stats.Load = 1000
			}
		}
		for i := range c.Nodes {
			test.prepare(c, &c.Nodes[i])
		}
		c.runPlan()
		c.advanceTime(overloadDelayFactor * c.Settings.SplitDelay)
		hasMoves := slices.ContainsFunc(c.runPlan(), func(o Operation) bool { return o.Kind == OperationMove && o.Reason == ReasonLoad })
		if hasMoves != test.hasMoves {
			t.Errorf("%s: moves for load are %v, expected %v", name, hasMoves, test.hasMoves)
		}
	}
}
