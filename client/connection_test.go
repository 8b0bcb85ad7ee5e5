package client

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/kvtest"
	"github.com/curlew-grid/tierkv/internal/server/rpcserver"
	"github.com/curlew-grid/tierkv/internal/server/rpctest"
)

func serveHandler(t *testing.T, listener net.Listener, handler kv.Handler) {
	server := rpcserver.NewServer(sched.NewReal(), handler)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
}

func connectToEndpoints(t *testing.T, endpoints ...string) *Client {
	client, err := Connect(t.Context(), Config{Endpoints: endpoints})
	requireError(t, err, nil)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func TestConnectCopiesEndpoints(t *testing.T) {
	addresses := rpctest.StartCluster(t).Addresses
	endpoints := slices.Clone(addresses)
	client := connectToEndpoints(t, endpoints...)
	if clear(endpoints); !slices.Equal(client.router.GetEndpoints(), addresses) {
		t.Errorf("the endpoints are %q, expected %q", client.router.GetEndpoints(), addresses)
	}
}

// lateContext ends some time after its deadline.
type lateContext struct {
	context.Context //nolint:containedctx // It is a context.
	deadline        time.Time
}

func (c lateContext) Deadline() (time.Time, bool) { return c.deadline, true }

func TestConnectErrorMatchesDeadlineOfContext(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	_, err := Connect(lateContext{ctx, time.Now()}, Config{Endpoints: []string{rpctest.Listen(t).Addr().String()}})
	if !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("the error is %v, expected the context's", err)
	}
}

type countingListener struct {
	net.Listener
	acceptedCount atomic.Int64
}

func (l *countingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	l.acceptedCount.Add(1)
	return connection, err
}

// connectWithRevokedCredentials returns a client whose calls are rejected until it opens a new connection.
func connectWithRevokedCredentials(t *testing.T) *Client {
	listener := &countingListener{Listener: rpctest.Listen(t)}
	cluster := kvtest.NewCluster(keyspace.ClusterID{1}, listener.Addr().String())
	serveHandler(t, listener, cluster.GetHandler(1))
	client := connectToEndpoints(t, listener.Addr().String())
	initialCount := listener.acceptedCount.Load()
	cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
		if listener.acceptedCount.Load() == initialCount {
			call.Complete(kv.Response{Status: kv.StatusUnauthenticated, Message: "revoked"})
		} else {
			call.Complete(serve())
		}
	})
	return client
}

func TestRejectedCredentialsCauseNewConnection(t *testing.T) {
	client := connectWithRevokedCredentials(t)
	err := client.Put(t.Context(), []byte("a"), nil)
	requireError(t, err, ErrUnauthenticated)
	for deadline := time.Now().Add(10 * time.Second); err != nil && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		err = client.Put(t.Context(), []byte("a"), nil)
	}
	requireError(t, err, nil)
}

func TestPlanPartitionsSeesSplitThatOnlyTheLeaderKnows(t *testing.T) {
	listeners := []net.Listener{rpctest.Listen(t), rpctest.Listen(t)}
	addresses := []string{listeners[0].Addr().String(), listeners[1].Addr().String()}
	current, outdated := kvtest.NewCluster(keyspace.ClusterID{1}, addresses...), kvtest.NewCluster(keyspace.ClusterID{1}, addresses...)
	serveHandler(t, listeners[0], current.GetHandler(1))
	serveHandler(t, listeners[1], outdated.GetHandler(2))
	client := connectToEndpoints(t, addresses[1])
	current.SplitRange("m", 1)
	partitions, err := client.PlanPartitions(t.Context(), nil, 2)
	if requireError(t, err, nil); len(partitions) != 2 {
		t.Errorf("the map is %v, expected 2 partitions", partitions)
	}
}

func TestWriterContinuesBelowItsLimit(t *testing.T) {
	const maxPending = 256
	client, cluster := connectToModel(t)
	heldCalls := make(chan *kv.Call, 100*maxPending)
	cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, _ func() kv.Response) { heldCalls <- call })
	writer := client.NewWriter(WriterOptions{MaxPending: maxPending})
	for index := range maxPending {
		requireError(t, writer.Put(t.Context(), []byte{'a', byte(index)}, nil, 0), nil)
	}
	call := <-heldCalls
	time.AfterFunc(50*time.Millisecond, func() { call.Complete(kv.Response{}) })
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if requireError(t, writer.Put(ctx, []byte("z"), nil, 0), nil); ctx.Err() != nil {
		t.Error("Put blocked until its context ended")
	}
}
