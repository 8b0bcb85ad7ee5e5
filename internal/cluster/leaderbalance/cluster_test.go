package leaderbalance_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
)

const (
	rangeCount = 30
	usualCost  = 500 * time.Microsecond
)

// fixture is a cluster under load. Simulated tasks take no time, so every 90 ms it pauses each node for that
// node's cost times its leader count, plus its replica cost times its replica count.
type fixture struct {
	*nodetest.Cluster
	costs, replicaCosts [4]time.Duration
}

func runFixture(t *testing.T, options nodetest.Options, test func(f *fixture)) {
	t.Parallel()
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		f := &fixture{Cluster: c, costs: [4]time.Duration{usualCost, usualCost, usualCost, usualCost}}
		for index := 1; index < rangeCount; index++ {
			c.SplitAt(keyspace.Key(fmt.Sprintf("k%02d", index)))
		}
		c.RequireNoError(admin.WaitUntilBalanced(c.Router, c.GetDeadline()))
		for index := range rangeCount {
			key := fmt.Sprintf("k%02d", index)
			c.PutValue(key, key)
			c.GoAfter(time.Duration(index)*usualCost, func() {
				for ; ; c.Sleep(usualCost + time.Duration(c.Random().Int64N(int64(rangeCount*usualCost)))) {
					if response := c.GetKey(key); response.Status != kv.StatusOK || string(response.Value) != key {
						t.Errorf("get of key %q returned %+v", key, response)
						return
					}
				}
			})
		}
		for index, member := range c.Nodes {
			c.Go(func() {
				for {
					pause := f.costs[index] * time.Duration(f.countLeaders(index))
					pause += f.replicaCosts[index] * time.Duration(f.countReplicas(index))
					c.PauseNode(member)
					c.Sleep(pause)
					c.ResumeNode(member)
					c.Sleep(90*time.Millisecond - pause)
				}
			})
		}
		c.Sleep(4 * time.Second)
		test(f)
	})
}

func (f *fixture) countLeaders(nodeIndex int) int {
	return f.Nodes[nodeIndex].GetHost().GetNodeLoad().LeaderCount
}

func (f *fixture) countReplicas(nodeIndex int) int {
	return f.Nodes[nodeIndex].GetHost().GetNodeLoad().ReplicaCount
}

func (f *fixture) countTransfers(duration time.Duration) float64 {
	sumTransfers := func() float64 {
		return f.SumMetric("tierkv_leaders_balanced_total") + f.SumMetric("tierkv_placement_operations_total", "transfer")
	}
	initialCount := sumTransfers()
	f.Sleep(duration)
	return sumTransfers() - initialCount
}

func TestBusyNodeShedsLeadersWithoutOscillation(t *testing.T) {
	runFixture(t, nodetest.Options{}, func(f *fixture) {
		initialCount := f.countLeaders(1)
		f.costs[1] = 3 * usualCost
		if f.Sleep(2 * time.Second); f.countLeaders(1) >= initialCount {
			t.Fatalf("after 2 s, the busy node still leads %d ranges", f.countLeaders(1))
		}
		f.Sleep(4 * time.Second)
		// Five leaders would be an exact balance. Placement may correct an overshoot, but must cause no new shedding.
		shedCount := -f.SumMetric("tierkv_leaders_balanced_total")
		transferCount := f.countTransfers(12 * time.Second)
		if shedCount += f.SumMetric("tierkv_leaders_balanced_total"); shedCount > 1 || transferCount > 3 {
			t.Fatalf("the node started %.0f of %.0f further transfers, expected at most 1 of 3", shedCount, transferCount)
		}
		if count := f.countLeaders(1); count < 4 || count > 7 {
			t.Fatalf("the busy node leads %d ranges, expected 4 to 7", count)
		}
		f.costs[1] = usualCost
		f.WaitUntil("the node has its leaders back", func() bool { return f.countLeaders(1) >= initialCount-1 })
	})
}

func TestCommonOrBriefOverloadMovesNoLeader(t *testing.T) {
	runFixture(t, nodetest.Options{}, func(f *fixture) {
		f.costs[1] = 3 * usualCost
		count := f.countTransfers(600 * time.Millisecond)
		f.costs[1] = usualCost
		count += f.countTransfers(2 * time.Second)
		f.costs = [4]time.Duration{3 * usualCost, 3 * usualCost, 3 * usualCost}
		if count += f.countTransfers(4 * time.Second); count != 0 {
			t.Fatalf("%.0f transfers, expected none", count)
		}
	})
}

func TestSlowFollowerShedsReplicas(t *testing.T) {
	runFixture(t, nodetest.Options{NodeCount: 4, Settings: []string{"split_delay=1s", "split_load=400"}}, func(f *fixture) {
		// A node with fewer replicas than the mean can already be within its lowered capacity.
		slowIndex := slices.MaxFunc([]int{0, 1, 2, 3}, func(a, b int) int { return f.countReplicas(a) - f.countReplicas(b) })
		initialCount := f.countReplicas(slowIndex)
		f.replicaCosts[slowIndex] = usualCost
		// Feedback takes a varying time to reach that share. Placement then waits six times split_delay before it plans a move.
		startTime := f.Now()
		f.WaitUntil("the node can shed no more leaders", func() bool { return f.Nodes[slowIndex].GetHost().GetNodeLoad().ShedShare == 1 })
		if duration := f.Now().Sub(startTime); duration > 45*time.Second {
			t.Fatalf("the node has shed its leaders after %s, expected at most 45s", duration)
		}
		if count := f.countReplicas(slowIndex); count != initialCount {
			t.Fatalf("the node has %d replicas before it has shed its leaders, expected %d", count, initialCount)
		}
		f.Sleep(12 * time.Second)
		moveCount := f.SumMetric("tierkv_placement_operations_total", "move", "load")
		if count := f.countReplicas(slowIndex); moveCount == 0 || count >= initialCount {
			t.Fatalf("%.0f moves left the slow node %d replicas, expected under %d", moveCount, count, initialCount)
		}
	})
}
