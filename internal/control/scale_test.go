package control_test

import (
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/admin"
	"github.com/curlew-grid/tierkv/internal/gc"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/nodetest"
	"github.com/curlew-grid/tierkv/internal/sched"
)

var (
	nodeCount  = flag.Int("nodes", 15, "nodes of TestClusterLifeCycle")
	rangeCount = flag.Int("ranges", 150, "ranges of TestClusterLifeCycle")
)

const (
	maxRaftPeerCount  = 30
	routeTimeout      = 30 * time.Second
	routePollInterval = time.Second
)

// phaseMeter attributes the simulation's processor time and traffic to nodes.
type phaseMeter struct {
	*nodetest.Cluster
	t         *testing.T
	busyTimes map[*sched.Process]time.Duration
}

func newPhaseMeter(t *testing.T, c *nodetest.Cluster) *phaseMeter {
	m := &phaseMeter{Cluster: c, t: t, busyTimes: map[*sched.Process]time.Duration{}}
	var running *sched.Process
	switchTime := time.Now()
	c.GetSimulation().SetStepObserver(func(next *sched.Process) {
		now := time.Now()
		m.busyTimes[running] += now.Sub(switchTime)
		running, switchTime = next, now
	})
	return m
}

// measurePhase logs the cost of run for the node that leads the system range afterwards, and for the median node.
func (m *phaseMeter) measurePhase(name string, run func()) {
	clear(m.busyTimes)
	for _, member := range m.Nodes {
		member.Traffic.SentBytes, member.Traffic.ReceivedBytes = 0, 0
	}
	startTime := m.Now()
	run()
	running := slices.DeleteFunc(slices.Clone(m.Nodes), func(member *nodetest.Member) bool { return member.Node == nil })
	slices.SortFunc(running, func(a, b *nodetest.Member) int { return int(m.busyTimes[a.GetProcess()] - m.busyTimes[b.GetProcess()]) })
	describe := func(member *nodetest.Member) string {
		traffic := member.Traffic
		return fmt.Sprintf("%.2f s CPU, %.2f MB sent, %.2f MB received, %d streams",
			m.busyTimes[member.GetProcess()].Seconds(), float64(traffic.SentBytes)/1e6, float64(traffic.ReceivedBytes)/1e6, traffic.StreamCount)
	}
	m.t.Logf("%s: %.1f s\n\tsystem leader: %s\n\tmedian node:   %s\n\tsecond busiest: %s",
		name, m.Now().Sub(startTime).Seconds(), describe(findSystemLeader(m.Cluster)), describe(running[len(running)/2]), describe(running[len(running)-2]))
}

func (m *phaseMeter) waitUntilBalanced() {
	m.RequireNoError(admin.WaitUntilBalanced(m.Router, m.GetDeadline()))
}

// waitUntilRoutesCurrent waits until every running node caches the ranges and leaders that the leaders themselves report.
func (m *phaseMeter) waitUntilRoutesCurrent() {
	for deadline := m.Now().Add(routeTimeout); ; {
		m.Sleep(routePollInterval)
		err := m.checkRoutes()
		if err == nil {
			return
		}
		if m.Now().After(deadline) {
			m.t.Fatalf("after %s: %v", routeTimeout, err)
		}
	}
}

func (m *phaseMeter) checkRoutes() error {
	ranges, err := admin.ListRanges(m.Router, m.GetDeadline())
	for _, member := range slices.Backward(m.Nodes) {
		if member.Node == nil {
			continue
		}
		for i := range ranges {
			route := member.GetRouter().GetDirectory().Find([]byte(ranges[i].Descriptor.Span.Start))
			if route == nil || route.Leader != ranges[i].Leader || !slices.Equal(route.Descriptor.Replicas, ranges[i].Descriptor.Replicas) {
				return fmt.Errorf("node %d caches route %+v, expected %+v", member.GetNodeID(), route, ranges[i])
			}
		}
	}
	return err
}

// requireEvenPlacement checks the replica counts, the zones and the Raft peers.
func (m *phaseMeter) requireEvenPlacement() {
	nodes := map[keyspace.NodeID]*nodetest.Member{}
	for _, member := range m.Nodes {
		nodes[member.GetNodeID()] = member
	}
	replicaCounts, leaderCounts, peers := map[keyspace.NodeID]int{}, map[keyspace.NodeID]int{}, map[keyspace.NodeID]map[keyspace.NodeID]bool{}
	for _, info := range listRanges(m.Cluster) {
		leaderCounts[info.Leader]++
		zones := map[string]bool{}
		for _, id := range info.Descriptor.ListNodes() {
			if replicaCounts[id]++; peers[id] == nil {
				peers[id] = map[keyspace.NodeID]bool{}
			}
			zones[nodes[id].Zone] = true
			for _, other := range info.Descriptor.ListNodes() {
				peers[id][other] = true
			}
		}
		if len(zones) != 3 {
			m.t.Fatalf("range %d is in %d zones, expected 3", info.Descriptor.ID, len(zones))
		}
	}
	peerCount := 0
	for _, set := range peers {
		peerCount = max(peerCount, len(set)-1)
	}
	replicas, leaders, mean := slices.Sorted(maps.Values(replicaCounts)), slices.Sorted(maps.Values(leaderCounts)), float64(3**rangeCount)/float64(*nodeCount)
	m.t.Logf("%d to %d replicas, %d to %d leaders, at most %d peers; %.0f moves and %.0f transfers by the coordinator", replicas[0], slices.Max(replicas), leaders[0], slices.Max(leaders), peerCount,
		m.SumMetric("tierkv_placement_operations_total", "move"), m.SumMetric("tierkv_placement_operations_total", "transfer"))
	if len(replicas) != *nodeCount || float64(replicas[0]) < 0.75*mean || float64(slices.Max(replicas)) > 1.25*mean || peerCount > maxRaftPeerCount {
		m.t.Fatalf("expected replicas on all nodes, within 25%% of %.0f, and at most %d peers", mean, maxRaftPeerCount)
	}
}

// measureOutage cuts the power of the selected nodes, and starts them again.
func (m *phaseMeter) measureOutage(name string, isSelected func(*nodetest.Member) bool) {
	selected := slices.DeleteFunc(slices.Clone(m.Nodes), func(member *nodetest.Member) bool { return !isSelected(member) })
	for _, member := range selected {
		m.KillNode(member)
	}
	if len(selected) < len(m.Nodes) {
		m.measurePhase("loss of "+name+", until all directories are current", m.waitUntilRoutesCurrent)
		m.RequireContents()
	}
	m.measurePhase("restart of "+name+", until balanced", func() {
		for _, member := range selected {
			m.StartNode(member)
		}
		m.RequireNoError(admin.WaitUntilReady(m.Router, len(m.Nodes), m.GetDeadline()))
		m.t.Logf("every range has a leader and all replicas at %s", m.GetSimulation().GetElapsedTime())
		m.waitUntilBalanced()
		m.waitUntilRoutesCurrent()
	})
	m.RequireContents()
}

// TestClusterLifeCycle takes a cluster in three zones through its start and its largest outages. With -v it prints what each costs.
func TestClusterLifeCycle(t *testing.T) {
	nodetest.Run(t, nodetest.Options{NodeCount: *nodeCount, ZoneCount: 3, LogLevel: slog.LevelError}, func(c *nodetest.Cluster) {
		m := newPhaseMeter(t, c)
		t.Logf("%d nodes joined in %s", *nodeCount, c.GetSimulation().GetElapsedTime())
		var keys []string
		var boundaries []keyspace.Key
		for index := range *rangeCount {
			keys = append(keys, fmt.Sprintf("m/%04d/%08d/", index*1000 / *rangeCount, index))
			boundaries = append(boundaries, keyspace.Key(keys[index]))
		}
		m.measurePhase("split", func() { c.SplitAt(boundaries[1:]...) })
		m.measurePhase("balance", m.waitUntilBalanced)
		m.requireEvenPlacement()
		if moveCount := c.SumMetric("tierkv_placement_operations_total", "move", "count"); moveCount > float64(*rangeCount)/10 {
			t.Fatalf("the coordinator made %.0f moves, expected the split to place at least 90%% of the ranges", moveCount)
		}
		c.PutValue("value", keys...)
		m.waitUntilRoutesCurrent()
		m.measurePhase("idle", func() { c.Sleep(10 * time.Second) })
		m.measurePhase("collection cycle", func() {
			_, err := gc.RunCollection(c.Router, 0, c.GetDeadline())
			c.RequireNoError(err)
		})
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		t.Logf("%d MB of heap a node, simulated disks included", memory.HeapAlloc/uint64(*nodeCount)/1e6)
		leader := findSystemLeader(c)
		m.measureOutage("the system leader", func(member *nodetest.Member) bool { return member == leader })
		zone := findSystemLeader(c).Zone
		m.measureOutage("a zone", func(member *nodetest.Member) bool { return member.Zone == zone })
		m.measureOutage("all nodes", func(*nodetest.Member) bool { return true })
		m.requireEvenPlacement()
	})
}
