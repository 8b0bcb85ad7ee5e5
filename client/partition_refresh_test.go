package client

import (
	"context"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/routing/kvtest"
	"github.com/curlew-grid/tierkv/internal/server/rpctest"
)

func TestPlanPartitionsSkipsStoppedNode(t *testing.T) {
	listener, stoppedListener := rpctest.Listen(t), rpctest.Listen(t)
	cluster := kvtest.NewCluster(keyspace.ClusterID{1}, listener.Addr().String(), stoppedListener.Addr().String())
	serveHandler(t, listener, cluster.GetHandler(1))
	requireError(t, stoppedListener.Close(), nil)
	client := connectToEndpoints(t, listener.Addr().String())
	// A stall of the test process can delay one call, but a wait for the node delays each.
	minDuration := refreshTimeout
	for range 3 {
		startTime := time.Now()
		_, err := client.PlanPartitions(t.Context(), nil, 2)
		requireError(t, err, nil)
		minDuration = min(minDuration, time.Since(startTime))
	}
	if minDuration >= refreshTimeout {
		t.Errorf("each call waited for refreshTimeout (%s)", refreshTimeout)
	}
}

func TestPlanPartitionsSucceedsWithUnresponsiveNodeAndShortDeadline(t *testing.T) {
	// silentListener completes TCP handshakes, but never reads.
	listener, silentListener := rpctest.Listen(t), rpctest.Listen(t)
	cluster := kvtest.NewCluster(keyspace.ClusterID{1}, listener.Addr().String(), silentListener.Addr().String())
	serveHandler(t, listener, cluster.GetHandler(1))
	client := connectToEndpoints(t, listener.Addr().String())
	ctx, cancel := context.WithTimeout(t.Context(), refreshTimeout)
	defer cancel()
	partitions, err := client.PlanPartitions(ctx, nil, 2)
	if requireError(t, err, nil); len(partitions) == 0 {
		t.Error("the partition map is empty")
	}
}
