package multiraft_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/node"
	"github.com/curlew-grid/tierkv/internal/nodetest"
)

func TestBatchIntervalBoundsSyncRate(t *testing.T) {
	const putCount, putInterval, syncMetric = 500, 2 * time.Millisecond, "tierkv_wal_syncs_total"
	runCluster(t, nodetest.Options{BatchInterval: node.MaxBatchInterval}, func(c testCluster) {
		startTime, startCount, completedCount := c.Now(), c.SumMetric(syncMetric), 0
		for index := range putCount {
			c.Go(func() {
				c.PutValue("value", fmt.Sprint("key", index))
				completedCount++
			})
			c.Sleep(putInterval)
		}
		c.WaitUntil("all puts are acknowledged", func() bool { return completedCount == putCount })
		maxSyncCount := len(c.Nodes) * int(c.Now().Sub(startTime)/node.MaxBatchInterval+1)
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
