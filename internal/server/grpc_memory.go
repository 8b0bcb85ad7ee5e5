package server

import (
	"context"
	"slices"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/responsebudget"
	"github.com/curlew-grid/tierkv/internal/server/pipeline"
)

type reservationKey struct{}

// encodedResponse is a message that batchCodec passes on as it is.
type encodedResponse struct{ parts mem.BufferSlice }

// deliveryPool is the mem.BufferPool of one buffer. gRPC queues responses without limit, and returning a buffer is its
// only sign that one has been sent.
type deliveryPool struct {
	mem.BufferPool
	endDelivery func()
}

func (p deliveryPool) Put(*[]byte) { p.endDelivery() }

// deliveryBuffer also ends its delivery if the stream was reset before the response was queued: gRPC then drops the
// buffer without returning it. A later reset makes gRPC return it.
type deliveryBuffer struct {
	mem.Buffer
	pool           deliveryPool
	getStreamError func() error
	isQueued       atomic.Bool
}

// Free is first called after the attempt to queue the response and before the call ends, so an error then means a reset.
func (b *deliveryBuffer) Free() {
	if !b.isQueued.Swap(true) && b.getStreamError() != nil {
		b.pool.endDelivery()
	}
	b.Buffer.Free()
}

func isRead(request any) bool {
	switch request.(type) {
	case *tierkvv1.GetRequest, *tierkvv1.BatchGetRequest, *tierkvv1.ScanRequest, *tierkvv1.SnapshotGetRequest, *tierkvv1.SnapshotScanRequest:
		return true
	default:
		return false
	}
}

// reserveResponseMemory gives a read a reservation, which lasts until its response is sent.
func reserveResponseMemory(
	ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler,
) (any, error) {
	if !isRead(request) {
		return handle(ctx, request)
	}
	reservation := getConnection(ctx).account.NewReservation()
	response, err := handle(context.WithValue(ctx, reservationKey{}, reservation), request)
	var parts mem.BufferSlice
	var encoded []byte
	if err == nil && !reservation.IsEmpty() {
		parts, encoded, err = encodeResponse(response.(proto.Message))
	}
	if err != nil || mem.IsBelowBufferPoolingThreshold(len(encoded)) {
		reservation.Release()
		return response, err
	}
	pool := deliveryPool{endDelivery: reservation.BeginDelivery(parts.Len() + len(encoded))}
	return encodedResponse{append(parts, &deliveryBuffer{Buffer: mem.NewBuffer(&encoded, pool), pool: pool, getStreamError: ctx.Err})}, nil
}

// executeReads runs a get or scan for each key, within the call's reservation.
func (s *kvService) executeReads(ctx context.Context, request kv.Request, keys ...[]byte) []kv.Response {
	var responses []kv.Response
	options := pipeline.Options{
		Router: s.router, Account: getConnection(ctx).account, Reservation: ctx.Value(reservationKey{}).(*responsebudget.Reservation),
		Windows: pipeline.NewWindows(), BucketWindow: s.router.GetBucketWindow(),
		MaxValuesSize: kv.MaxBatchSize, OversizeResponse: oversizeResponse,
		Deliver: func(steps []*pipeline.Step) {
			responses = make([]kv.Response, len(steps))
			for index, step := range steps {
				responses[index] = step.Response
			}
		},
	}
	if !pipeline.RunCommand(ctx, options, request, keys, true) {
		return slices.Repeat([]kv.Response{pipeline.NoMemoryResponse}, len(keys))
	}
	return responses
}
