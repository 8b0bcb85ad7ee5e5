package control_test

import (
	"cmp"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/operations/telemetry"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/tiering/gc"
)

var (
	nodeCount  = flag.Int("nodes", 15, "nodes of TestClusterLifeCycle")
	rangeCount = flag.Int("ranges", 150, "ranges of TestClusterLifeCycle")
)

const (
	maxRaftPeerCount  = 30
	routeTimeout      = 90 * time.Second
	routePollInterval = time.Second
)

// scaleTest is a cluster whose phases are measured.
type scaleTest struct {
	*nodetest.Cluster
	t *testing.T
}

// measurePhase logs the cost of run for the node that leads the system range afterwards, and for the others.
func (s *scaleTest) measurePhase(name string, run func()) {
	meter, startTime := s.StartMeter(), s.Now()
	run()
	leader := s.FindSystemLeader()
	others := slices.DeleteFunc(slices.Clone(s.Nodes), func(member *nodetest.Member) bool { return member.Node == nil || member == leader })
	slices.SortFunc(others, func(a, b *nodetest.Member) int { return cmp.Compare(meter.GetBusyTime(a), meter.GetBusyTime(b)) })
	s.t.Logf("%s: %.1f s\n\tsystem leader: %s\n\tmedian other:  %s\n\tbusiest other: %s", name, s.Now().Sub(startTime).Seconds(),
		meter.DescribeUsage(leader), meter.DescribeUsage(others[len(others)/2]), meter.DescribeUsage(others[len(others)-1]))
}

func (s *scaleTest) waitUntilBalanced() {
	s.RequireNoError(admin.WaitUntilBalanced(s.Router, s.GetDeadline()))
}

// waitUntilRangeCount waits until the coordinator knows count ranges and has balanced them.
func (s *scaleTest) waitUntilRangeCount(count int) {
	s.WaitUntil(fmt.Sprintf("there are %d ranges", count), func() bool {
		return len(s.FindSystemLeader().GetRouter().GetDirectory().List(keyspace.UserSpan)) == count
	})
	s.waitUntilBalanced()
}

// waitUntilRoutesCurrent waits until every running node caches the ranges and leaders that the leaders themselves report.
func (s *scaleTest) waitUntilRoutesCurrent() {
	for deadline := s.Now().Add(routeTimeout); ; {
		s.Sleep(routePollInterval)
		err := s.checkRoutes()
		if err == nil {
			return
		}
		if s.Now().After(deadline) {
			s.t.Fatalf("after %s: %v", routeTimeout, err)
		}
	}
}

func (s *scaleTest) checkRoutes() error {
	ranges, err := admin.ListRanges(s.Router, s.GetDeadline())
	for _, member := range slices.Backward(s.Nodes) {
		if member.Node == nil {
			continue
		}
		routes := member.GetRouter().GetDirectory().List(keyspace.UserSpan)
		if len(routes) != len(ranges) {
			return fmt.Errorf("node %d caches %d routes, expected %d", member.GetNodeID(), len(routes), len(ranges))
		}
		for i := range ranges {
			if routes[i].Leader != ranges[i].Leader || routes[i].Descriptor.ID != ranges[i].Descriptor.ID || !slices.Equal(routes[i].Descriptor.Replicas, ranges[i].Descriptor.Replicas) {
				return fmt.Errorf("node %d caches route %+v, expected %+v", member.GetNodeID(), routes[i], ranges[i])
			}
		}
	}
	return err
}

// requireEvenPlacement checks the replica counts, the zones and the Raft peers.
func (s *scaleTest) requireEvenPlacement() {
	nodes := map[keyspace.NodeID]*nodetest.Member{}
	for _, member := range s.Nodes {
		nodes[member.GetNodeID()] = member
	}
	replicaCounts, leaderCounts, peers := map[keyspace.NodeID]int{}, map[keyspace.NodeID]int{}, map[keyspace.NodeID]map[keyspace.NodeID]bool{}
	for _, info := range s.ListRanges() {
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
			s.t.Fatalf("range %d is in %d zones, expected 3", info.Descriptor.ID, len(zones))
		}
	}
	peerCount := 0
	for _, set := range peers {
		peerCount = max(peerCount, len(set)-1)
	}
	replicas, leaders, mean := slices.Sorted(maps.Values(replicaCounts)), slices.Sorted(maps.Values(leaderCounts)), float64(3**rangeCount)/float64(*nodeCount)
	s.t.Logf("%d to %d replicas, %d to %d leaders, at most %d peers; %.0f moves and %.0f transfers by the coordinator", replicas[0], slices.Max(replicas), leaders[0], slices.Max(leaders), peerCount,
		s.SumMetric("tierkv_placement_operations_total", "move"), s.SumMetric("tierkv_placement_operations_total", "transfer"))
	if len(replicas) != *nodeCount || float64(replicas[0]) < 0.75*mean || float64(slices.Max(replicas)) > 1.25*mean || peerCount > maxRaftPeerCount {
		s.t.Fatalf("expected replicas on all nodes, within 25%% of %.0f, and at most %d peers", mean, maxRaftPeerCount)
	}
}

// measureOutage cuts the power of the selected nodes, and starts them again.
func (s *scaleTest) measureOutage(name string, isSelected func(*nodetest.Member) bool) {
	selected := slices.DeleteFunc(slices.Clone(s.Nodes), func(member *nodetest.Member) bool { return !isSelected(member) })
	for _, member := range selected {
		s.KillNode(member)
	}
	if len(selected) < len(s.Nodes) {
		s.measurePhase("loss of "+name+", until all directories are current", s.waitUntilRoutesCurrent)
		s.RequireContents()
		s.measurePhase("10 s more without "+name, func() { s.Sleep(10 * time.Second) })
	}
	s.measurePhase("restart of "+name+", until balanced", func() {
		startTime := s.Now()
		for _, member := range selected {
			s.StartNode(member)
		}
		s.RequireNoError(admin.WaitUntilReady(s.Router, len(s.Nodes), s.GetDeadline()))
		s.t.Logf("every range has a leader and all replicas after %s", s.Now().Sub(startTime))
		s.waitUntilBalanced()
		s.waitUntilRoutesCurrent()
	})
	s.RequireContents()
}

// measureEveningAndNight splits the ranges of busyKeys in four and moves the new ones to other copysets, as load would, and lets them merge again.
func (s *scaleTest) measureEveningAndNight(busyKeys []string) {
	var parts []string
	for _, key := range busyKeys {
		parts = append(parts, key+"b", key+"c", key+"d")
	}
	s.PutValue("value", parts...)
	ranges := s.ListRanges()
	s.measurePhase(fmt.Sprintf("%d evening splits and moves, until balanced", len(parts)), func() {
		s.RequireNoError(sched.RunParallel(s.Process, len(busyKeys), len(busyKeys), func(index int) error {
			// Going from the right gives each part its final bounds before it moves.
			for _, part := range slices.Backward(parts[3*index : 3*index+3]) {
				key := keyspace.Key(part)
				if _, err := router.CallRange(s.Router, nodeapi.SplitRange, key, nodeapi.SplitRequest{}, s.GetDeadline()); err != nil {
					return err
				}
				route, err := router.CallRange(s.Router, nodeapi.DescribeRange, key, kv.Empty{}, s.GetDeadline())
				if err == nil {
					request := nodeapi.ChangeReplicasRequest{RangeID: route.Descriptor.ID, Nodes: ranges[s.Random().IntN(len(ranges))].Descriptor.ListNodes()}
					_, err = router.CallRange(s.Router, nodeapi.ChangeReplicas, key, request, s.GetDeadline())
				}
				if err != nil {
					return err
				}
			}
			return nil
		}))
		s.waitUntilRangeCount(*rangeCount + len(parts))
	})
	s.measurePhase("their merges, until balanced", func() {
		s.SetSetting("merge_delay", "1s")
		s.SetSetting("auto_merge", "true")
		s.waitUntilRangeCount(*rangeCount)
	})
	s.requireEvenPlacement()
	s.RequireContents()
}

// measureStatusPage makes the calls of one refresh of a status page that is already open.
func (s *scaleTest) measureStatusPage() {
	s.measurePhase("refresh of the status page", func() {
		status, err := admin.GetStatus(s.Router, s.GetDeadline())
		s.RequireNoError(err)
		request := telemetry.ActivityRequest{AfterInterval: telemetry.FindInterval(s.Now()) - 2, AfterChange: kv.NewDeduplicationTime(s.Now())}
		s.RequireNoError(sched.RunParallel(s.Process, len(status.Nodes), len(status.Nodes), func(index int) error {
			_, err := router.CallNode(s.Router, telemetry.GetActivity, status.Nodes[index].ID, request, s.GetDeadline())
			return err
		}))
	})
}

// measureClientStart measures a new client that loads the directory and then reads a key.
func (s *scaleTest) measureClientStart(key string) {
	s.measurePhase("start of a client", func() {
		client, startTime := s.NewRouter(), time.Now()
		defer client.Close()
		s.RequireNoError(client.LoadRoutes(keyspace.UserSpan, s.GetDeadline()))
		response := client.Execute(kv.Request{Kind: kv.KindGet, Key: []byte(key)}, s.GetDeadline())
		s.RequireNoError(response.GetError())
		elapsed, routes := time.Since(startTime), client.GetDirectory().List(keyspace.UserSpan)
		s.t.Logf("%d routes, %.2f MB encoded, loaded with %s of CPU on both sides", len(routes), float64(len(codec.Marshal(routes)))/1e6, elapsed)
	})
}

// TestClusterLifeCycle takes a cluster in three zones through its start, a day and its largest outages. With -v it prints what each costs.
func TestClusterLifeCycle(t *testing.T) {
	nodetest.Run(t, nodetest.Options{NodeCount: *nodeCount, ZoneCount: 3, LogLevel: slog.LevelError}, func(c *nodetest.Cluster) {
		s := &scaleTest{c, t}
		t.Logf("%d nodes joined in %s", *nodeCount, c.GetSimulation().GetElapsedTime())
		var keys []string
		var boundaries []keyspace.Key
		for index := range *rangeCount {
			keys = append(keys, fmt.Sprintf("m/%04d/%08d/", index*1000 / *rangeCount, index))
			boundaries = append(boundaries, keyspace.Key(keys[index]))
		}
		s.measurePhase("split", func() { c.SplitAt(boundaries[1:]...) })
		s.measurePhase("balance", s.waitUntilBalanced)
		s.requireEvenPlacement()
		if moveCount := c.SumMetric("tierkv_placement_operations_total", "move", "count"); moveCount > float64(*rangeCount)/10 {
			t.Fatalf("the coordinator made %.0f moves, expected the split to place at least 90%% of the ranges", moveCount)
		}
		c.PutValue("value", keys...)
		s.waitUntilRoutesCurrent()
		s.measurePhase("idle", func() { c.Sleep(10 * time.Second) })
		s.measureStatusPage()
		s.measurePhase("collection cycle", func() {
			_, err := gc.RunCollection(c.Router, 0, c.GetDeadline())
			c.RequireNoError(err)
		})
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		t.Logf("%d MB of heap a node, simulated disks included", memory.HeapAlloc/uint64(*nodeCount)/1e6)
		s.measureClientStart(keys[len(keys)/2])
		s.measureEveningAndNight(keys[:len(keys)/50])
		leader := c.FindSystemLeader()
		s.measureOutage("the system leader", func(member *nodetest.Member) bool { return member == leader })
		zone := c.FindSystemLeader().Zone
		s.measureOutage("a zone", func(member *nodetest.Member) bool { return member.Zone == zone })
		s.measureOutage("all nodes", func(*nodetest.Member) bool { return true })
		s.requireEvenPlacement()
	})
}
