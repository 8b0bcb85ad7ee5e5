package server

import (
	"context"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/test/bufconn"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// delayedConnection delivers what it reads after readDelay.
type delayedConnection struct {
	net.Conn
	readDelay time.Duration
}

func (c delayedConnection) Read(buffer []byte) (int, error) {
	defer time.Sleep(c.readDelay)
	return c.Conn.Read(buffer)
}

func TestDrainAnswersCallSentBeforeClientSawGoaway(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		const readDelay = 500 * time.Millisecond
		node, listener := &modelNode{router: router.New(router.Options{Scheduler: sched.NewReal()})}, bufconn.Listen(1<<20)
		defer node.router.Close()
		server := NewGRPC(t.Context(), node, nil)
		go func() { _ = server.Serve(listener) }()
		connection, err := grpc.NewClient("passthrough:///memory", grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
				connection, err := listener.DialContext(ctx)
				return delayedConnection{connection, readDelay}, err
			}))
		requireCode(t, err, codes.OK)
		defer time.Sleep(time.Minute) // The bubble must outlive the delayed reads.
		defer connection.Close()
		// A router never ends its stream, which must not keep Drain from returning.
		_, err = tierkvv1.NewBatchClient(connection).Exchange(t.Context())
		requireCode(t, err, codes.OK)

		// A call of the KV service would leave a channel of this bubble in a pool that other tests use.
		results := make(chan error, 1)
		time.AfterFunc(readDelay/2, func() {
			_, err := grpc_health_v1.NewHealthClient(connection).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
			results <- err
		})
		server.Drain()
		server.Stop()
		requireCode(t, <-results, codes.OK)
	})
}

func TestDrainEndsWaitingCall(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		node, listener := &modelNode{router: router.New(router.Options{Scheduler: sched.NewReal()})}, bufconn.Listen(1<<20)
		defer node.router.Close()
		server := NewGRPC(t.Context(), node, nil)
		server.RegisterService(&grpc.ServiceDesc{ServiceName: "test.Waiter", Methods: []grpc.MethodDesc{{
			MethodName: "Wait",
			Handler: func(_ any, ctx context.Context, _ func(any) error, intercept grpc.UnaryServerInterceptor) (any, error) {
				return intercept(ctx, nil, &grpc.UnaryServerInfo{}, func(ctx context.Context, _ any) (any, error) {
					<-ctx.Done()
					return &grpc_health_v1.HealthCheckResponse{}, nil
				})
			},
		}}}, nil)
		go func() { _ = server.Serve(listener) }()
		connection, err := grpc.NewClient("passthrough:///memory", grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
		requireCode(t, err, codes.OK)
		defer time.Sleep(time.Minute) // The bubble must outlive the server's timers.
		defer connection.Close()
		time.AfterFunc(time.Second, server.Drain)
		time.AfterFunc(2*time.Second+callDrainTimeout, server.Stop)
		requireCode(t, connection.Invoke(t.Context(), "/test.Waiter/Wait", &grpc_health_v1.HealthCheckRequest{}, &grpc_health_v1.HealthCheckResponse{}), codes.OK)
	})
}

func TestCallEndsEarlyEnoughForSlowLink(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		_, _ = (&GRPC{callContext: t.Context()}).limitCallTime(ctx, nil, nil, func(callContext context.Context, _ any) (any, error) {
			if margin := getDeadline(ctx).Sub(getDeadline(callContext)); margin < time.Second {
				t.Errorf("the call ends %s before its deadline, expected at least 1s", margin)
			}
			return callContext, nil
		})
	})
}
