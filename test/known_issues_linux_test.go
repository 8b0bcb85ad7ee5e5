package test

import (
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
)

func (c *testCluster) readProcessStatuses(t *testing.T) (statuses []procfs.ProcStatus) {
	for _, node := range c.Nodes {
		process, err := procfs.NewProc(node.GetPID())
		requireNoError(t, err)
		status, err := process.NewStatus()
		requireNoError(t, err)
		statuses = append(statuses, status)
	}
	return statuses
}

func TestKnownIssueLargeWritesExceedMinimumMemoryLimit(t *testing.T) {
	const memoryLimit, callerCount, maxRoundCount = 128 << 20, 30, 10
	skipUnlessLong(t)
	c := startCluster(t, clusterOptions{nodeArguments: []string{"--memory-limit", "128MiB"}})
	testcheck.ExpectIntermittentFailure(t, "a node exceeds its memory limit", func(isValueLarge bool) (hasFailed bool) {
		value := make([]byte, 10_000)
		if isValueLarge {
			value = make([]byte, client.MaxValueSize)
		}
		_, _ = rand.Read(value)
		var callers sync.WaitGroup
		var isDone atomic.Bool
		var finishedCount atomic.Int64
		defer callers.Wait()
		defer isDone.Store(true)
		for index := range callerCount {
			callers.Go(func() {
				defer finishedCount.Add(1)
				for round := 0; round < maxRoundCount && !isDone.Load(); round++ {
					_ = c.client.Put(newOperationContext(t), fmt.Append(nil, index), value)
				}
			})
		}
		for ; !hasFailed && finishedCount.Load() < callerCount; time.Sleep(10 * time.Millisecond) {
			hasFailed = slices.ContainsFunc(c.readProcessStatuses(t), func(status procfs.ProcStatus) bool { return status.VmHWM > memoryLimit })
		}
		return hasFailed
	})
}

func TestKnownIssueBusyRedisConnectionsExceedMinimumMemoryLimit(t *testing.T) {
	const memoryLimit, pipelineLength = 128 << 20, 100
	skipUnlessLong(t)
	c := startCluster(t, clusterOptions{nodeArguments: []string{"--memory-limit", "128MiB"}})
	testcheck.ExpectIntermittentFailure(t, "a node's peak RSS exceeds its memory limit", func(hasManyConnections bool) bool {
		connectionCount := 1
		if hasManyConnections {
			connectionCount = 1000
		}
		var callers sync.WaitGroup
		for index := range connectionCount {
			connection, err := net.Dial("tcp", c.Nodes[0].RESPAddress)
			requireNoError(t, err)
			callers.Go(func() {
				defer connection.Close()
				for keyIndex := range pipelineLength {
					_, _ = fmt.Fprintf(connection, "SET %d/%d %0600d\n", index, keyIndex, 0)
				}
				_, _ = io.WriteString(connection, "QUIT\n")
				_, _ = io.Copy(io.Discard, connection)
			})
		}
		callers.Wait()
		return c.readProcessStatuses(t)[0].VmHWM > memoryLimit
	})
}
