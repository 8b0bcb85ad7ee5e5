package sim

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/snapshotmeta"
	"github.com/curlew-grid/tierkv/internal/devtools/history"
	"github.com/curlew-grid/tierkv/internal/routing/feedapi"
	"github.com/curlew-grid/tierkv/internal/routing/snapshotapi"
)

// recordedFeed is a feed whose creation succeeded, and what its consumer has received.
type recordedFeed struct {
	name     string
	prefix   keyspace.Key
	keys     []string
	creation history.Instant
	received *history.Feed
	cursor   []byte
	// hasEnded is set after a recovery has caused a gap.
	hasEnded bool
}

// listFeedTasks returns tasks that create feeds at different times, follow them and delete others.
func (c *cluster) listFeedTasks() []func() {
	if !c.scenario.HasFeeds {
		return nil
	}
	consumer := c.addClient("consumer")
	return []func(){
		func() { consumer.runFeed("early", drawItem[keyspace.Key](c.random, "", "m/", "m/00"), time.Second) },
		func() {
			consumer.runFeed("late", drawItem[keyspace.Key](c.random, "", "m/001"), c.scenario.FaultPhaseDuration)
		},
		func() { consumer.runTasks(1, consumer.createAndDeleteFeed, 10*c.scenario.MaxAdminPause) },
	}
}

func (c *client) newFeedClient(timeout time.Duration) feedapi.Client {
	return feedapi.NewClient(c.router, c.getDeadline(timeout))
}

func (c *client) createAndDeleteFeed() {
	_, err := c.newFeedClient(3*time.Second).CreateFeed("temporary", c.workload.drawBoundary(c.process.Random()))
	c.coverage["create feed: "+kv.GetStatus(err).String()]++
	c.process.Sleep(drawDuration(c.process.Random(), time.Millisecond, 3*time.Second))
	c.coverage["delete feed: "+kv.GetStatus(c.newFeedClient(3*time.Second).DeleteFeed("temporary")).String()]++
}

// runFeed restarts its consumer from a stored cursor, after pauses in which ranges split, merge and upload.
func (c *client) runFeed(name string, prefix keyspace.Key, maxDelay time.Duration) {
	random := c.process.Random()
	for c.process.Sleep(drawDuration(random, maxDelay/20, maxDelay)); ; c.process.Sleep(time.Second) {
		if c.isQuiescing {
			return
		}
		_, err := c.newFeedClient(5*time.Second).CreateFeed(name, prefix)
		// An earlier attempt may have succeeded.
		if c.coverage["create feed: "+kv.GetStatus(err).String()]++; err == nil || strings.Contains(err.Error(), "already exists") {
			break
		}
	}
	keys := slices.DeleteFunc(slices.Clone(c.workload.keys), func(key string) bool { return !strings.HasPrefix(key, string(prefix)) })
	feed := &recordedFeed{name: name, prefix: prefix, keys: keys, creation: c.takeInstant(), received: history.NewFeed(keys)}
	c.workload.feeds = append(c.workload.feeds, feed)
	c.runTasks(1, func() {
		options := feedapi.ReadOptions{Cursor: feed.cursor, ShouldFollow: random.IntN(4) > 0}
		err := c.readFeed(feed, options, drawDuration(random, 100*time.Millisecond, 10*time.Second), func(cursor []byte) {
			if random.IntN(3) == 0 {
				feed.cursor = cursor
			}
		})
		if c.coverage["read feed: "+kv.GetStatus(err).String()]++; err != nil && kv.GetStatus(err) != kv.StatusRetry {
			c.failRun("feed %s: %w", name, err)
		}
	}, drawItem(random, 100*time.Millisecond, c.scenario.FaultPhaseDuration))
}

// readFeed fails with kv.StatusRetry if the consumer does not end within timeout.
func (c *client) readFeed(feed *recordedFeed, options feedapi.ReadOptions, timeout time.Duration, storeCursor func([]byte)) error {
	deadline := c.getDeadline(timeout)
	consumer, err := feedapi.NewClient(c.router, deadline).OpenFeed(feed.name, options, nil)
	if err != nil {
		return err
	}
	defer consumer.Close()
	for feed.received.Restart(); c.process.Now().Before(deadline); storeCursor(consumer.GetCursor()) {
		var changes []feedmeta.Change
		if changes, err = consumer.ReadBatch(deadline); errors.Is(err, io.EOF) {
			storeCursor(consumer.GetCursor())
			return nil
		} else if err != nil {
			return err
		}
		c.coverage["changes from feeds"] += int64(len(changes))
		for _, change := range changes {
			if err := feed.received.AddChange(change, c.identifyValue); err != nil {
				c.failRun("feed %s: %w", feed.name, err)
			}
		}
	}
	return kv.NewError(kv.StatusRetry, "feed %s is %s behind", feed.name, consumer.GetLag())
}

func (c *client) finishFeed(feed *recordedFeed) error {
	return c.readFeed(feed, feedapi.ReadOptions{Cursor: feed.cursor}, progressTimeout, func(cursor []byte) { feed.cursor = cursor })
}

// checkFeeds compares each feed with the history, with the store, with a second reading and with the snapshots.
func (c *client) checkFeeds() error {
	for _, feed := range c.workload.feeds {
		start := c.takeInstant()
		err := c.finishFeed(feed)
		if err == nil {
			err = feed.received.CheckHistory(c.workload.history, feed.creation, start, history.Imprecision{HasImports: c.scenario.HasImports})
		}
		if err == nil {
			err = c.compareFeedWithStore(feed)
		}
		if err == nil {
			err = c.checkContinuation(feed, nil)
		}
		for _, snapshot := range c.workload.snapshots {
			if err == nil && snapshot.values != nil && !snapshot.mayBeDeleted && snapshot.start.Order > feed.creation.Order {
				err = c.checkContinuation(feed, snapshot)
			}
		}
		if err != nil {
			return fmt.Errorf("feed %s: %w", feed.name, err)
		}
	}
	return nil
}

// compareFeedWithStore is repeated, since a write with an unknown outcome or an expiry may fall between its two reads.
func (c *client) compareFeedWithStore(feed *recordedFeed) (readErr error) {
	err := c.waitUntil(func() error {
		if readErr = c.readAllKeys(); readErr == nil {
			readErr = c.finishFeed(feed)
		}
		if readErr != nil {
			return nil
		}
		return feed.received.CheckValues(c.workload.lastSeen)
	})
	return errors.Join(readErr, err)
}

// checkContinuation reads the feed again from snapshot or, if that is nil, from its creation.
func (c *client) checkContinuation(feed *recordedFeed, snapshot *recordedSnapshot) error {
	before := feed.received.Clone()
	again, options := &recordedFeed{name: feed.name, received: feed.received}, feedapi.ReadOptions{}
	if snapshot != nil {
		keys := slices.DeleteFunc(slices.Clone(feed.keys), func(key string) bool { return !strings.HasPrefix(key, string(snapshot.options.Prefix)) })
		// One prefix starts with the other, and the read must stay within both.
		again.received, options = history.NewFeed(keys), feedapi.ReadOptions{Snapshot: snapshot.options.Name, Prefix: max(snapshot.options.Prefix, feed.prefix)}
	}
	if err := c.readFeed(again, options, progressTimeout, func([]byte) {}); err != nil || snapshot == nil {
		return err
	}
	if err := c.finishFeed(feed); err != nil {
		return err
	}
	c.coverage["snapshots that a feed continued"]++
	return feed.received.CheckContinuation(snapshot.values, again.received, before)
}

// checkColdFeeds first adds a snapshot, so that every run with a feed rebuilds the store from both.
func (c *client) checkColdFeeds() error {
	if len(c.workload.feeds) == 0 {
		return nil
	}
	snapshot := &recordedSnapshot{start: c.takeInstant(), options: snapshotapi.CreateOptions{Name: "feed", TTL: snapshotmeta.MaxTTL}}
	if _, err := snapshotapi.NewClient(c.router, c.getDeadline(progressTimeout)).CreateSnapshot(snapshot.options, nil); err != nil {
		return err
	}
	snapshot.end, c.workload.snapshots = c.takeInstant(), append(c.workload.snapshots, snapshot)
	if err := errors.Join(c.readSnapshot(snapshot, progressTimeout), c.waitUntil(func() error { return c.probeKeys(c.workload.keys) })); err != nil {
		return err
	}
	return c.checkFeeds()
}

// checkFeedsAfterRecovery requires each feed to explain the store's values, unless it ends with an explicit error.
func (c *client) checkFeedsAfterRecovery(mayHaveGap bool) error {
	for _, feed := range c.workload.feeds {
		if feed.hasEnded {
			continue
		}
		err := c.compareFeedWithStore(feed)
		feed.hasEnded = mayHaveGap && (errors.Is(err, feedapi.ErrGap) || kv.GetStatus(err) == kv.StatusInvalid)
		if c.coverage[fmt.Sprint("feed has a gap after a recovery: ", feed.hasEnded)]++; err != nil && !feed.hasEnded {
			return fmt.Errorf("feed %s: %w", feed.name, err)
		}
	}
	return nil
}
