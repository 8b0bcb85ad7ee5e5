package router

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/kvtest"
)

func TestNodeClosesIdleConnectionsAbovePoolSize(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		const nodeCount = 3 * poolSize
		var addresses []string
		for index := range nodeCount {
			addresses = append(addresses, fmt.Sprint("m", index+1))
		}
		cluster := kvtest.NewCluster(keyspace.ClusterID{1}, addresses...)
		for index, address := range addresses {
			f.setHandler(address, cluster.GetHandler(keyspace.NodeID(index+1)))
		}
		r := New(Options{Scheduler: f.scheduler, Dialer: f, Local: cluster.GetHandler(1), LocalAddress: addresses[0]})
		callNode := func(index int) {
			startTime := time.Now()
			if _, err := CallAddress(r, kv.GetRoutes, addresses[index], kv.GetRoutesRequest{}, startTime.Add(time.Minute)); err != nil || time.Since(startTime) > 0 {
				t.Fatalf("the call to %s took %s with error %v, expected no delay", addresses[index], time.Since(startTime), err)
			}
		}
		for round := 1; round <= 2; round++ {
			for index := range nodeCount {
				callNode(index)
			}
			for range 2 * idleTicks {
				callNode(1)
				time.Sleep(tickInterval)
			}
			// The local connection is not in the pool.
			if count := len(r.listConnections()); count != poolSize+1 {
				t.Fatalf("round %d left %d connections, expected %d", round, count, poolSize+1)
			}
		}
		if dialCount := len(f.streams[addresses[1]]); dialCount != 1 {
			t.Fatalf("the busy node was dialed %d times, expected once", dialCount)
		}
	})
}
