package changefeed_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/routing/feedapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

func TestManyConsumerNamesHideNoOtherConsumer(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.CreateFeed("jobs", "")
		c.CreateFeed("fraud", "")
		feeds := c.ReadSystemState().Feeds.Descriptors
		sendReport := func(feedIndex int, prefix keyspace.Key, name string, lag time.Duration) {
			report := feedapi.Report{Span: keyspace.NewPrefixSpan(prefix), FeedID: feeds[feedIndex].ID, Consumer: name, Lag: lag}
			_, err := router.CallRange(c.Router, feedapi.ReportMethod, keyspace.SystemKey, report, c.GetDeadline())
			c.RequireNoError(err)
		}
		sendJobReports := func(names []string) {
			for _, name := range names {
				sendReport(0, "a/", name, time.Minute)
			}
		}
		sendJobReports(listKeys("first", 2100))
		sendReport(1, "a/", "other-feed", 0)
		sendReport(0, "b/", "other-prefix", 0)
		sendReport(0, "a/", "lagging", time.Hour)
		sendJobReports(listKeys("second", 10))
		catalog, err := c.NewFeedClient().ListFeeds()
		c.RequireNoError(err)
		for _, name := range []string{"other-feed", "other-prefix", "lagging"} {
			if !slices.ContainsFunc(catalog.Consumers, func(report feedapi.Report) bool { return report.Consumer == name }) || len(catalog.Consumers) > 2048 {
				t.Errorf("the list has %d consumers, expected at most 2048 with %s", len(catalog.Consumers), name)
			}
		}
	})
}

func TestReadWithoutFollowReportsBucketOutage(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.CreateFeed("all", "")
		c.PutValue("1", "key")
		c.EvictAll()
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		consumer, err := c.NewFeedClient().OpenFeed("all", feedapi.ReadOptions{StallTimeout: feedapi.DefaultStallTimeout}, nil)
		c.RequireNoError(err)
		defer consumer.Close()
		if _, err = consumer.ReadBatch(c.Now().Add(time.Minute)); !errors.Is(err, feedapi.ErrStalled) {
			t.Fatalf("the error is %v, expected %v", err, feedapi.ErrStalled)
		}
		requireStatus(t, err, kv.StatusRetry, "/changes/")
		c.Bucket.SetFaults(objstore.Faults{})
		if changes, err := consumer.ReadBatch(c.GetDeadline()); len(changes) != 1 || err != nil {
			t.Errorf("after the outage the read gave %d changes and %v, expected one change", len(changes), err)
		}
	})
}

func TestSlowBucketLetsConsumerAdvance(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		copied := c.CreateFeed("all", "")
		var expected []string
		for _, key := range listKeys("k", 20) {
			expected = putAndLog(c, expected, "v", key)
			c.TierAll()
		}
		c.Bucket.SetFaults(objstore.Faults{LatencyP50: 3 * time.Second})
		copied.Options.StallTimeout = feedapi.DefaultStallTimeout
		requireLog(t, copied, expected...)
	})
}

// splitIntoRanges returns a key of each range.
func splitIntoRanges(c *nodetest.Cluster, rangeCount int) []string {
	keys := listKeys("k", rangeCount)
	var boundaries []keyspace.Key
	for _, key := range keys[1:] {
		boundaries = append(boundaries, keyspace.Key(key))
	}
	c.SplitAt(boundaries...)
	return keys
}

func TestManyRangesWithoutQuorumDelayNoOther(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		keys := splitIntoRanges(c, 140)
		c.CreateFeed("all", "")
		c.PutValue("v", keys[len(keys)-1])
		consumer, err := c.NewFeedClient().OpenFeed("all", feedapi.ReadOptions{}, nil)
		c.RequireNoError(err)
		defer consumer.Close()
		var stoppedIDs []keyspace.RangeID
		for _, info := range c.ListRanges()[:len(keys)-1] {
			stoppedIDs = append(stoppedIDs, info.Descriptor.ID)
		}
		c.StopRanges(stoppedIDs...)
		if changes, err := consumer.ReadBatch(c.Now().Add(time.Second)); len(changes) != 1 || err != nil {
			t.Errorf("the read gave %d changes and %v, expected the change of the only range with a quorum", len(changes), err)
		}
	})
}

func TestSlowConsumerReadsAheadWithinItsMemoryBudget(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		const valueSize, budgetSize = 1 << 20, 8 << 20
		keys := splitIntoRanges(c, 32)
		c.CreateFeed("all", "")
		c.PutValue(strings.Repeat("v", valueSize), keys...)
		budget := feedapi.NewMemoryBudget(budgetSize)
		for round := range 3 {
			sentBefore := c.SumMetric("tierkv_feed_sent_bytes_total")
			consumer, err := c.NewFeedClient().OpenFeed("all", feedapi.ReadOptions{Memory: budget}, nil)
			c.RequireNoError(err)
			changes, err := consumer.ReadBatch(c.GetDeadline())
			c.Sleep(time.Second)
			if size := c.SumMetric("tierkv_feed_sent_bytes_total") - sentBefore; len(changes) != 1 || err != nil || size < 3*valueSize || size > budgetSize {
				t.Errorf("consumer %d has read %.0f bytes and %v, expected %d to %d", round, size, err, 3*valueSize, budgetSize)
			}
			consumer.Close()
		}
		// Polls of all nodes return more than fits, so some responses are dropped.
		copied := c.NewFeedCopy("all", feedapi.ReadOptions{Memory: feedapi.NewMemoryBudget(1), ShouldFollow: true})
		c.RequireNoError(copied.CatchUp(func() bool { return len(copied.Log) >= len(keys) }))
		if len(copied.Contents) != len(keys) {
			t.Errorf("the consumer has %d keys, expected %d", len(copied.Contents), len(keys))
		}
	})
}
