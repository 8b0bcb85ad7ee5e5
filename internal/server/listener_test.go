package server

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/transport"
	"github.com/curlew-grid/tierkv/internal/routing/kvtest"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
	"github.com/curlew-grid/tierkv/internal/server/rpctest"
)

type frameChannel chan struct{}

func (frameChannel) HandleDisconnect(string) {}

func (c frameChannel) HandleFrame([]byte) bool {
	c <- struct{}{}
	return false
}

// startFullNodePort serves a port with one slot, which a client has, and one candidate, which is silent.
func startFullNodePort(t *testing.T, receiver transport.Receiver) (address string, silent net.Conn) {
	listener := transport.SplitListener(LimitNodeConnections(rpctest.Listen(t).(*net.TCPListener), 2, 1<<30, nil, false), receiver, nil)
	address = listener.Addr().String()
	node := &modelNode{Handler: kvtest.NewCluster(keyspace.ClusterID{1}, address).GetHandler(1), router: router.New(router.Options{Scheduler: sched.NewReal()})}
	t.Cleanup(node.router.Close)
	server := NewGRPC(t.Context(), node, nil)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	testcheck.RequireNoError(t, connectRouter(t, rpc.Dialer{}, address, time.Minute))
	silent, err := net.Dial("tcp", address)
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { _ = silent.Close() })
	return address, silent
}

func connectRouter(t *testing.T, dialer rpc.Dialer, address string, timeout time.Duration) error {
	connected, err := dialer.NewRouter([]string{address})
	testcheck.RequireNoError(t, err)
	t.Cleanup(connected.Close)
	return connected.WaitReachable(time.Now().Add(timeout))
}

func TestRouterOfPeerReplacesClientOfFullNodePort(t *testing.T) {
	address, _ := startFullNodePort(t, nil)
	testcheck.RequireNoError(t, connectRouter(t, rpc.NewNodeDialer(nil), address, evictableIdleTime/2))
}

func TestFramesOfPeerReachFullNodePort(t *testing.T) {
	frames := make(frameChannel, 1)
	address, _ := startFullNodePort(t, frames)
	network := transport.NewTCP(frames, nil)
	defer network.Close()
	network.Send(address, nil, []byte("frame"))
	select {
	case <-frames:
	case <-time.After(evictableIdleTime / 2):
		t.Error("the frame did not arrive")
	}
}

func TestClientIsNotServedByFullNodePort(t *testing.T) {
	address, silent := startFullNodePort(t, nil)
	if connectRouter(t, rpc.Dialer{}, address, 500*time.Millisecond) == nil {
		t.Error("a second client was served")
	}
	if _, err := silent.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("the older candidate read %v, expected its end", err)
	}
}
