package test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"google.golang.org/grpc"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
)

// largeReads is a cluster with values of the largest size, under the keys "0" and up. Every other one compresses well.
type largeReads struct {
	*testCluster
	values      [][]byte
	callerCount int
}

// readConcurrently accepts refusals, which are the documented answer to overload.
func (r *largeReads) readConcurrently(api keyValueAPI) {
	var callers sync.WaitGroup
	var successCount atomic.Int64
	startTime := time.Now()
	for index := range r.callerCount {
		callers.Go(func() {
			index %= len(r.values)
			value, err := api.get(newOperationContext(r.t), fmt.Append(nil, index))
			if bytes.Equal(value, r.values[index]) {
				successCount.Add(1)
			} else if err == nil || !strings.Contains(strings.ToLower(err.Error()), "unavailable") {
				r.t.Errorf("%s: key %d gave %d other bytes and %v", api.name, index, len(value), err)
			}
		})
	}
	if callers.Wait(); successCount.Load() == 0 {
		r.t.Errorf("%s: no read succeeded", api.name)
	}
	r.t.Logf("%s: %d of %d reads succeeded in %s", api.name, successCount.Load(), r.callerCount, time.Since(startTime))
}

// requestWithoutReading leaves RESP and gRPC responses unread until the test ends.
func (r *largeReads) requestWithoutReading(node *devcluster.Node) {
	grpcConnection := dialGRPC(r.t, node)
	for index := range r.callerCount {
		key := fmt.Sprint(index % len(r.values))
		stream, err := grpcConnection.NewStream(r.t.Context(), &grpc.StreamDesc{}, tierkvv1.KV_Get_FullMethodName)
		requireNoError(r.t, err)
		requireNoError(r.t, stream.SendMsg(&tierkvv1.GetRequest{Key: []byte(key)}))
		connection, err := net.Dial("tcp", node.RESPAddress)
		requireNoError(r.t, err)
		r.t.Cleanup(func() { _ = connection.Close() })
		_, err = io.WriteString(connection, "GET "+key+"\r\nGET "+key+"\r\n")
		requireNoError(r.t, err)
	}
}

func (r *largeReads) requirePeakMemory(description string, limit uint64) {
	for _, node := range r.Nodes {
		process, err := procfs.NewProc(node.GetPID())
		requireNoError(r.t, err)
		status, err := process.NewStatus()
		requireNoError(r.t, err)
		r.t.Logf("after %s, %s has peaked at %d MiB", description, node.Name, status.VmHWM>>20)
		if status.VmHWM > limit {
			r.t.Fatalf("expected at most %d MiB", limit>>20)
		}
	}
}

func TestLargeReadsStayWithinMemoryLimit(t *testing.T) {
	const memoryLimit = 512 << 20
	if !*isFullSize {
		t.Skip("needs -full")
	}
	r := &largeReads{values: make([][]byte, 64), callerCount: 2000}
	r.testCluster = startCluster(t, clusterOptions{
		settings: []string{"auto_split=false"}, nodeArguments: []string{"--memory-limit", "512MiB"},
	})
	goClient := r.connectClient(r.Nodes[0].Address)
	for index := range r.values {
		r.values[index] = make([]byte, client.MaxValueSize)
		_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(r.values[index][:client.MaxValueSize>>(index%2*16)])
		requireNoError(t, goClient.Put(newOperationContext(t), fmt.Append(nil, index), r.values[index]))
	}
	requireNoError(t, goClient.Put(newOperationContext(t), []byte("small"), make([]byte, 2000)))
	apis := listNetworkAPIs(t, goClient, r.Nodes[0])
	scans := keyValueAPI{name: "scan", get: func(ctx context.Context, key []byte) ([]byte, error) {
		for entry, err := range goClient.Scan(ctx, client.ScanOptions{Start: key, Limit: 1}) {
			return entry.Value, err
		}
		return nil, client.ErrNotFound
	}}
	for _, tier := range []struct {
		name, command string
		apis          []keyValueAPI
	}{
		{"memtables", "", apis},
		{"hot tables", "range tier", []keyValueAPI{apis[0], scans}},
		{"the bucket", "range tier --evict", []keyValueAPI{apis[0], scans}},
	} {
		for _, api := range tier.apis {
			if tier.command != "" {
				r.runCommand(strings.Fields(tier.command)...)
			}
			r.readConcurrently(api)
			r.requirePeakMemory(api.name+" reads from "+tier.name, memoryLimit)
		}
	}

	r.requestWithoutReading(r.Nodes[0])
	r.readConcurrently(apis[0])
	for _, api := range apis {
		_, err := api.get(newOperationContext(t), []byte("small"))
		requireNoError(t, err)
	}
	r.requirePeakMemory("unread responses", memoryLimit)
}
