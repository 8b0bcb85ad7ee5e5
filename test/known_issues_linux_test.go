package test

import (
	"crypto/rand"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/testcheck"
)

func TestKnownIssueLargeWritesExceedMinimumMemoryLimit(t *testing.T) {
	const memoryLimit, callerCount, maxRoundCount = 128 << 20, 30, 10
	skipUnlessLong(t)
	c := startCluster(t, clusterOptions{nodeArguments: []string{"--memory-limit", "128MiB"}})
	isExceeded := func() bool {
		for _, node := range c.Nodes {
			process, err := procfs.NewProc(node.GetPID())
			requireNoError(t, err)
			status, err := process.NewStatus()
			requireNoError(t, err)
			if status.RssAnon > memoryLimit {
				return true
			}
		}
		return false
	}
	testcheck.ExpectTriggeredFailure(t, "a node exceeds its memory limit", func(isValueLarge bool) (hasFailed bool) {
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
			hasFailed = isExceeded()
		}
		return hasFailed
	})
}
