package recovery_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/routing/feedapi"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

func requireFeedLog(t *testing.T, copied *nodetest.FeedCopy, expected ...string) {
	t.Helper()
	if actual := copied.TakeLog(); !slices.Equal(actual, expected) {
		t.Fatalf("the feed has the changes %q, expected %q", actual, expected)
	}
}

// requireGapUntilRecreation first takes more sequences than the old cursor has seen.
func requireGapUntilRecreation(t *testing.T, c *nodetest.Cluster, options feedapi.ReadOptions) {
	t.Helper()
	for range 10 {
		c.PutValue("later", "a")
		c.TierAll()
	}
	old := c.NewFeedCopy("all", options)
	if err := old.CatchUp(nil); !errors.Is(err, feedapi.ErrGap) || len(old.Log) > 0 {
		t.Fatalf("the old cursor gave %q and error %v, expected only a gap", old.Log, err)
	}
	c.RequireNoError(c.NewFeedClient().DeleteFeed("all"))
	copied := c.CreateFeed("all", "")
	c.PutValue("new", "a")
	requireFeedLog(t, copied, "a=new")
}

func TestSpanRecoveryIsASpanChangeOfAFeed(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
		pointID, _ := publishAll(c)
		copied := c.CreateFeed("all", "")
		c.PutValue("wrong", "a")
		c.RequireNoError(newClient(c).RecoverSpan(keyspace.Span{Start: "a", End: "b"}, pointID))
		c.PutValue("later", "a")
		requireFeedLog(t, copied, "a=wrong", `replaced ["a", "b")`, "a=later")
	})
}

func TestRangeRecoveryIsAGapOfAFeed(t *testing.T) {
	nodetest.Run(t, newRangeOptions(5), func(c *nodetest.Cluster) {
		moveRange(c, keyspace.SystemKey, c.Nodes[2:]...)
		c.SplitAt("m")
		moveRange(c, "a", c.Nodes[:3]...)
		moveRange(c, "z", c.Nodes[2:]...)
		copied, unaffected := c.CreateFeed("all", ""), c.CreateFeed("unaffected", "z")
		publishAll(c)
		c.PutValue("1", "a")
		requireFeedLog(t, copied, "a=1")
		killNodes(c, c.Nodes[:2]...)
		c.RequireNoError(newClient(c).RecoverRanges(nil))
		catalog, err := c.NewFeedClient().ListFeeds()
		if c.RequireNoError(err); !catalog.Feeds[0].IsInterrupted || catalog.Feeds[1].IsInterrupted {
			t.Errorf("the feeds are %+v, expected that only the first is interrupted", catalog.Feeds)
		}
		c.PutValue("1", "z")
		requireFeedLog(t, unaffected, "z=1")
		requireGapUntilRecreation(t, c, copied.Options)
	})
}

// The generation of a rebuilt range is above all others, but the half of it that a sequence holds is not.
func TestMergeWithARebuiltRangeKeepsSequencesIncreasing(t *testing.T) {
	nodetest.Run(t, newRangeOptions(5), func(c *nodetest.Cluster) {
		c.SplitAt("m")
		moveRange(c, keyspace.SystemKey, c.Nodes[2:]...)
		moveRange(c, "a", c.Nodes[2:]...)
		moveRange(c, "z", c.Nodes[:3]...)
		publishAll(c)
		killNodes(c, c.Nodes[:2]...)
		c.RequireNoError(newClient(c).RecoverRanges(nil))
		for range 10 {
			c.PutValue("earlier", "a")
			_, err := tiering.TierSpan(c.Router, keyspace.Span{Start: "a", End: "b"}, false, c.GetDeadline())
			c.RequireNoError(err)
		}
		copied := c.CreateFeed("all", "")
		c.PutValue("1", "a")
		requireFeedLog(t, copied, "a=1")
		c.PutValue("2", "a")
		c.MergeAt("m")
		expected := []string{"a=2"}
		for range 20 {
			c.PutValue("3", "a")
			c.TierAll()
			expected = append(expected, "a=3")
		}
		requireFeedLog(t, copied, expected...)
	})
}

func TestReturnToDiskCopiesIsAGapOfAFeed(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
		copied := c.CreateFeed("all", "")
		publishAll(c)
		restored := c.CopyCluster(nodetest.CopyOptions{KeepsAddresses: true})
		c.PutValue("lost", "a")
		requireFeedLog(t, copied, "a=lost")
		returnToSnapshots(c, restored)
		restored.Sleep(10 * time.Second)
		requireGapUntilRecreation(t, restored, copied.Options)
	})
}

func TestClusterRecoveryEndsFeedsAndDeletesTheirChanges(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
		copied := c.CreateFeed("all", "")
		c.PutValue("1", "a")
		publishAll(c)
		requireFeedLog(t, copied, "a=1")
		next, sourceID := startSuccessor(c)
		c.RequireNoError(newClient(next).RecoverCluster(sourceID, 0))
		if err := next.NewFeedCopy("all", copied.Options).CatchUp(nil); kv.GetStatus(err) != kv.StatusInvalid {
			t.Errorf("the old cursor gave error %v, expected an unknown feed", err)
		}
		next.SetSetting("feed_retention", "10s")
		next.WaitUntil("the changes are deleted", func() bool { return len(next.Bucket.ListObjects(sourceID.String()+"/changes/")) == 0 })
	})
}
