package server

import (
	"net"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/kv/kvtest"
	"github.com/curlew-grid/tierkv/internal/router"
	"github.com/curlew-grid/tierkv/internal/rpc"
	"github.com/curlew-grid/tierkv/internal/rpc/rpctest"
	"github.com/curlew-grid/tierkv/internal/sched"
	"github.com/curlew-grid/tierkv/internal/testcheck"
)

func TestKnownIssueIdleClientExcludesPeer(t *testing.T) {
	listener := LimitConnections(rpctest.Listen(t).(*net.TCPListener), 1).(*limitedListener)
	endpoints := []string{listener.Addr().String()}
	server := rpc.NewServer(sched.NewReal(), kvtest.NewCluster(keyspace.ClusterID{1}, endpoints...).GetHandler(1))
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	idleClient, clientErr := rpc.NewRouter(endpoints)
	peer, peerErr := rpc.NewNodeDialer(nil).NewRouter(endpoints)
	testcheck.RequireNoError(t, clientErr, peerErr)
	defer idleClient.Close()
	defer peer.Close()
	testcheck.RequireNoError(t, idleClient.LoadRoutes(keyspace.UserSpan, time.Now().Add(time.Minute)))
	// The client's last request is long ago, but it keeps refreshing the addresses.
	listener.mutex.Lock()
	var idle *countedConnection
	for idle = range listener.connections {
		idle.activeAt.Add(-2 * int64(evictableIdleTime))
	}
	listener.mutex.Unlock()
	for deadline := time.Now().Add(10 * router.AddressRefreshInterval); idle.activeAt.Load() < 0 && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
	}
	err := peer.WaitReachable(time.Now().Add(time.Second))
	testcheck.ExpectFailure(t, err != nil, "a client without requests keeps a peer out of a full listener")
}
