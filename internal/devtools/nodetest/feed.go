package nodetest

import (
	"errors"
	"fmt"
	"io"
	"maps"

	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/routing/feedapi"
)

// FeedCopy applies a feed's changes to Contents, and lists them.
type FeedCopy struct {
	cluster *Cluster
	Name    string
	// Options has the cursor after the last change that was applied.
	Options  feedapi.ReadOptions
	Contents Contents
	// Log has "KEY=VALUE", "KEY deleted" or "KIND SPAN" for each change.
	Log []string
	// BatchLengths has the number of changes in each batch.
	BatchLengths []int
}

// NewFeedClient returns a client for feeds, whose calls end at GetDeadline.
func (c *Cluster) NewFeedClient() feedapi.Client { return feedapi.NewClient(c.Router, c.GetDeadline()) }

// CreateFeed creates a feed, and returns a copy of no keys that starts there.
func (c *Cluster) CreateFeed(name string, prefix keyspace.Key) *FeedCopy {
	c.t.Helper()
	_, err := c.NewFeedClient().CreateFeed(name, prefix)
	c.RequireNoError(err)
	return c.NewFeedCopy(name, feedapi.ReadOptions{})
}

// NewFeedCopy returns a copy of no keys.
func (c *Cluster) NewFeedCopy(name string, options feedapi.ReadOptions) *FeedCopy {
	return &FeedCopy{cluster: c, Name: name, Options: options, Contents: Contents{}}
}

// CatchUp reads until the end or, with ShouldFollow, until isDone returns true.
func (f *FeedCopy) CatchUp(isDone func() bool) error {
	c := f.cluster
	consumer, err := c.NewFeedClient().OpenFeed(f.Name, f.Options, nil)
	if err != nil {
		return err
	}
	defer consumer.Close()
	for deadline := c.GetDeadline(); c.Now().Before(deadline); {
		changes, err := consumer.ReadBatch(c.Now().Add(feedapi.ReportInterval / 100))
		if f.Options.Cursor = consumer.GetCursor(); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if f.applyChanges(changes); isDone != nil && isDone() {
			return nil
		}
	}
	return fmt.Errorf("the consumer of feed %q is %s behind", f.Name, consumer.GetLag())
}

func (f *FeedCopy) applyChanges(changes []feedmeta.Change) {
	if len(changes) > 0 {
		f.BatchLengths = append(f.BatchLengths, len(changes))
	}
	for _, change := range changes {
		switch key := string(change.Key); change.Kind {
		case feedmeta.KindPut:
			f.Contents[key], f.Log = string(change.Value), append(f.Log, key+"="+string(change.Value))
		case feedmeta.KindDelete:
			delete(f.Contents, key)
			f.Log = append(f.Log, key+" deleted")
		case feedmeta.KindSpanDeleted:
			maps.DeleteFunc(f.Contents, func(key, _ string) bool { return change.GetSpan().ContainsKey(keyspace.Key(key)) })
			f.Log = append(f.Log, "deleted "+change.GetSpan().String())
		case feedmeta.KindSpanExpired:
			f.Log = append(f.Log, "expired "+change.GetSpan().String())
		default:
			f.Log = append(f.Log, "replaced "+change.GetSpan().String())
		}
	}
}

// TakeLog reads until the end, and returns the entries of Log since the last call.
func (f *FeedCopy) TakeLog() (log []string) {
	f.cluster.t.Helper()
	f.cluster.RequireNoError(f.CatchUp(nil))
	log, f.Log = f.Log, nil
	return log
}
