package changefeed_test

import (
	"errors"
	"slices"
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
