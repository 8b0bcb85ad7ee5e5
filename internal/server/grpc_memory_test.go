package server

import (
	"context"
	"testing"

	"google.golang.org/grpc/peer"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/responsebudget"
)

func TestResponseOfResetStreamReleasesItsMemory(t *testing.T) {
	for _, isReset := range []bool{true, false} {
		connection := &grpcConnection{account: responsebudget.New(sched.NewReal(), 0).OpenAccount(nil)}
		ctx, endStream := context.WithCancel(peer.NewContext(t.Context(), &peer.Peer{AuthInfo: connection}))
		var reservation *responsebudget.Reservation
		response, err := reserveResponseMemory(ctx, &tierkvv1.GetRequest{}, nil, func(ctx context.Context, _ any) (any, error) {
			reservation = ctx.Value(reservationKey{}).(*responsebudget.Reservation)
			reservation.AddValue(60_000)
			return &tierkvv1.GetResponse{Value: make([]byte, 60_000)}, nil
		})
		data, marshalErr := newBatchCodec().Marshal(response)
		testcheck.RequireNoError(t, err, marshalErr)
		// These are the calls of gRPC: its queue takes a reference, and SendMsg frees its own.
		if data.Ref(); isReset {
			endStream()
		}
		data.Free()
		// The call ends, and only then does the transport begin to write the response.
		if endStream(); !isReset {
			data.Ref()
			data.Free()
		}
		if reservation.IsEmpty() != isReset {
			t.Errorf("with isReset %t, IsEmpty is %t", isReset, reservation.IsEmpty())
		}
	}
}
