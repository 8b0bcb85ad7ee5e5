// Package rpctest serves the cluster model of kvtest over gRPC on loopback.
package rpctest

import (
	"net"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/kvtest"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
	"github.com/curlew-grid/tierkv/internal/server/rpcserver"
)

// Cluster is a model of three nodes, which lead the keys below "h", from "h" to "p" and from "p" on.
type Cluster struct {
	*kvtest.Cluster
	Addresses []string
}

// Listen returns a listener on a free loopback port, which is closed when the test ends.
func Listen(t testing.TB) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// StartCluster serves a new Cluster until the test ends.
func StartCluster(t testing.TB) *Cluster {
	t.Helper()
	listeners := []net.Listener{Listen(t), Listen(t), Listen(t)}
	cluster := &Cluster{}
	for _, listener := range listeners {
		cluster.Addresses = append(cluster.Addresses, listener.Addr().String())
	}
	cluster.Cluster = kvtest.NewCluster(keyspace.ClusterID{1}, cluster.Addresses...)
	cluster.SplitRange("h", 2)
	cluster.SplitRange("p", 3)
	for i, listener := range listeners {
		server := rpcserver.NewServer(sched.NewReal(), cluster.GetHandler(keyspace.NodeID(i+1)))
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
	}
	return cluster
}

// NewRouter returns a router that knows only the first node, and that is closed when the test ends.
func (c *Cluster) NewRouter(t testing.TB) *router.Router {
	t.Helper()
	clusterRouter, err := rpc.NewRouter(c.Addresses[:1])
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(clusterRouter.Close)
	return clusterRouter
}
