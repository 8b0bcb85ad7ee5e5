package server

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/router"
	"github.com/curlew-grid/tierkv/internal/rpc"
	"github.com/curlew-grid/tierkv/internal/rpc/rpctest"
	"github.com/curlew-grid/tierkv/internal/sched"
	"github.com/curlew-grid/tierkv/internal/testcheck"
)

// meteredConnection counts the bytes that it writes.
type meteredConnection struct {
	net.Conn
	writtenSize *atomic.Int64
}

func (c meteredConnection) Write(data []byte) (int, error) {
	count, err := c.Conn.Write(data)
	c.writtenSize.Add(int64(count))
	return count, err
}

func TestKnownIssueWritesOfOneConnectionExceedMemoryLimit(t *testing.T) {
	const memoryLimit, valueSize = 128 << 20, 1 << 20
	cluster, listener := rpctest.StartCluster(t), rpctest.Listen(t)
	cluster.SetInterceptor(func(keyspace.NodeID, *kv.Call, func() kv.Response) {})
	node := &modelNode{Handler: cluster.GetHandler(1), router: router.New(router.Options{
		Scheduler: sched.NewReal(), Dialer: rpc.Dialer{}, Endpoints: cluster.Addresses, MemoryLimit: memoryLimit,
	})}
	defer node.router.Close()
	server := NewGRPC(t.Context(), node, nil)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	var writtenSize atomic.Int64
	connection, err := grpc.NewClient("passthrough:///"+listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(_ context.Context, address string) (net.Conn, error) {
			socket, err := net.Dial("tcp", address)
			return meteredConnection{socket, &writtenSize}, err
		}))
	testcheck.RequireNoError(t, err)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer connection.Close()
	put := &tierkvv1.PutRequest{Key: []byte("a"), Value: make([]byte, valueSize)}
	for range 2 * memoryLimit / valueSize {
		calls.Go(func() { _, _ = tierkvv1.NewKVClient(connection).Put(t.Context(), put) })
	}
	// No write ends, so the node holds all that was sent, apart from the socket buffers.
	isExceeded := false
	for deadline := time.Now().Add(transferTimeout); !isExceeded && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		isExceeded = writtenSize.Load() > memoryLimit*3/2
	}
	testcheck.ExpectFailure(t, isExceeded, "the node accepts more writes of one connection than its memory limit holds")
}
