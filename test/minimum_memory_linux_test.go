package test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/curlew-grid/tierkv/client"
)

func TestSmallRedisWritesStayWithinMinimumMemoryLimit(t *testing.T) {
	const memoryLimit, connectionCount, pipelineLength, roundCount = 128 << 20, 36, 2000, 5
	skipUnlessLong(t)
	c := startCluster(t, clusterOptions{nodeArguments: []string{"--memory-limit", "128MiB"}})
	redisClient, value := dialRedis(t, c.Nodes[0]), make([]byte, 600)
	_, _ = rand.Read(value)
	var successCount atomic.Int64
	for round := range roundCount {
		var callers sync.WaitGroup
		for index := range connectionCount {
			callers.Go(func() {
				var keys [][]byte
				for keyIndex := range pipelineLength {
					keys = append(keys, fmt.Appendf(nil, "%d/%d/%d", round, index, keyIndex))
				}
				if setPipelined(newOperationContext(t), redisClient, keys, value) == nil {
					successCount.Add(1)
				}
			})
		}
		callers.Wait()
	}
	if successCount.Load() == 0 {
		t.Error("no pipeline succeeded")
	}
	c.checkPeakMemory(memoryLimit, true)
}

func TestLargeWritesStayWithinMinimumMemoryLimit(t *testing.T) {
	const memoryLimit, callerCount, roundCount = 128 << 20, 30, 2
	skipUnlessLong(t)
	c := startCluster(t, clusterOptions{nodeArguments: []string{"--memory-limit", "128MiB"}})
	value := make([]byte, client.MaxValueSize)
	_, _ = rand.Read(value)
	var callers sync.WaitGroup
	var successCount atomic.Int64
	for index := range callerCount {
		connected := c.connectClient(c.GetEndpoints()...)
		callers.Go(func() {
			for range roundCount {
				if connected.Put(newOperationContext(t), fmt.Append(nil, index), value) == nil {
					successCount.Add(1)
				}
			}
		})
	}
	if callers.Wait(); successCount.Load() < callerCount {
		t.Errorf("only %d puts succeeded", successCount.Load())
	}
	c.checkPeakMemory(memoryLimit, true)
}

func TestBusyRedisConnectionsStayWithinMinimumMemoryLimit(t *testing.T) {
	const memoryLimit, connectionCount, pipelineLength = 128 << 20, 1000, 100
	skipUnlessLong(t)
	c := startCluster(t, clusterOptions{nodeArguments: []string{"--memory-limit", "128MiB"}})
	var callers sync.WaitGroup
	var successCount atomic.Int64
	for index := range connectionCount {
		connection, err := net.Dial("tcp", c.Nodes[0].RESPAddress)
		requireNoError(t, err)
		callers.Go(func() {
			defer connection.Close()
			for keyIndex := range pipelineLength {
				_, _ = fmt.Fprintf(connection, "SET %d/%d %0600d\n", index, keyIndex, 0)
			}
			_, _ = io.WriteString(connection, "QUIT\n")
			replies, _ := io.ReadAll(connection)
			successCount.Add(int64(bytes.Count(replies, []byte("+OK"))))
		})
	}
	callers.Wait()
	// Each connection also gets a reply to its QUIT.
	if t.Logf("%d replies were OK", successCount.Load()); successCount.Load() <= connectionCount {
		t.Error("no write succeeded")
	}
	c.checkPeakMemory(memoryLimit, true)
}

// checkPeakMemory leaves out the pages of the executable, which a cgroup can reclaim, unless includesFiles is set.
func (c *testCluster) checkPeakMemory(memoryLimit uint64, includesFiles bool) {
	c.t.Helper()
	for _, node := range c.Nodes {
		status := c.readProcessStatus(node)
		c.t.Logf("%s has a peak RSS of %d MiB, and %d MiB of mapped files", node.Name, status.VmHWM>>20, status.RssFile>>20)
		if status.VmHWM-status.RssFile > memoryLimit || includesFiles && status.VmHWM > memoryLimit {
			c.t.Errorf("that exceeds the limit of %d MiB", memoryLimit>>20)
		}
	}
}
