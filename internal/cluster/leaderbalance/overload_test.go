package leaderbalance_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// startOverload lets each node run for at most maxRunTime between pauses, since simulated tasks take no time.
func startOverload(c *nodetest.Cluster, pause, maxRunTime time.Duration) (stop func()) {
	isRunning := true
	for index, member := range c.Nodes {
		c.GoAfter(pause*time.Duration(index)/3, func() {
			for ; isRunning; c.Sleep(time.Duration(c.Random().Int64N(int64(maxRunTime)))) {
				c.PauseNode(member)
				c.Sleep(pause)
				c.ResumeNode(member)
			}
		})
	}
	return func() { isRunning = false }
}

func TestOverloadedNodesAreGivenNoLeaderships(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Settings: []string{"auto_balance=false"}}, func(c *nodetest.Cluster) {
		for index := range 12 {
			key, leader := fmt.Sprintf("k%02d", index), c.Nodes[min(index, 2)]
			c.SplitAt(keyspace.Key(key))
			c.Sleep(time.Second)
			request := nodeapi.TransferRequest{NodeID: leader.GetNodeID()}
			_, err := router.CallRange(c.Router, nodeapi.TransferLeadership, keyspace.Key(key), request, c.GetDeadline())
			c.RequireNoError(err)
		}
		stopOverload := startOverload(c, 150*time.Millisecond, 10*time.Millisecond)
		isOverloaded := true
		for _, key := range []string{"k00", "k01", "k02"} {
			c.Go(func() {
				for ; isOverloaded; c.Sleep(20 * time.Millisecond) {
					c.Go(func() { c.GetKey(key) })
				}
			})
		}
		countTransfers := func() float64 { return c.SumMetric("tierkv_placement_operations_total", "transfer", "count", "ok") }
		c.Sleep(5 * time.Second)
		c.SetSetting("auto_balance", "true")
		c.Sleep(10 * time.Second)
		if count := countTransfers(); count > 0 {
			t.Errorf("%.0f leaderships were transferred to overloaded nodes", count)
		}
		if count := c.SumMetric("tierkv_placement_operations_total", "transfer", "count", "error"); count > 0 {
			t.Errorf("placement requested %.0f transfers to overloaded nodes", count)
		}
		stopOverload()
		isOverloaded = false
		c.WaitUntil("leaderships are balanced", func() bool { return countTransfers() > 0 })
	})
}
