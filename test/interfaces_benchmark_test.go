package test

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
)

const benchmarkKeyCount = 96

func getBenchmarkKey(index int64) []byte { return fmt.Appendf(nil, "%02d", index%benchmarkKeyCount) }

// startBenchmarkCluster starts three nodes with six ranges.
func startBenchmarkCluster(b *testing.B) (*devcluster.Cluster, *client.Client) {
	requireSuccess := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	program, err := buildProgramOnce()
	requireSuccess(err)
	cluster, err := devcluster.Start(b.Context(), devcluster.Options{Program: program, DataDirectory: b.TempDir(), NodeCount: 3})
	requireSuccess(err)
	b.Cleanup(func() { _ = cluster.Close() })
	requireSuccess(admin.SplitKeys(cluster.GetRouter(), []keyspace.Key{"16", "32", "48", "64", "80"}, getDeadline()))
	requireSuccess(admin.WaitUntilBalanced(cluster.GetRouter(), getDeadline()))
	goClient, err := client.Connect(b.Context(), client.Config{Endpoints: cluster.GetEndpoints()})
	requireSuccess(err)
	b.Cleanup(func() { _ = goClient.Close() })
	return cluster, goClient
}

// BenchmarkInterfaces times closed-loop calls on three nodes and six ranges. gRPC and RESP use one node, which forwards two thirds of them.
func BenchmarkInterfaces(b *testing.B) {
	cluster, goClient := startBenchmarkCluster(b)
	apis := listNetworkAPIs(b, goClient, cluster.Nodes[0])
	for _, load := range []struct{ valueSize, callerCount int }{{128, 1}, {128, 64}, {1 << 20, 1}, {1 << 20, 8}} {
		value := make([]byte, load.valueSize)
		_, _ = rand.Read(value)
		for index := range int64(benchmarkKeyCount) {
			if err := goClient.Put(b.Context(), getBenchmarkKey(index), value); err != nil {
				b.Fatal(err)
			}
		}
		for _, api := range apis {
			name := fmt.Sprintf("size=%d/callers=%d/%s/", load.valueSize, load.callerCount, api.name)
			b.Run(name+"get", func(b *testing.B) {
				runCallers(b, load.callerCount, load.valueSize, func(ctx context.Context, key []byte) error {
					_, err := api.get(ctx, key)
					return err
				})
			})
			b.Run(name+"put", func(b *testing.B) {
				runCallers(b, load.callerCount, load.valueSize, func(ctx context.Context, key []byte) error { return api.put(ctx, key, value) })
			})
		}
	}
}

func runCallers(b *testing.B, callerCount, valueSize int, call func(ctx context.Context, key []byte) error) {
	b.SetBytes(int64(valueSize))
	var callCount atomic.Int64
	var callers sync.WaitGroup
	for range callerCount {
		callers.Go(func() {
			for index := callCount.Add(1); index <= int64(b.N); index = callCount.Add(1) {
				if err := call(b.Context(), getBenchmarkKey(index)); err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	callers.Wait()
}
