package multiraft_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

const overflowMetric = "tierkv_overflow_bytes_total"

func (c testCluster) requireServingChild() {
	response := c.Router.Execute(kv.Request{Kind: kv.KindGet, Key: []byte(rightKey)}, c.Now().Add(quietPeriod))
	c.RequireNoError(response.GetError())
}

func TestFullFollowerCountsForTheChild(t *testing.T) {
	runCluster(t, nodetest.Options{}, func(c testCluster) {
		followers := c.listFollowers(leftKey)
		refuseTableFiles(followers[0])
		c.SplitAt(boundary)
		c.KillNode(followers[1])
		c.requireServingChild()
		followers[0].Disk.SetFaults(vfs.Faults{})
		c.RequireContents()
		c.StartNode(followers[1])
		c.CutPower(followers[0])
		c.StartNode(followers[0])
		c.transferLeadership(rightKey, followers[0])
		c.RequireContents()
		c.RequireIntact()
	})
}

func TestSplitOnFullFollowerNeedsOnlySpaceDuringBucketOutage(t *testing.T) {
	runCluster(t, nodetest.Options{}, func(c testCluster) {
		followers := c.listFollowers(leftKey)
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		refuseTableFiles(followers[0])
		c.SplitAt(boundary)
		c.KillNode(followers[1])
		c.Sleep(time.Second)
		followers[0].Disk.SetFaults(vfs.Faults{})
		c.requireServingChild()
		c.Bucket.SetFaults(objstore.Faults{})
		c.RequireContents()
		c.StartNode(followers[1])
		c.Sleep(quietPeriod)
		if byteCount := c.SumMetric(overflowMetric); byteCount > 0 {
			t.Errorf("replicas adopted %v bytes of overflow tables after their flush to the disk", byteCount)
		}
		c.RequireIntact()
	})
}

func TestChangesDuringOverflowFlushAreKept(t *testing.T) {
	for name, change := range map[string]func(c testCluster){
		"range deletion": func(c testCluster) { c.DeleteRange(keyspace.Span{Start: rightKey, End: rightKey + "\x00"}) },
		"put":            func(c testCluster) { c.PutValue("new", rightKey) },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, nodetest.Options{}, func(c testCluster) {
				c.Bucket.SetFaults(objstore.Faults{LatencyP50: time.Second})
				c.PutValue("old", rightKey)
				for _, member := range c.Nodes {
					refuseTableFiles(member)
				}
				waitForUpload := c.startTask(func() error { c.TierAll(); return nil })
				c.Sleep(300 * time.Millisecond)
				change(c)
				waitForUpload()
				c.Bucket.SetFaults(objstore.Faults{})
				c.RequireContents()
				for _, member := range c.Nodes {
					member.Disk.SetFaults(vfs.Faults{})
				}
				c.RequireIntact()
			})
		})
	}
}
