package placement

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/settings"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

// testCluster applies each plan at once, and checks every operation against the safety rules.
type testCluster struct {
	Cluster
	t       testing.TB
	planner Planner
	// copyCount counts the replicas of user ranges that moves have created.
	copyCount, transferCount, planCount int
}

// newTestCluster returns a cluster with all ranges on its first nodes. Node i is in zone i modulo zoneCount.
func newTestCluster(t testing.TB, nodeCount, zoneCount, rangeCount, replicaCount int) *testCluster {
	c := &testCluster{t: t, Cluster: Cluster{Now: time.Unix(1e9, 0), Settings: settings.GetDefaults()}}
	c.Settings.Replicas = replicaCount
	c.addNodes(nodeCount, zoneCount)
	var first []keyspace.NodeID
	for _, node := range c.Nodes[:min(replicaCount, nodeCount)] {
		first = append(first, node.ID)
	}
	end := keyspace.MinKey
	c.Ranges = []Range{{Descriptor: keyspace.Descriptor{ID: keyspace.SystemRangeID, Span: keyspace.SystemSpan}}}
	for i := range rangeCount {
		span := keyspace.Span{Start: end}
		if i < rangeCount-1 {
			span.End = keyspace.Key(fmt.Sprintf("k%06d", i))
		}
		end = span.End
		descriptor := keyspace.Descriptor{ID: keyspace.FirstUserRangeID + keyspace.RangeID(i), Span: span, IsManualBoundary: true}
		c.Ranges = append(c.Ranges, Range{Descriptor: descriptor, Stats: RangeStats{HasLoad: true}})
	}
	for i := range c.Ranges {
		c.setNodes(&c.Ranges[i], first)
	}
	return c
}

func (c *testCluster) addNodes(count, zoneCount int) {
	for range count {
		index := len(c.Nodes)
		c.Nodes = append(c.Nodes, Node{ID: keyspace.NodeID(index + 1), Zone: fmt.Sprint("z", index%zoneCount), IsLive: true, DiskLimit: 100 << 30})
	}
}

func (c *testCluster) getNode(id keyspace.NodeID) *Node { return &c.Nodes[id-1] }

func (c *testCluster) setNodes(r *Range, nodeIDs []keyspace.NodeID) {
	r.Descriptor.Replicas = make([]keyspace.Replica, len(nodeIDs))
	for i, id := range nodeIDs {
		r.Descriptor.Replicas[i] = keyspace.Replica{ID: keyspace.ReplicaID(i + 1), NodeID: id}
	}
	c.electLeader(r)
}

func (c *testCluster) hasQuorum(r *Range) bool {
	return r.Descriptor.HasQuorum(func(replica keyspace.Replica) bool { return c.getNode(replica.NodeID).IsLive })
}

func (c *testCluster) electLeader(r *Range) {
	live := slices.DeleteFunc(r.Descriptor.ListNodes(), func(id keyspace.NodeID) bool { return !c.getNode(id).IsLive })
	if !c.hasQuorum(r) {
		r.Leader = 0
	} else if !slices.Contains(live, r.Leader) {
		r.Leader = live[int(r.Descriptor.ID)%len(live)]
	}
}

func (c *testCluster) setLive(isLive bool, nodeIDs ...keyspace.NodeID) {
	for _, id := range nodeIDs {
		c.getNode(id).IsLive, c.getNode(id).LivenessChangedAt = isLive, c.Now
	}
	for i := range c.Ranges {
		c.electLeader(&c.Ranges[i])
	}
}

func (c *testCluster) listZone(zone string) (nodeIDs []keyspace.NodeID) {
	for _, node := range c.Nodes {
		if node.Zone == zone {
			nodeIDs = append(nodeIDs, node.ID)
		}
	}
	return nodeIDs
}

func (c *testCluster) advanceTime(duration time.Duration) { c.Now = c.Now.Add(duration) }

// findRange uses the order of IDs, which in these tests is that of keys.
func (c *testCluster) findRange(id keyspace.RangeID) int {
	index, _ := slices.BinarySearchFunc(c.Ranges, id, func(r Range, id keyspace.RangeID) int { return cmp.Compare(r.Descriptor.ID, id) })
	return index
}

// runPlan applies one plan and returns it.
func (c *testCluster) runPlan() []Operation {
	c.t.Helper()
	c.planCount++
	operations, isPlanned := c.planner.PlanOperations(&c.Cluster), map[keyspace.RangeID]bool{}
	for _, operation := range operations {
		if isPlanned[operation.Range.ID] || isPlanned[operation.Right.ID] {
			c.t.Fatalf("a range of %+v has a second operation in one plan", operation)
		}
		isPlanned[operation.Range.ID] = true
		r := &c.Ranges[c.findRange(operation.Range.ID)]
		switch operation.Kind {
		case OperationMove:
			c.moveRange(r, operation.Nodes)
		case OperationTransfer:
			if _, isMember := r.Descriptor.FindReplicaOnNode(operation.Leader); !isMember || !c.isReceiver(operation.Leader) || slices.Contains(r.Stats.LaggingNodes, operation.Leader) {
				c.t.Fatalf("node %d cannot lead range %+v", operation.Leader, r)
			}
			r.Leader = operation.Leader
			c.transferCount++
		case OperationMerge:
			isPlanned[operation.Right.ID] = true
			index := c.findRange(operation.Right.ID)
			right := &c.Ranges[index]
			c.moveRange(r, operation.Nodes)
			c.moveRange(right, operation.Nodes)
			r.Descriptor.Span.End = right.Descriptor.Span.End
			r.Stats.Load, r.Stats.HotBytes = r.Stats.Load+right.Stats.Load, r.Stats.HotBytes+right.Stats.HotBytes
			c.Ranges = slices.Delete(c.Ranges, index, index+1)
		}
	}
	return operations
}

func (c *testCluster) isReceiver(id keyspace.NodeID) bool {
	node := c.getNode(id)
	return node.IsLive && node.State == system.NodeActive && !node.IsImpaired
}

func (c *testCluster) moveRange(r *Range, nodeIDs []keyspace.NodeID) {
	c.t.Helper()
	for _, id := range nodeIDs {
		if _, isMember := r.Descriptor.FindReplicaOnNode(id); isMember {
			continue
		}
		if !c.isReceiver(id) {
			c.t.Fatalf("range %d was given to %+v", r.Descriptor.ID, c.getNode(id))
		}
		if r.Descriptor.ID != keyspace.SystemRangeID {
			c.copyCount++
		}
	}
	hadQuorum := c.hasQuorum(r)
	if c.setNodes(r, nodeIDs); !hadQuorum || !c.hasQuorum(r) || !slices.Equal(nodeIDs, slices.Compact(r.Descriptor.ListNodes())) {
		c.t.Fatalf("move of range %d to %v lacks a quorum, or its nodes are not sorted and distinct", r.Descriptor.ID, nodeIDs)
	}
}

// runUntilSettled applies plans until one is empty, and returns the number of copies that they made.
// It advances the time by split_delay when transfers or moves for load are waiting for that.
func (c *testCluster) runUntilSettled() int {
	c.t.Helper()
	const maxPlanCount = 5000
	initialCopyCount := c.copyCount
	for planCount := 0; ; planCount++ {
		operations := c.runPlan()
		if len(operations) == 0 {
			isMoveWaiting := slices.ContainsFunc(slices.Collect(maps.Values(c.planner.overloadSince)), func(since time.Time) bool {
				return c.Now.Sub(since) < overloadDelayFactor*c.Settings.SplitDelay
			})
			if since := c.planner.leaderOverloadSince; !isMoveWaiting && (since.IsZero() || c.Now.Sub(since) >= c.Settings.SplitDelay) {
				return c.copyCount - initialCopyCount
			}
			c.advanceTime(c.Settings.SplitDelay)
			continue
		}
		if planCount >= maxPlanCount {
			c.t.Fatalf("placement has not settled after %d plans; the last began with %+v", planCount, operations[0])
		}
	}
}

// sumByNode returns the total weight of the user ranges on each node that may receive replicas.
func (c *testCluster) sumByNode(getWeight func(r *Range, nodeID keyspace.NodeID) float64) (sums []float64) {
	totals := make([]float64, len(c.Nodes))
	for i := range c.Ranges[1:] {
		for _, replica := range c.Ranges[i+1].Descriptor.Replicas {
			totals[replica.NodeID-1] += getWeight(&c.Ranges[i+1], replica.NodeID)
		}
	}
	for i, node := range c.Nodes {
		if c.isReceiver(node.ID) {
			sums = append(sums, totals[i])
		}
	}
	return sums
}

func countReplica(*Range, keyspace.NodeID) float64 { return 1 }

func countLeader(r *Range, nodeID keyspace.NodeID) float64 {
	if r.Leader == nodeID {
		return 1
	}
	return 0
}

func getMean(values []float64) float64 {
	sum := 0.0
	for _, value := range values {
		sum += value
	}
	return sum / float64(len(values))
}

func (c *testCluster) requireBalanced(name string, getWeight func(*Range, keyspace.NodeID) float64, tolerance float64) {
	c.t.Helper()
	sums := c.sumByNode(getWeight)
	if mean := getMean(sums); slices.Min(sums) < mean*(1-tolerance) || slices.Max(sums) > mean*(1+tolerance) {
		c.t.Fatalf("%s per node is from %.0f to %.0f, expected within %.0f%% of %.1f", name, slices.Min(sums), slices.Max(sums), 100*tolerance, mean)
	}
}

// requireReplicated checks that each user range has its replicas on nodes that are up and staying, with at most maxPerZone in one zone.
func (c *testCluster) requireReplicated(maxPerZone int) {
	c.t.Helper()
	for _, r := range c.Ranges[1:] {
		zoneCounts := map[string]int{}
		for _, replica := range r.Descriptor.Replicas {
			node := c.getNode(replica.NodeID)
			if zoneCounts[node.Zone]++; zoneCounts[node.Zone] > maxPerZone || !node.IsLive || !node.State.KeepsReplicas() {
				c.t.Fatalf("range %d on nodes %v uses %+v", r.Descriptor.ID, r.Descriptor.ListNodes(), node)
			}
		}
		if len(r.Descriptor.Replicas) != c.Settings.Replicas {
			c.t.Fatalf("range %d is on nodes %v, expected %d replicas", r.Descriptor.ID, r.Descriptor.ListNodes(), c.Settings.Replicas)
		}
	}
}

// getMaxPeerCount returns the most nodes with which one node shares a range.
func (c *testCluster) getMaxPeerCount() int {
	isPeer, counts := map[[2]keyspace.NodeID]bool{}, make([]int, len(c.Nodes)+1)
	for _, r := range c.Ranges {
		for _, a := range r.Descriptor.Replicas {
			for _, b := range r.Descriptor.Replicas {
				if pair := [2]keyspace.NodeID{a.NodeID, b.NodeID}; a != b && !isPeer[pair] {
					isPeer[pair] = true
					counts[a.NodeID]++
				}
			}
		}
	}
	return slices.Max(counts)
}

// getColocatedFraction returns the share of the boundaries whose two ranges are on the same nodes.
func (c *testCluster) getColocatedFraction() float64 {
	count := 0
	for i := 2; i < len(c.Ranges); i++ {
		if slices.Equal(c.Ranges[i].Descriptor.ListNodes(), c.Ranges[i-1].Descriptor.ListNodes()) {
			count++
		}
	}
	return float64(count) / float64(len(c.Ranges)-2)
}
