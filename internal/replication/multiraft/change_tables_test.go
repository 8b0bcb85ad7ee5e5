package multiraft_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

func (c testCluster) requireFeedLog(t *testing.T, copied *nodetest.FeedCopy, expected []string) {
	t.Helper()
	if actual := copied.TakeLog(); !slices.Equal(actual, expected) {
		t.Fatalf("the feed has the changes %q, expected %q", actual, expected)
	}
}

func TestLeaderServesChangesFromOverflowObjects(t *testing.T) {
	runCluster(t, nodetest.Options{}, func(c testCluster) {
		copied, full := c.CreateFeed("right", rightKey), c.listFollowers(leftKey)[0]
		refuseTableFiles(full)
		c.PutValue("1", rightKey)
		c.PutValue("2", rightKey)
		c.SplitAt(boundary)
		c.WaitUntil("the follower has used the bucket", func() bool { return c.SumMetric(overflowMetric) > 0 })
		full.Disk.SetFaults(vfs.Faults{})
		c.restartNode(full)
		c.transferLeadership(rightKey, full)
		c.PutValue("3", rightKey)
		c.requireFeedLog(t, copied, []string{rightKey + "=1", rightKey + "=2", rightKey + "=3"})
		c.RequireIntact()
	})
}

func TestHotCompactionJoinsChangeTables(t *testing.T) {
	const flushCount = 60
	runCluster(t, nodetest.Options{Tuning: fastFlush}, func(c testCluster) {
		copied := c.CreateFeed("all", "")
		var expected []string
		for index := range flushCount {
			c.PutValue(fmt.Sprint(index), leftKey)
			c.DeleteRange(keyspace.NewPrefixSpan("unused"))
			expected = append(expected, fmt.Sprint(leftKey, "=", index), `deleted ["unused", "unusee")`)
			// A replica is flushed once it has been idle.
			c.WaitUntil("the memtables are flushed", func() bool { return c.SumMetric("tierkv_memtable_bytes") == 0 })
		}
		route := c.describeRange(leftKey)
		view, _ := c.findMember(route.Leader).GetHost().AcquireView(route.Descriptor.ID)
		defer view.Release()
		if count := len(view.Hot.GetReferences()); count >= flushCount || view.State.Feeds.Segments != nil {
			t.Errorf("%d flushes left %d tables and the segments %v, expected fewer tables and no upload", flushCount, count, view.State.Feeds.Segments)
		}
		c.requireFeedLog(t, copied, expected)
		c.RequireIntact()
	})
}
