package client

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/feedapi"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
)

// heartbeatInterval bounds the wait of FeedReader.ReadBatch.
const heartbeatInterval = time.Second

// FeedInfo describes a change feed.
type FeedInfo struct {
	Name       string
	Prefix     []byte
	CreateTime time.Time
	// IsActive is false after an interrupted CreateFeed. IsInterrupted is set once every read fails with ErrFeedGap.
	IsActive, IsInterrupted bool
	// RetainedBytes is the size of the changes in the bucket, which all feeds share, or -1 if that is unknown.
	RetainedBytes int64
	Consumers     []FeedConsumer
}

// FeedConsumer describes a reader that has been active in the last 30 s.
type FeedConsumer struct {
	Name string
	// Part is I/N, where I starts at 1.
	Part string
	Lag  time.Duration
}

// CreateFeed returns once every later change of the keys under prefix will be recorded. A name that is in use is
// ErrInvalidArgument, except that the call finishes an interrupted one.
func (c *Client) CreateFeed(ctx context.Context, name string, prefix []byte) error {
	_, err := rpc.NewFeedClient(ctx, c.router).CreateFeed(name, keyspace.Key(prefix))
	return convertError(ctx, err)
}

// ListFeeds returns the feeds, oldest first.
func (c *Client) ListFeeds(ctx context.Context) (infos []FeedInfo, _ error) {
	catalog, err := rpc.NewFeedClient(ctx, c.router).ListFeeds()
	for _, feed := range catalog.Feeds {
		info := FeedInfo{feed.Name, []byte(feed.Prefix), time.Unix(0, feed.CreateTime), feed.IsActive, feed.IsInterrupted, catalog.RetainedBytes, nil}
		for _, report := range catalog.ListConsumers(feed.ID) {
			info.Consumers = append(info.Consumers, FeedConsumer{report.Consumer, report.Part.String(), report.Lag})
		}
		infos = append(infos, info)
	}
	return infos, convertError(ctx, err)
}

// DeleteFeed returns ErrNotFound if no feed has the name.
func (c *Client) DeleteFeed(ctx context.Context, name string) error {
	err := rpc.NewFeedClient(ctx, c.router).DeleteFeed(name)
	if kv.GetStatus(err) == kv.StatusNotFound {
		return ErrNotFound
	}
	return convertError(ctx, err)
}

// ChangeKind is the effect of a Change.
type ChangeKind uint8

// The kinds of change. The last three concern the keys from Change.Start up to Change.End.
const (
	ChangePut    = ChangeKind(feedmeta.KindPut)
	ChangeDelete = ChangeKind(feedmeta.KindDelete)
	// ChangeSpanDeleted is a range deletion.
	ChangeSpanDeleted = ChangeKind(feedmeta.KindSpanDeleted)
	// ChangeSpanExpired means that a retention rule has removed some of the keys.
	ChangeSpanExpired = ChangeKind(feedmeta.KindSpanExpired)
	// ChangeSpanReplaced means that an import, a restore or a recovery has changed some of the keys. A copy must read them again.
	ChangeSpanReplaced = ChangeKind(feedmeta.KindSpanReplaced)
)

// Change is one committed change.
type Change struct {
	Kind ChangeKind
	// Sequence increases with each change of a key, and is the same in a repeated delivery.
	Sequence   uint64
	Key, Value []byte
	// An empty End is above all keys.
	Start, End []byte
}

// FeedOptions selects the changes that a FeedReader returns.
type FeedOptions struct {
	// Cursor is a result of FeedReader.GetCursor for the same feed, Prefix and part.
	// Without one, the reader starts right after Snapshot, or else at the feed's creation.
	Cursor   []byte
	Snapshot string
	// Prefix narrows the feed's prefix.
	Prefix []byte
	// PartIndex, from 0, selects one of PartCount shares of the keys. Every part gets the span changes, which apply to its own keys.
	PartIndex, PartCount int
	// ShouldFollow makes the reader wait for further changes, instead of ending after those that were acknowledged before OpenFeed.
	ShouldFollow bool
	// Consumer names the reader in ListFeeds and in the metrics.
	Consumer string
}

// FeedReader returns every change of its keys, in order for each key. It is not safe for concurrent use.
type FeedReader struct {
	consumer *feedapi.Consumer
	batch    []Change
}

// OpenFeed returns ErrInvalidArgument for an unknown feed or snapshot, and for a cursor that is damaged or of another feed.
func (c *Client) OpenFeed(ctx context.Context, name string, options FeedOptions) (*FeedReader, error) {
	consumer, err := rpc.NewFeedClient(ctx, c.router).OpenFeed(name, feedapi.ReadOptions{
		Cursor: options.Cursor, Snapshot: options.Snapshot, Prefix: keyspace.Key(options.Prefix), ShouldFollow: options.ShouldFollow,
		Part: feedmeta.Part{Index: options.PartIndex, Count: options.PartCount}, Consumer: options.Consumer, StallTimeout: feedapi.DefaultStallTimeout,
	}, nil)
	if err != nil {
		return nil, convertError(ctx, err)
	}
	return &FeedReader{consumer: consumer}, nil
}

// ReadBatch returns the next changes, or none after a second without any. It waits out failovers and outages,
// but without ShouldFollow returns ErrUnavailable after 30 s without progress.
// The list is valid until the next call, and its keys and values for ever. An atomic write is never divided.
// The error is io.EOF at the end. The reader stays usable only after that timeout, or an error that comes from ctx.
func (r *FeedReader) ReadBatch(ctx context.Context) ([]Change, error) {
	changes, err := rpc.ReadFeedBatch(ctx, r.consumer, heartbeatInterval)
	switch {
	case errors.Is(err, io.EOF):
		return nil, io.EOF
	case errors.Is(err, feedapi.ErrGap):
		return nil, &callError{message: "tierkv: " + err.Error(), causes: []error{ErrFeedGap}}
	}
	r.batch = r.batch[:0]
	for _, change := range changes {
		converted := Change{Kind: ChangeKind(change.Kind), Sequence: uint64(change.Sequence), Key: change.Key, Value: change.Value}
		if change.Kind.IsSpanChange() {
			converted.Key, converted.Value, converted.Start, converted.End = nil, nil, change.Key, change.Value
		}
		r.batch = append(r.batch, converted)
	}
	return r.batch, convertError(ctx, err)
}

// GetCursor returns the position after all batches so far, as one line of ASCII. Store it once those are processed.
// It grows with the number of ranges, so call it about once a second. It is also valid after an error or Close.
func (r *FeedReader) GetCursor() []byte { return r.consumer.GetCursor() }

// GetLag returns the age of the newest instant before which all acknowledged changes have been returned.
func (r *FeedReader) GetLag() time.Duration { return r.consumer.GetLag() }

// Close ends the reader's requests.
func (r *FeedReader) Close() { r.consumer.Close() }
