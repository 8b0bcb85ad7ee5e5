package multiraft_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/replication/multiraft"
	"github.com/curlew-grid/tierkv/internal/server/node"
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
	testcheck.SkipUnlessLong(t)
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

func TestBacklogOfAllWorkersIsSentAtSnapshotRate(t *testing.T) { checkBacklogRate(t, 1) }

// A node has two workers, and the even range IDs belong to the first.
func TestBacklogOfOneWorkerIsSentAtSnapshotRate(t *testing.T) { checkBacklogRate(t, 2) }

func checkBacklogRate(t *testing.T, idDivisor keyspace.RangeID) {
	const rangeCount, bytesPerSecond = 24, 128 << 10
	options := nodetest.Options{Settings: []string{"snapshot_rate=128KiB", "auto_balance=false"}}
	runCluster(t, options, func(c testCluster) {
		var keys []string
		for index := range rangeCount {
			key := keyspace.Key(fmt.Sprintf("k%03d", index))
			if c.SplitAt(key); c.describeRange(key).Descriptor.ID%idDivisor == 0 {
				keys = append(keys, string(key))
			}
		}
		follower := c.findFollower()
		c.KillNode(follower)
		c.Sleep(time.Second)
		c.PutValue(strings.Repeat("v", bytesPerSecond), keys...)
		c.Sleep(time.Minute)
		startTime := c.Now()
		c.StartNode(follower)
		c.WaitUntil("the follower has caught up", func() bool { return follower.IsReady() })
		expected := time.Duration(len(keys)) * time.Second
		if duration := c.Now().Sub(startTime); (duration - expected).Abs() > expected/4 {
			t.Errorf("%d ranges caught up in %s of simulated time, expected %s", len(keys), duration, expected)
		}
	})
}
