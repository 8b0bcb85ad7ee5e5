package multiraft_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
)

const slowRoundTrip = 8 * time.Millisecond

func (c testCluster) delayAllLinks() {
	for index, member := range c.Nodes {
		c.SetLinkFaults(nodetest.LinkFaults{Delay: slowRoundTrip / 2}, member, c.Nodes[:index]...)
	}
}

func TestSyncRateFollowsRoundTrip(t *testing.T) {
	const putCount, putInterval, syncMetric = 500, 2 * time.Millisecond, "tierkv_wal_syncs_total"
	const burstCount = 4
	runCluster(t, nodetest.Options{}, func(c testCluster) {
		c.delayAllLinks()
		c.Sleep(time.Second)
		startTime, startCount, completedCount := c.Now(), c.SumMetric(syncMetric), 0
		for index := range putCount {
			c.Go(func() {
				c.PutValue("value", fmt.Sprint("key", index))
				completedCount++
			})
			c.Sleep(putInterval)
		}
		c.WaitUntil("all puts are acknowledged", func() bool { return completedCount == putCount })
		maxSyncCount := len(c.Nodes) * int(c.Now().Sub(startTime)/slowRoundTrip+burstCount)
		if syncCount := int(c.SumMetric(syncMetric) - startCount); syncCount == 0 || syncCount > maxSyncCount {
			t.Errorf("%d puts took %d syncs, expected 1 to %d", putCount, syncCount, maxSyncCount)
		}
		c.KillNode(c.findMember(c.describeRange(leftKey).Leader))
		c.PutValue("after failover", leftKey)
		for _, member := range c.Nodes {
			if member.Node == nil {
				c.StartNode(member)
			}
		}
	})
}

func TestLoneCallerWaitsForNoSyncInterval(t *testing.T) {
	runCluster(t, nodetest.Options{}, func(c testCluster) {
		measureMaxLatency := func() (latency time.Duration) {
			for range 200 {
				startTime := c.Now()
				c.PutValue("value", leftKey)
				latency = max(latency, c.Now().Sub(startTime))
			}
			return latency
		}
		c.PutValue("value", leftKey)
		expected := measureMaxLatency() + slowRoundTrip
		c.delayAllLinks()
		c.Sleep(time.Second)
		if latency := measureMaxLatency(); latency > expected {
			t.Errorf("the slowest put took %v, expected at most %v", latency, expected)
		}
	})
}
