package server

import (
	"context"
	"errors"
	"io"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/feedapi"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
	"github.com/curlew-grid/tierkv/internal/server/auth"
)

const (
	feedHeartbeatInterval = time.Second
	feedOpenTimeout       = 10 * time.Second
	// cursorTimePerByte spaces the cursors of a stream by their size, up to feedHeartbeatInterval.
	cursorTimePerByte = 10 * time.Microsecond
	// maxAttachedCursorSize keeps a cursor and the largest batch within 6 MiB.
	maxAttachedCursorSize = 256 << 10
	// feedMemoryDivisor gives the share of the memory limit for the responses that all streams have requested ahead.
	feedMemoryDivisor = 8
	// memoryPerFeedStream leaves room for the copies of each stream's current batch.
	memoryPerFeedStream = 64 << 20
	minFeedStreamLimit  = 8
	// Above maxPooledFeedResponseSize, gRPC's pool would supply a buffer of any larger size.
	maxPooledFeedResponseSize = 1 << 20
)

// findFeedRequest returns the method call that decides the rights and the audit record of message, or nil.
func findFeedRequest(message any) *kv.Request {
	newRequest := func(method string, arguments any) *kv.Request {
		return &kv.Request{Kind: kv.KindRangeMethod, Method: method, Value: codec.Marshal(arguments)}
	}
	switch message := message.(type) {
	case *tierkvv1.CreateFeedRequest:
		return newRequest(feedapi.CreateMethod.Name, feedapi.CreateRequest{Feed: feedapi.Reference{Name: message.GetName()}, Prefix: keyspace.Key(message.GetPrefix())})
	case *tierkvv1.DeleteFeedRequest:
		return newRequest(feedapi.DeleteMethod.Name, feedapi.Reference{Name: message.GetName()})
	case *tierkvv1.ListFeedsRequest:
		return newRequest(feedapi.ListMethod.Name, kv.Empty{})
	}
	return nil
}

func (s *kvService) CreateFeed(ctx context.Context, request *tierkvv1.CreateFeedRequest) (*tierkvv1.CreateFeedResponse, error) {
	_, err := feedapi.Client(s.newAdminClient(ctx)).CreateFeed(request.GetName(), keyspace.Key(request.GetPrefix()))
	return &tierkvv1.CreateFeedResponse{}, convertError(err, refusedWriteCode)
}

func (s *kvService) ListFeeds(ctx context.Context, _ *tierkvv1.ListFeedsRequest) (*tierkvv1.ListFeedsResponse, error) {
	catalog, err := feedapi.Client(s.newAdminClient(ctx)).ListFeeds()
	response := &tierkvv1.ListFeedsResponse{}
	for _, feed := range catalog.Feeds {
		message := &tierkvv1.Feed{
			Name: feed.Name, Prefix: []byte(feed.Prefix), CreateTime: time.Unix(0, feed.CreateTime).Unix(),
			Active: feed.IsActive, Interrupted: feed.IsInterrupted, RetainedBytes: catalog.RetainedBytes,
		}
		for _, report := range catalog.ListConsumers(feed.ID) {
			message.Consumers = append(message.Consumers, &tierkvv1.FeedConsumer{Name: report.Consumer, Part: report.Part.String(), LagSeconds: report.Lag.Seconds()})
		}
		response.Feeds = append(response.Feeds, message)
	}
	return response, convertError(err, codes.Unavailable)
}

func (s *kvService) DeleteFeed(ctx context.Context, request *tierkvv1.DeleteFeedRequest) (*tierkvv1.DeleteFeedResponse, error) {
	return &tierkvv1.DeleteFeedResponse{}, convertError(feedapi.Client(s.newAdminClient(ctx)).DeleteFeed(request.GetName()), refusedWriteCode)
}

// authorizeFeedRead checks the caller's current right, since the node reads under its own certificate.
func authorizeFeedRead(ctx context.Context, span keyspace.Span) error {
	caller, isFound := auth.FindCaller(ctx)
	if !isFound {
		return nil
	}
	waitForConfirmation(ctx, caller)
	principal, err := caller.Authenticate()
	if err != nil {
		return err
	}
	return principal.Authorize(&kv.Request{Kind: kv.KindNodeMethod, Method: feedapi.ReadNodeMethod.Name, Value: codec.Marshal(feedapi.ReadRequest{Span: span})})
}

func (s *kvService) openFeed(ctx context.Context, request *tierkvv1.ReadFeedRequest) (*feedapi.Consumer, error) {
	ctx, cancel := context.WithTimeout(ctx, feedOpenTimeout)
	defer cancel()
	options := feedapi.ReadOptions{
		Cursor: []byte(request.GetCursor()), Snapshot: request.GetSnapshot(), Prefix: keyspace.Key(request.GetPrefix()), ShouldFollow: request.GetFollow(),
		Part: feedmeta.Part{Index: int(request.GetPartIndex()), Count: int(request.GetPartCount())}, Consumer: request.GetConsumer(),
		StallTimeout: feedapi.DefaultStallTimeout, Memory: s.feedMemory,
	}
	return rpc.NewFeedClient(ctx, s.router).OpenFeed(request.GetName(), options, func(span keyspace.Span) error { return authorizeFeedRead(ctx, span) })
}

// ReadFeed runs a consumer for the caller. Flow control stops it while the caller does not receive.
func (s *kvService) ReadFeed(request *tierkvv1.ReadFeedRequest, stream tierkvv1.KV_ReadFeedServer) error {
	ctx := stream.Context()
	stopRequestTimer(ctx)
	defer s.feedStreamCount.Add(-1)
	if limit := max(s.router.GetForwardingBudget().GetMemoryLimit()/memoryPerFeedStream, minFeedStreamLimit); s.feedStreamCount.Add(1) > limit {
		return status.Errorf(codes.Unavailable, "the node serves %d streams of feeds, which is its limit", limit)
	}
	consumer, err := s.openFeed(ctx, request)
	if err != nil {
		return convertError(err, codes.Unavailable)
	}
	span, finished := consumer.GetSpan(), make(chan error, 1)
	ctx, stopWatch := auth.WatchRights(ctx, func() error { return authorizeFeedRead(stream.Context(), span) })
	defer stopWatch()
	// Only the return of this handler ends a send that flow control blocks.
	go func() { finished <- s.sendChanges(stream, consumer) }()
	select {
	case err := <-finished:
		return err
	case <-ctx.Done():
		return convertError(context.Cause(ctx), codes.Unavailable)
	}
}

// sendChanges closes consumer.
func (s *kvService) sendChanges(stream tierkvv1.KV_ReadFeedServer, consumer *feedapi.Consumer) (err error) {
	defer consumer.Close()
	ctx := stream.Context()
	var changes []feedmeta.Change
	// The first response has only the cursor, from which a caller can always reconnect.
	for cursorTime, isLast := time.Now(), false; ; {
		response := &tierkvv1.ReadFeedResponse{Changes: newChangeMessages(changes)}
		if len(changes) == 0 || !time.Now().Before(cursorTime) {
			response.Cursor, response.LagSeconds = string(consumer.GetCursor()), consumer.GetLag().Seconds()
			cursorTime = time.Now().Add(min(time.Duration(len(response.Cursor))*cursorTimePerByte, feedHeartbeatInterval))
		}
		if err := authorizeFeedRead(ctx, consumer.GetSpan()); err != nil {
			return convertError(err, codes.Unavailable)
		}
		// A send that flow control blocks must keep only the encoded changes.
		clear(changes)
		if err := sendFeedResponse(stream, response); err != nil || isLast {
			return err
		}
		changes, err = rpc.ReadFeedBatch(ctx, consumer, feedHeartbeatInterval)
		if isLast = errors.Is(err, io.EOF); errors.Is(err, feedapi.ErrGap) {
			return status.Error(codes.OutOfRange, err.Error())
		} else if errors.Is(err, feedapi.ErrStalled) {
			// Unlike UNAVAILABLE, this does not send the caller to another node.
			return status.Error(codes.DeadlineExceeded, err.Error())
		} else if err != nil && !isLast {
			return convertError(err, codes.Unavailable)
		} else if len(changes) == 0 && !isLast && !s.node.IsReady() {
			return status.Error(codes.Unavailable, "the node is not ready; continue on another one")
		}
	}
}

// sendFeedResponse gives a large cursor a message of its own, after the changes that it has passed.
func sendFeedResponse(stream tierkvv1.KV_ReadFeedServer, response *tierkvv1.ReadFeedResponse) error {
	if len(response.Cursor) > maxAttachedCursorSize && len(response.Changes) > 0 {
		first := &tierkvv1.ReadFeedResponse{Changes: response.Changes}
		response.Changes = nil
		if err := sendAndReset(stream, first); err != nil {
			return err
		}
	}
	return sendAndReset(stream, response)
}

// sendAndReset frees the changes of a large response before it waits for flow control.
func sendAndReset(stream tierkvv1.KV_ReadFeedServer, response *tierkvv1.ReadFeedResponse) error {
	if proto.Size(response) <= maxPooledFeedResponseSize {
		return stream.Send(response)
	}
	encoded, err := proto.Marshal(response)
	if response.Reset(); err != nil {
		return err
	}
	return stream.SendMsg(encodedResponse{mem.BufferSlice{mem.SliceBuffer(encoded)}})
}

func newChangeMessages(changes []feedmeta.Change) []*tierkvv1.Change {
	messages, pointers := make([]tierkvv1.Change, len(changes)), make([]*tierkvv1.Change, len(changes))
	for i, change := range changes {
		message := &messages[i]
		message.Kind, message.Sequence, pointers[i] = tierkvv1.Change_Kind(change.Kind), uint64(change.Sequence), message
		if change.Kind.IsSpanChange() {
			message.Start, message.End = change.Key, change.Value
		} else {
			message.Key, message.Value = change.Key, change.Value
		}
	}
	return pointers
}
