package client

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/kv/kvtest"
	"github.com/curlew-grid/tierkv/internal/rpc/rpctest"
)

func TestEarlierRejectionDoesNotFailACall(t *testing.T) {
	listener := &countingListener{Listener: rpctest.Listen(t)}
	cluster := kvtest.NewCluster(keyspace.ClusterID{1}, listener.Addr().String())
	serveHandler(t, listener, cluster.GetHandler(1))
	client := connectToEndpoints(t, listener.Addr().String())
	// Only a connection from before the reissue of the certificate is rejected.
	initialCount := listener.acceptedCount.Load()
	cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
		if listener.acceptedCount.Load() == initialCount {
			call.Complete(kv.Response{Status: kv.StatusUnauthenticated, Message: "revoked"})
		} else {
			call.Complete(serve())
		}
	})
	requireError(t, client.Put(t.Context(), []byte("a"), nil), ErrUnauthenticated)
	time.Sleep(200 * time.Millisecond)
	requireError(t, client.Put(t.Context(), []byte("a"), nil), nil)
}
