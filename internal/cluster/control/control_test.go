package control_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

func listKeys[Key ~string](count int) (keys []Key) {
	for index := range count {
		keys = append(keys, Key(fmt.Sprintf("k%05d", index)))
	}
	return keys
}

// readAtRate reads 200 keys a second for duration, and returns the longest latency in simulated time.
func readAtRate(c *nodetest.Cluster, duration time.Duration, getKey func(index int) string) (maxLatency time.Duration) {
	const interval = 5 * time.Millisecond
	for index := range int(duration / interval) {
		startTime := c.Now()
		c.Router.Submit(&router.Operation{
			Request:   kv.Request{Kind: kv.KindGet, Key: []byte(getKey(index))},
			Completer: router.CompleterFunc(func(*router.Operation) { maxLatency = max(maxLatency, c.Now().Sub(startTime)) }),
		})
		c.Sleep(interval)
	}
	return maxLatency
}

func TestLeadersBalanceAndEveryNodeLearnsEveryRoute(t *testing.T) {
	nodetest.Run(t, nodetest.Options{NodeCount: 7}, func(c *nodetest.Cluster) {
		c.SplitAt(listKeys[keyspace.Key](69)...)
		c.KillNode(c.FindSystemLeader())
		for _, member := range c.Nodes {
			if member.Node == nil {
				c.Sleep(time.Second)
				c.StartNode(member)
			}
		}
		c.RequireNoError(admin.WaitUntilBalanced(c.Router, c.GetDeadline()))
		c.Sleep(3 * time.Second)
		for _, node := range c.GetStatus().Nodes {
			if load := node.Load; load.LeaderCount < 8 || load.LeaderCount > 12 || load.ReplicaCount < 26 || load.ReplicaCount > 35 {
				t.Errorf("node %d has %d leaders and %d replicas, expected about 10 and 30", node.ID, load.LeaderCount, load.ReplicaCount)
			}
		}
		ranges := c.ListRanges()
		for _, member := range c.Nodes {
			if !slices.EqualFunc(member.GetRouter().GetDirectory().List(keyspace.UserSpan), ranges, func(route kv.Route, info admin.RangeInfo) bool {
				return route.Leader == info.Leader && slices.Equal(route.Descriptor.Replicas, info.Descriptor.Replicas)
			}) {
				t.Errorf("the directory of %s is not current", member.Address)
			}
		}
	})
}

func TestDeadSystemLeaderIsRepairedOnlyAfterDelay(t *testing.T) {
	nodetest.Run(t, nodetest.Options{NodeCount: 4, Settings: []string{"repair_delay=30s"}}, func(c *nodetest.Cluster) {
		c.SplitAt(listKeys[keyspace.Key](7)...)
		c.PutValue("value", listKeys[string](8)...)
		c.RequireNoError(admin.WaitUntilBalanced(c.Router, c.GetDeadline()))
		c.KillNode(c.FindSystemLeader())
		snapshotCount := c.SumMetric("tierkv_snapshots_installed_total")
		if c.Sleep(29 * time.Second); c.SumMetric("tierkv_snapshots_installed_total") != snapshotCount {
			t.Fatal("replicas were copied before repair_delay")
		}
		c.WaitUntil("all ranges are replicated", func() bool { return c.GetStatus().UnderReplicatedCount == 0 })
		c.RequireIntact()
	})
}

func TestWipedNodeIsRefilledWithoutDelay(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Settings: []string{"repair_delay=1h"}}, func(c *nodetest.Cluster) {
		c.SplitAt(listKeys[keyspace.Key](100)...)
		c.PutValue("value", listKeys[string](100)...)
		wiped := c.FindSystemLeader()
		c.KillNode(wiped)
		wiped.Disk = vfs.NewMemory(c.Process)
		c.StartNode(wiped)
		c.WaitUntil("the old node is removed", func() bool {
			status := c.GetStatus()
			return len(status.Nodes) == 3 && status.Nodes[2].ID == 4 && status.GetHealth() == admin.HealthOK
		})
		c.RequireIntact()
	})
}

func TestNodeReturnsAtNewAddress(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		moved := c.FindSystemLeader()
		c.KillNode(moved)
		moved.Address = "elsewhere:7401"
		c.StartNode(moved)
		c.WaitUntil("the new address is recorded", func() bool {
			status := c.GetStatus()
			return len(status.Nodes) == 3 && status.Nodes[0].Address == moved.Address && status.GetHealth() == admin.HealthOK
		})
	})
}

func TestIdleClientFindsReplacementsOfAllKnownNodes(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.PutValue("value", "key")
		original := slices.Clone(c.Nodes)
		for range original {
			c.AddNode()
		}
		operator := c.Nodes[3].GetRouter()
		c.RequireNoError(admin.WaitUntilReady(operator, 6, c.GetDeadline()))
		c.RequireNoError(admin.DecommissionNodes(operator, []keyspace.NodeID{1, 2, 3}, nil, c.GetDeadline()))
		c.Sleep(router.AddressRefreshInterval)
		for _, member := range original {
			c.KillNode(member)
		}
		c.RequireContents()
	})
}

func TestMovingLeaderDoesNotStallItsRange(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		keys := listKeys[string](30)
		c.SplitAt(listKeys[keyspace.Key](len(keys))...)
		for range 6 {
			c.AddNode()
		}
		maxLatency := readAtRate(c, 10*time.Second, func(index int) string { return keys[index%len(keys)] })
		if moveCount := c.SumMetric("tierkv_placement_operations_total", "move", "ok"); moveCount < 15 || maxLatency > 50*time.Millisecond {
			t.Fatalf("%.0f moves delayed a read by %s of simulated time, expected at least 15 and at most 50ms", moveCount, maxLatency)
		}
	})
}

func TestReplicaCountChangesOnLiveCluster(t *testing.T) {
	nodetest.Run(t, nodetest.Options{NodeCount: 5}, func(c *nodetest.Cluster) {
		c.SplitAt(listKeys[keyspace.Key](10)...)
		for _, replicaCount := range []int{5, 3} {
			c.SetSetting("replicas", fmt.Sprint(replicaCount))
			c.PutValue(fmt.Sprint(replicaCount), listKeys[string](10)...)
			c.WaitUntil("every range has the new replica count", func() bool {
				return !slices.ContainsFunc(c.ListRanges(), func(info admin.RangeInfo) bool { return len(info.Descriptor.Replicas) != replicaCount })
			})
			c.RequireNoError(admin.WaitUntilBalanced(c.Router, c.GetDeadline()))
			c.RequireIntact()
		}
	})
}

func TestLargeRangeSplitsAndDoesNotMergeAgain(t *testing.T) {
	for name, thresholds := range map[string][]string{"hot": {"split_size=256KiB"}, "cold": {"split_cold_size=256KiB"}} {
		t.Run(name, func(t *testing.T) {
			options := nodetest.Options{Settings: append(thresholds, "merge_delay=1s")}
			options.Tuning.Raft.MaxMemtableSize, options.Tuning.Tiering.ObjectSize = 64<<10, 32<<10
			nodetest.Run(t, options, func(c *nodetest.Cluster) {
				c.PutKeys(listKeys[string](1500), func(string) (value string) {
					for range 64 {
						value += fmt.Sprintf("%016x", c.Random().Uint64())
					}
					return value
				})
				if name == "cold" {
					c.EvictAll()
				}
				c.SetSetting("auto_split", "true")
				c.SetSetting("auto_merge", "true")
				c.Sleep(20 * time.Second)
				ranges := c.ListRanges()
				isLarge := func(info admin.RangeInfo) bool { return info.Stats.HotBytes+info.Stats.ColdBytes > 256<<10 }
				if mergeCount := c.SumMetric("tierkv_merges_total"); len(ranges) > 12 || slices.ContainsFunc(ranges, isLarge) || mergeCount > 0 {
					t.Fatalf("after %.0f merges the ranges are %+v, expected no merge and at most 12 ranges of at most 256 KiB", mergeCount, ranges)
				}
				c.RequireIntact()
			})
		})
	}
}

func TestIndivisibleLoadIsNamedAndNotSplit(t *testing.T) {
	for prefix, getKey := range map[string]func(int) string{
		"popular": func(int) string { return "popular" },
		"time":    func(index int) string { return fmt.Sprintf("time%08d", index) },
	} {
		nodetest.Run(t, nodetest.Options{Settings: []string{"auto_split=true", "split_load=50", "split_delay=2s"}}, func(c *nodetest.Cluster) {
			readAtRate(c, 30*time.Second, getKey)
			status := c.GetStatus()
			if status.RangeCount != 1 || len(status.HotSpots) != 1 {
				t.Fatalf("%s keys: %d ranges and %d hot spots, expected one of each", prefix, status.RangeCount, len(status.HotSpots))
			}
			if hotSpot := status.HotSpots[0].Stats.HotSpot; !strings.HasPrefix(string(hotSpot.Key), prefix) || hotSpot.IsMoving != (prefix == "time") {
				t.Fatalf("%s keys: hot spot = %+v", prefix, hotSpot)
			}
		})
	}
}

func TestSplitsFollowLoadWithoutFlapping(t *testing.T) {
	settings := []string{"auto_split=true", "auto_merge=true", "split_load=60", "split_delay=2s", "merge_delay=2s"}
	nodetest.Run(t, nodetest.Options{NodeCount: 5, Settings: settings}, func(c *nodetest.Cluster) {
		c.SplitAt("a", "z")
		keys := listKeys[string](1000)
		drawKey := func(int) string { return keys[c.Random().IntN(len(keys))] }
		for day := range 3 {
			initialMergeCount := c.SumMetric("tierkv_merges_total")
			readAtRate(c, 30*time.Second, drawKey)
			if count, mergeCount := len(c.ListRanges()), c.SumMetric("tierkv_merges_total")-initialMergeCount; count < 6 || count > 10 || mergeCount > 0 {
				t.Fatalf("day %d: %d ranges and %.0f merges under steady load, expected 6 to 10 and none", day, count, mergeCount)
			}
			c.WaitUntil("only the manual boundaries remain", func() bool { return len(c.ListRanges()) == 3 })
		}
	})
}

func TestKnownAddressesAreSentAgainOnlyAfterAChange(t *testing.T) {
	nodetest.Run(t, nodetest.Options{NodeCount: 4}, func(c *nodetest.Cluster) {
		getRoutes := func(knownAddresses uint64) kv.GetRoutesResponse {
			response, err := router.CallAddress(c.Router, kv.GetRoutes, c.Nodes[0].Address, kv.GetRoutesRequest{KnownAddresses: knownAddresses}, c.GetDeadline())
			c.RequireNoError(err)
			return response
		}
		c.WaitUntil("the node knows all addresses", func() bool { return len(getRoutes(0).Addresses) == 4 })
		digest := getRoutes(0).AddressDigest
		if addresses := getRoutes(digest).Addresses; addresses != nil {
			t.Fatalf("a caller with the current digest received %v", addresses)
		}
		moved, id := c.Nodes[3], c.Nodes[3].GetNodeID()
		c.KillNode(moved)
		moved.Address = "moved:7401"
		c.StartNode(moved)
		c.WaitUntil("the new address is sent", func() bool { return getRoutes(digest).Addresses[id] == moved.Address })
	})
}
