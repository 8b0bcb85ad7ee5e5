package feedapi

import (
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/routing/snapshotapi"
)

// Client calls the feed methods. Its errors wrap a *kv.Error.
type Client struct {
	Router *router.Router
	// Execute runs an operation until it has a final response, or the caller's deadline passes.
	Execute func(*router.Operation)
}

// NewClient returns a Client whose calls end at deadline. A zero deadline never passes.
func NewClient(r *router.Router, deadline time.Time) Client {
	return Client(snapshotapi.NewClient(r, deadline))
}

func callMethod[Request, Response any](c Client, kind kv.Kind, method kv.Method[Request, Response], request Request) (result Response, _ error) {
	operation := router.NewMethodOperation(c.Router, kind, method, request)
	c.Execute(operation)
	if response := &operation.Response; response.Status != kv.StatusOK {
		return result, response.GetError()
	}
	err := codec.Unmarshal(operation.Response.Value, &result)
	return result, err
}

// ListFeeds returns the feeds, oldest first, and their connected consumers.
func (c Client) ListFeeds() (Catalog, error) {
	return callMethod(c, kv.KindRangeMethod, ListMethod, kv.Empty{})
}

func (c Client) findFeed(name string) (Lookup, error) {
	if err := feedmeta.ValidateName("feed", name); err != nil {
		return Lookup{}, err
	}
	return callMethod(c, kv.KindRangeMethod, GetMethod, name)
}

// CreateFeed returns once every later change under prefix will be recorded. It finishes an interrupted creation of the same feed.
func (c Client) CreateFeed(name string, prefix keyspace.Key) (feedmeta.Descriptor, error) {
	id := feedmeta.ID(c.Router.GetScheduler().Random().Uint64() | 1)
	for {
		lookup, err := c.findFeed(name)
		if err != nil {
			return feedmeta.Descriptor{}, err
		}
		if feed := lookup.Feed; feed != nil && !feed.IsActive && feed.Prefix == prefix {
			id = feed.ID
		}
		request := CreateRequest{Feed: Reference{Name: name, ID: id, SystemVersion: lookup.SystemVersion}, Prefix: prefix}
		if created, err := callMethod(c, kv.KindRangeMethod, CreateMethod, request); kv.GetStatus(err) != kv.StatusConditionFailed {
			return created, err
		}
	}
}

// DeleteFeed fails with kv.StatusNotFound if no feed has the name.
func (c Client) DeleteFeed(name string) error {
	lookup, err := c.findFeed(name)
	if err == nil && lookup.Feed == nil {
		return kv.NewError(kv.StatusNotFound, "no feed is named %q", name)
	} else if err == nil {
		_, err = callMethod(c, kv.KindRangeMethod, DeleteMethod, Reference{Name: name, ID: lookup.Feed.ID})
	}
	return err
}

// ReadOptions selects the changes of a Consumer.
type ReadOptions struct {
	// Cursor is a result of Consumer.GetCursor. Without it, the consumer starts at Snapshot, or else at the feed's creation.
	Cursor   []byte
	Snapshot string
	// Prefix narrows the feed's prefix.
	Prefix keyspace.Key
	Part   feedmeta.Part
	// ShouldFollow makes the consumer wait for further changes, instead of ending after those that precede its start.
	ShouldFollow bool
	// StallTimeout, unless zero, bounds the wait of a consumer without ShouldFollow while none of its ranges answers.
	StallTimeout time.Duration
	// Memory, unless nil, bounds the responses that the consumer holds.
	Memory *MemoryBudget
	// Consumer names the consumer in lists and metrics.
	Consumer string
}

// findReadSpan returns the keys that a consumer with the options reads.
func (o *ReadOptions) findReadSpan(feed *feedmeta.Descriptor) (keyspace.Span, error) {
	span := keyspace.NewPrefixSpan(o.Prefix).Intersect(feed.GetSpan())
	if !strings.HasPrefix(string(o.Prefix), string(feed.Prefix)) && o.Prefix != "" {
		return span, kv.NewError(kv.StatusInvalid, "feed %q records only the keys with prefix %.80q, not %.80q", feed.Name, feed.Prefix, o.Prefix)
	}
	return span, nil
}

// OpenFeed returns a consumer, whose calls no longer use c.Execute. authorize, unless it is nil, can refuse its span.
func (c Client) OpenFeed(name string, options ReadOptions, authorize func(keyspace.Span) error) (*Consumer, error) {
	if options.Consumer == "" {
		options.Consumer = "default"
	}
	if options.Part.Count == 1 && options.Part.Index == 0 {
		options.Part = feedmeta.Part{}
	}
	if err := feedmeta.ValidateName("consumer", options.Consumer); err != nil {
		return nil, err
	} else if err := options.Part.Validate(); err != nil {
		return nil, err
	}
	lookup, err := c.findFeed(name)
	feed := lookup.Feed
	switch {
	case err != nil:
		return nil, err
	case feed == nil:
		return nil, kv.NewError(kv.StatusInvalid, "no feed is named %q", name)
	case !feed.IsActive:
		return nil, kv.NewError(kv.StatusInvalid, "the creation of feed %q has not finished; repeat it", name)
	}
	span, err := options.findReadSpan(feed)
	if err == nil && authorize != nil {
		err = authorize(span)
	}
	if err != nil {
		return nil, err
	}
	reference := Reference{Name: name, ID: feed.ID, SystemVersion: lookup.SystemVersion}
	cursor := feedmeta.Cursor{FeedID: feed.ID, Part: options.Part, Positions: feedmeta.NewPositions(span, 0), CompleteUntil: feed.CreateTime}
	if len(options.Cursor) > 0 {
		cursor, err = decodeOwnCursor(options.Cursor, name, cursor)
	} else if options.Snapshot != "" {
		var handle snapshotapi.Handle
		if handle, err = snapshotapi.Client(c).OpenSnapshot(options.Snapshot); err == nil {
			reference.SystemVersion, cursor.CompleteUntil = handle.SystemVersion, handle.Descriptor.CreateTime
			cursor.Positions, err = callMethod(c, kv.KindNodeMethod, LocateSnapshotMethod, LocateRequest{span, reference, uint64(handle.Descriptor.ID)})
		}
	}
	if err != nil {
		return nil, err
	}
	return newConsumer(c.Router, reference, cursor, options), nil
}

// decodeOwnCursor fails unless the cursor is of the same feed, keys and part as expected.
func decodeOwnCursor(text []byte, feedName string, expected feedmeta.Cursor) (feedmeta.Cursor, error) {
	cursor, err := feedmeta.DecodeCursor(text)
	switch {
	case err != nil:
	case cursor.FeedID != expected.FeedID:
		err = kv.NewError(kv.StatusInvalid, "the cursor belongs to the feed with ID %s, but feed %q has ID %s", cursor.FeedID, feedName, expected.FeedID)
	case cursor.Part != expected.Part:
		err = kv.NewError(kv.StatusInvalid, "the cursor belongs to part %s, not to part %s", cursor.Part, expected.Part)
	case cursor.Positions.GetSpan() != expected.Positions.GetSpan():
		err = kv.NewError(kv.StatusInvalid, "the cursor belongs to the keys %.200s, not to %.200s", cursor.Positions.GetSpan(), expected.Positions.GetSpan())
	}
	return cursor, err
}
