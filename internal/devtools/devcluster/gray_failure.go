package devcluster

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// GrayFailure impairs one node, which keeps running.
type GrayFailure struct {
	Name string
	// StatusText is what `tierkv status` should say about it.
	StatusText string
	// IsEntrySlow is set if a caller that is connected to the node itself cannot avoid the delay.
	IsEntrySlow bool
	// DelaysSyncs is set if the node must have been started with Process.InterceptsSyncs.
	DelaysSyncs bool
	// Inject blocks until ctx ends and the node is repaired. peer shares a range with node.
	Inject func(ctx context.Context, network *ProxyNetwork, node, peer *Node) error
}

// GrayFailures lists every kind.
var GrayFailures = []GrayFailure{
	{Name: "disk", StatusText: "slow-disk", DelaysSyncs: true, Inject: delaySyncs},
	{Name: "cpu", StatusText: "slow-cpu", IsEntrySlow: true, Inject: throttleProcess},
	newNetworkFailure("delay", LinkFault{Delay: 100 * time.Millisecond}),
	newNetworkFailure("loss", LinkFault{LossRate: 0.1}),
	newNetworkFailure("bandwidth", LinkFault{BytesPerSecond: 10_000_000 / 8}),
	{Name: "link", StatusText: "cannot reach each other", Inject: func(ctx context.Context, n *ProxyNetwork, node, peer *Node) error {
		return n.impairNode(ctx, LinkFault{IsCut: true}, node, peer.Process)
	}},
	{Name: "bucket", StatusText: "bucket-unreachable", Inject: func(ctx context.Context, n *ProxyNetwork, node, _ *Node) error {
		return n.impairNode(ctx, LinkFault{IsCut: true, ResetsConnections: true}, node, n.cluster.ObjectStore)
	}},
}

// newNetworkFailure impairs the node's links to the other nodes and to clients.
func newNetworkFailure(name string, fault LinkFault) GrayFailure {
	inject := func(ctx context.Context, n *ProxyNetwork, node, _ *Node) error {
		others := []*Process{nil}
		for _, other := range n.cluster.Nodes {
			others = append(others, other.Process)
		}
		return n.impairNode(ctx, fault, node, others...)
	}
	return GrayFailure{Name: name, StatusText: "slow-network", IsEntrySlow: true, Inject: inject}
}

func (n *ProxyNetwork) impairNode(ctx context.Context, fault LinkFault, node *Node, others ...*Process) error {
	var links []Link
	for _, other := range others {
		links = append(links, Link{node.Process, other}, Link{other, node.Process})
	}
	n.ImpairLinks(links, fault)
	<-ctx.Done()
	n.HealLinks()
	return nil
}

// throttleProcess lets the node run for a fifth of the time, as a CPU quota does.
func throttleProcess(ctx context.Context, _ *ProxyNetwork, node, _ *Node) error {
	const runTime = 22 * time.Millisecond
	return node.Throttle(ctx, runTime, 4*runTime)
}

// Throttle pauses the node for pauseTime after each runTime, until ctx ends.
func (n *Node) Throttle(ctx context.Context, runTime, pauseTime time.Duration) (err error) {
	for ; ctx.Err() == nil && err == nil; time.Sleep(runTime) {
		err = n.Pause()
		time.Sleep(pauseTime)
		err = errors.Join(err, n.Resume())
	}
	return err
}

// delaySyncs adds 100 ms to each sync.
func delaySyncs(ctx context.Context, _ *ProxyNetwork, node, _ *Node) error {
	if !node.InterceptsSyncs {
		return fmt.Errorf("%s was started without InterceptsSyncs", node.Name)
	}
	node.syncDelay.Store(int64(100 * time.Millisecond))
	<-ctx.Done()
	node.syncDelay.Store(0)
	return nil
}

// CheckSyncInterception returns an error if the system does not support Process.InterceptsSyncs.
func CheckSyncInterception() error {
	exited := make(chan struct{})
	close(exited)
	return interceptSyncs(func() error { return nil }, nil, exited)
}
