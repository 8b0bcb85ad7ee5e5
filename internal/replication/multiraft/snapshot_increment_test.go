package multiraft_test

import (
	"fmt"
	"slices"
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
	// A retained log is compressed in blocks of several entries, so the values differ.
	values := newRandomValue(keyCount * bulkValueSize)
	c.PutKeys(keys, func(key string) string {
		return version + key + values[slices.Index(keys, key)*bulkValueSize:][:bulkValueSize]
	})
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
		// The follower must have applied the range deletion.
		c.Sleep(time.Second)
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

func TestIncrementIncludesBackfilledTables(t *testing.T) {
	runWithUploadedBulk(t, nodetest.Options{Tuning: fastFlush}, func(c testCluster) {
		leader, backfilled := c.findMember(c.describeRange(leftKey).Leader), c.moveFollower()
		returning := c.findOtherVoter(leader, backfilled)
		c.Sleep(time.Second)
		c.KillNode(returning)
		c.Sleep(time.Second)
		c.DeleteKeys("k050")
		c.PutValue("added", "k100")
		c.putBulk("new", bulkKeyCount/4)
		c.evictOn(backfilled)
		c.requireColdCount(1)
		c.waitUntilWarm()
		c.KillNode(leader)
		c.StartNode(returning)
		c.PutValue("later", leftKey)
		if count := c.SumMetric(incrementsMetric); count != 1 {
			t.Errorf("the returning node installed %v incremental snapshots, expected 1", count)
		}
		c.StartNode(leader)
		c.requireContentsOn(returning)
	})
}

// findOtherVoter returns a running member of leftKey's range that is not in excluded.
func (c testCluster) findOtherVoter(excluded ...*nodetest.Member) *nodetest.Member {
	descriptor := c.describeRange(leftKey).Descriptor
	return c.findMember(slices.DeleteFunc(descriptor.ListNodes(), func(id keyspace.NodeID) bool { return slices.Contains(excluded, c.findMember(id)) })[0])
}

func (c testCluster) evictOnLiveNodes() { c.evictOn(c.Nodes...) }

func (c testCluster) evictOn(members ...*nodetest.Member) {
	c.TierAll()
	c.Sleep(time.Second)
	for _, member := range members {
		if member.Node != nil {
			_, err := router.CallNode(c.Router, nodeapi.EvictSpan, member.GetNodeID(), nodeapi.EvictRequest{Span: keyspace.UserSpan}, c.GetDeadline())
			c.RequireNoError(err)
		}
	}
}
