package multiraft_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/replication/multiraft"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/server/node"
)

const (
	bulkKeyCount, bulkValueSize = 64, 32 << 10
	bulkBytes                   = bulkKeyCount * bulkValueSize
	sentBytesMetric             = "tierkv_snapshot_sent_bytes_total"
	incrementsMetric            = "tierkv_snapshots_incremental_total"
)

// fastFlush turns a write into a table within a second.
var fastFlush = node.Tuning{Raft: multiraft.Tuning{IdleFlushAge: 100 * time.Millisecond, MaintenanceInterval: 100 * time.Millisecond}}

// putBulk gives the first keyCount keys incompressible values that name version.
func (c testCluster) putBulk(version string, keyCount int) {
	keys := make([]string, keyCount)
	for index := range keys {
		keys[index] = fmt.Sprintf("k%03d", index)
	}
	c.PutKeys(keys, func(key string) string { return version + key + newRandomValue(bulkValueSize) })
	c.Sleep(time.Second)
}

// requireContentsOn reads all keys from member's own tables, also after a power loss.
func (c testCluster) requireContentsOn(member *nodetest.Member) {
	for range 2 {
		c.WaitUntil("the member leads", func() bool { return member.IsReady() && c.requestTransfer(leftKey, member) == nil })
		c.RequireContents()
		c.CutPower(member)
		c.StartNode(member)
	}
}

func TestReturningNodeCopiesOnlyNewerTables(t *testing.T) {
	runCluster(t, nodetest.Options{Tuning: fastFlush}, func(c testCluster) {
		c.Sleep(quietPeriod)
		c.putBulk("old", bulkKeyCount)
		c.DeleteRange(keyspace.Span{Start: "k060", End: "k062"})
		follower := c.findFollower()
		c.KillNode(follower)
		c.Sleep(time.Second)
		c.DeleteKeys("k050", "b", "c")
		c.putBulk("new", bulkKeyCount/4)
		c.TierAll()
		c.PutValue("in a memtable", "k001", "k061")
		sentBytes := c.SumMetric(sentBytesMetric)
		c.StartNode(follower)
		c.WaitUntil("the follower has caught up", func() bool { return follower.IsReady() })
		if addedBytes, count := c.SumMetric(sentBytesMetric)-sentBytes, c.SumMetric(incrementsMetric); count != 1 || addedBytes > bulkBytes/3 {
			t.Errorf("%v incremental snapshots sent %v bytes, expected one with about %d", count, addedBytes, bulkBytes/4)
		}
		c.requireContentsOn(follower)
	})
}

func TestSnapshotIsNotIncrementalAcrossARemoval(t *testing.T) {
	for name, remove := range map[string]func(testCluster){
		"range deletion": func(c testCluster) { c.DeleteRange(keyspace.Span{Start: "k030", End: "k040"}) },
		"eviction":       func(c testCluster) { c.DeleteKeys("k030"); c.evictOnLiveNodes() },
		"split": func(c testCluster) {
			c.SplitAt("k035")
			c.DeleteRange(keyspace.Span{Start: "k036", End: "k040"})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, nodetest.Options{Tuning: fastFlush}, func(c testCluster) {
				c.Sleep(quietPeriod)
				c.putBulk("old", bulkKeyCount)
				follower := c.findFollower()
				c.KillNode(follower)
				c.Sleep(time.Second)
				c.putBulk("new", bulkKeyCount/4)
				remove(c)
				c.StartNode(follower)
				c.WaitUntil("the follower has caught up", func() bool { return follower.IsReady() })
				if count := c.SumMetric(incrementsMetric); count != 0 {
					t.Errorf("the follower installed %v incremental snapshots", count)
				}
				c.waitUntilWarm()
				c.requireContentsOn(follower)
			})
		})
	}
}

func (c testCluster) evictOnLiveNodes() {
	c.TierAll()
	c.Sleep(time.Second)
	for _, member := range c.Nodes {
		if member.Node != nil {
			_, err := router.CallNode(c.Router, nodeapi.EvictSpan, member.GetNodeID(), nodeapi.EvictRequest{Span: keyspace.UserSpan}, c.GetDeadline())
			c.RequireNoError(err)
		}
	}
}
