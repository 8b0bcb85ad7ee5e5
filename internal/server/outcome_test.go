package server

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

func requireOutcome(t *testing.T, err error, expectedCode codes.Code, expectsNoEffect bool) {
	t.Helper()
	requireCode(t, err, expectedCode)
	hasNoEffect := false
	for _, detail := range status.Convert(err).Details() {
		info, _ := detail.(*errdetails.ErrorInfo)
		hasNoEffect = hasNoEffect || info.GetDomain() == "tierkv" && info.GetReason() == "NO_EFFECT"
	}
	if hasNoEffect != expectsNoEffect {
		t.Errorf("error %v has the detail NO_EFFECT: %t, expected %t", err, hasNoEffect, expectsNoEffect)
	}
}

// startServerWithoutCluster serves an in-memory connection, for a test in simulated time.
func startServerWithoutCluster(t *testing.T, options ...grpc.DialOption) *grpc.ClientConn {
	return startServerInMemory(t, router.Options{Scheduler: sched.NewReal()}, options...)
}

// startServerInMemory uses no socket, so that it can run in the virtual time of synctest.
func startServerInMemory(t *testing.T, routerOptions router.Options, options ...grpc.DialOption) *grpc.ClientConn {
	node, listener := &modelNode{router: router.New(routerOptions)}, bufconn.Listen(1<<20)
	server := NewGRPC(t.Context(), node, nil)
	go func() { _ = server.Serve(listener) }()
	options = append(options, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
	connection, err := grpc.NewClient("passthrough:///memory", options...)
	requireCode(t, err, codes.OK)
	t.Cleanup(func() {
		_ = connection.Close()
		server.Stop()
		node.router.Close()
		time.Sleep(time.Second) // The router's monitor ends after its next tick.
	})
	return connection
}

func TestKeepalivePingsDoNotEndACall(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		pings := keepalive.ClientParameters{Time: 10 * time.Second, PermitWithoutStream: true}
		connection := startServerWithoutCluster(t, grpc.WithKeepaliveParams(pings))
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(2*time.Minute, cancel)
		updates, err := grpc_health_v1.NewHealthClient(connection).Watch(ctx, &grpc_health_v1.HealthCheckRequest{})
		for err == nil {
			_, err = updates.Recv()
		}
		if ctx.Err() == nil {
			t.Errorf("the call ended before it was cancelled: %v", err)
		}
	})
}

func TestRefusalOfLongKeysFitsTheHeadersOfClients(t *testing.T) {
	err := markNoEffect(status.Error(codes.Aborted, "key "+strings.Repeat("€", 9000)+": no leader"))
	if requireOutcome(t, err, codes.Aborted, true); len(err.Error()) > 2*maxMessageSize || !strings.HasSuffix(err.Error(), "€: no leader") {
		t.Errorf("the error has %d bytes: %.100v", len(err.Error()), err)
	}
	testcheck.RunInBubble(t, func(t *testing.T) {
		service := tierkvv1.NewKVClient(startServerWithoutCluster(t, grpc.WithMaxHeaderListSize(8<<10)))
		for _, character := range []string{"\xff", "€"} {
			prefix := strings.Repeat(character, 1300)
			_, err := service.DeleteRange(t.Context(), &tierkvv1.DeleteRangeRequest{Start: []byte(prefix + "b"), End: []byte(prefix + "a")})
			requireOutcome(t, err, codes.InvalidArgument, true)
			if !strings.Contains(err.Error(), "is above end") {
				t.Errorf("the error %v lacks its cause", err)
			}
		}
	})
}

func TestOnlyARefusalByTheNodeIsMarkedAsWithoutEffect(t *testing.T) {
	connection, cluster, _ := startServer(t)
	service, ctx, put := tierkvv1.NewKVClient(connection), t.Context(), &tierkvv1.PutRequest{Key: []byte("a")}
	// The client's library rejects the response of an applied write with the code of the disk limit.
	batch := &tierkvv1.BatchWriteRequest{Writes: []*tierkvv1.Write{newPutWrite("a", nil, nil)}}
	_, err := service.BatchWrite(ctx, batch, grpc.MaxCallRecvMsgSize(1))
	requireOutcome(t, err, codes.ResourceExhausted, false)

	cluster.RefuseRequests(kv.StatusDiskLimit)
	_, err = service.Put(ctx, put)
	requireOutcome(t, err, codes.ResourceExhausted, true)

	cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, _ func() kv.Response) {
		if call.IsAmbiguous {
			call.Complete(kv.Response{Status: kv.StatusFailed})
		} else {
			call.Complete(kv.Response{Status: kv.StatusUnknown})
		}
	})
	_, err = service.Put(ctx, put)
	requireOutcome(t, err, codes.Unknown, false)
}
