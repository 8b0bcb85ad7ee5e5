package server

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/responsebudget"
	"github.com/curlew-grid/tierkv/internal/rpc"
)

type reservationKey struct{}

// encodedResponse is a message that batchCodec passes on as it is.
type encodedResponse struct{ buffer mem.Buffer }

// deliveryPool is the mem.BufferPool of one buffer. gRPC queues responses without limit, and returning a buffer is its
// only sign that one has been sent.
type deliveryPool struct {
	mem.BufferPool
	endDelivery func()
}

func (p deliveryPool) Put(*[]byte) { p.endDelivery() }

// reserveResponseMemory gives a read a reservation, which lasts until its response is sent.
func reserveResponseMemory(
	ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler,
) (any, error) {
	switch request.(type) {
	case *tierkvv1.GetRequest, *tierkvv1.BatchGetRequest, *tierkvv1.ScanRequest:
	default:
		return handle(ctx, request)
	}
	reservation := getConnection(ctx).account.NewReservation()
	response, err := handle(context.WithValue(ctx, reservationKey{}, reservation), request)
	var encoded []byte
	if err == nil && !reservation.IsEmpty() {
		encoded, err = proto.Marshal(response.(proto.Message))
	}
	if err != nil || mem.IsBelowBufferPoolingThreshold(len(encoded)) {
		reservation.Release()
		return response, err
	}
	pool := deliveryPool{endDelivery: reservation.BeginDelivery(len(encoded))}
	return encodedResponse{mem.NewBuffer(&encoded, pool)}, nil
}

// executeReads runs gets or scans within the call's reservation.
func (s *kvService) executeReads(ctx context.Context, deadline time.Time, requests ...kv.Request) []kv.Response {
	group := rpc.Group{Router: s.router, Reservation: ctx.Value(reservationKey{}).(*responsebudget.Reservation)}
	return group.ExecuteBatch(ctx, requests, deadline)
}
