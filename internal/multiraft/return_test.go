package multiraft_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/multiraft"
	"github.com/curlew-grid/tierkv/internal/node"
	"github.com/curlew-grid/tierkv/internal/nodetest"
)

func TestReturningNodeCatchesUpFromAPackedLog(t *testing.T) {
	const putCount, valueSize, snapshotMetric = 600, 1000, "tierkv_snapshots_installed_total"
	tuning := node.Tuning{Raft: multiraft.Tuning{LogBudget: putCount * valueSize / 4, MaintenanceInterval: 100 * time.Millisecond}}
	runCluster(t, nodetest.Options{Tuning: tuning}, func(c testCluster) {
		follower := c.findFollower()
		c.KillNode(follower)
		c.Sleep(time.Second)
		snapshotCount := c.SumMetric(snapshotMetric)
		for index := range putCount {
			c.PutValue(fmt.Sprint(index, strings.Repeat("v", valueSize)), fmt.Sprint("key", index))
		}
		c.Sleep(time.Second)
		c.StartNode(follower)
		c.WaitUntil("the follower has caught up", func() bool { return follower.IsReady() })
		if addedCount := c.SumMetric(snapshotMetric) - snapshotCount; addedCount != 0 {
			t.Errorf("the follower installed %v snapshots, expected none", addedCount)
		}
	})
}

// A worker processes its events in another order once it has more replicas than fit in the cache.
func TestFailoverWithMoreReplicasThanTheCacheHolds(t *testing.T) {
	const rangeCount = 600
	runCluster(t, nodetest.Options{}, func(c testCluster) {
		var keys []string
		var boundaries []keyspace.Key
		for index := range rangeCount {
			keys = append(keys, fmt.Sprintf("k%03d", index))
			boundaries = append(boundaries, keyspace.Key(keys[index]))
		}
		c.SplitAt(boundaries...)
		c.PutValue("before", keys...)
		leader := c.findMember(c.describeRange(leftKey).Leader)
		c.KillNode(leader)
		c.PutValue("after", keys...)
		c.StartNode(leader)
	})
}
