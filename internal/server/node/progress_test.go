package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/multiraft"
	"github.com/curlew-grid/tierkv/internal/server/node"
)

// drawRandomValue returns byteCount bytes that compress only by half.
func drawRandomValue(c *nodetest.Cluster, byteCount int) string {
	var value strings.Builder
	for value.Len() < byteCount {
		fmt.Fprintf(&value, "%016x", c.Random().Uint64())
	}
	return value.String()
}

func putRandomValues(c *nodetest.Cluster, prefix string, byteCount int) {
	const valueSize = 16 << 10
	for index := range byteCount / valueSize {
		c.PutValue(drawRandomValue(c, valueSize), fmt.Sprint(prefix, index))
	}
}

func TestPutOvertakesConditionalWriteThatWaitsForBucket(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.PutValue("cold", "key")
		c.EvictAll()
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		conditional := kv.Response{Status: kv.StatusUnknown}
		c.Go(func() {
			conditional = c.Router.Execute(kv.Request{Kind: kv.KindDelete, Key: []byte("key"), Condition: kv.ConditionEquals, Expected: []byte("cold")}, c.GetDeadline())
		})
		c.Sleep(100 * time.Millisecond)
		c.RequireNoError(new(c.Router.Execute(kv.Request{Kind: kv.KindPut, Key: []byte("key"), Value: []byte("hot")}, c.Now().Add(time.Second))).GetError())
		c.Sleep(time.Second)
		if value := c.GetKey("key").Value; conditional.Status != kv.StatusConditionFailed || string(value) != "hot" {
			t.Errorf("the conditional delete ended with %q and the key has %q, expected a failed condition and the put's value", conditional.Status, value)
		}
	})
}

func TestLogOutlivesSlowSnapshot(t *testing.T) {
	options := nodetest.Options{
		Tuning:   node.Tuning{Raft: multiraft.Tuning{LogBudget: 1, SnapshotChunkSize: 16 << 10}},
		Settings: []string{"snapshot_rate=64KiB", "auto_balance=false"},
	}
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		follower := c.Nodes[2]
		c.KillNode(follower)
		putRandomValues(c, "bulk", 512<<10)
		c.Sleep(2 * time.Second)
		c.StartNode(follower)
		for range 300 {
			c.PutValue("value", "busy")
			c.Sleep(100 * time.Millisecond)
		}
		status, _ := follower.GetHost().GetReplica(keyspace.FirstUserRangeID)
		if count := c.SumMetric("tierkv_snapshots_installed_total"); status.AppliedIndex < 340 || count > 4 {
			t.Errorf("the follower applied index %d after %v snapshots in the cluster, expected it to follow the log", status.AppliedIndex, count)
		}
	})
}

func TestEvictionPassesTableFromFutureClock(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	const diskLimit = 8 * mebibyte
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		for _, member := range c.Nodes {
			c.SetClockOffset(member, time.Hour)
		}
		c.PutValue("value", "future")
		c.SplitAt("z") // makes every replica flush
		c.Sleep(time.Second)
		for _, member := range c.Nodes {
			c.KillNode(member)
			member.DiskLimit = diskLimit
			c.StartNode(member)
		}
		for round := range 24 {
			putRandomValues(c, fmt.Sprint(round, "/"), mebibyte)
			c.TierAll()
			c.Sleep(time.Second)
		}
		c.RequireContents()
	})
}

func TestRestartRemembersThatJointConfigurationEnded(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Settings: []string{"auto_balance=false", "gc_paused=true"}}, func(c *nodetest.Cluster) {
		// The first node alone was the old majority of the bootstrap's joint configuration, and no entry has followed that change.
		c.Sleep(200 * time.Millisecond)
		for _, member := range c.Nodes {
			c.KillNode(member)
		}
		c.StartNode(c.Nodes[1])
		c.StartNode(c.Nodes[2])
		c.PutValue("value", "key")
	})
}
