package test

import (
	"crypto/rand"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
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
	for index, status := range c.readProcessStatuses(t) {
		if t.Logf("the node at index %d has a peak RSS of %d MiB", index, status.VmHWM>>20); status.VmHWM > memoryLimit {
			t.Errorf("that exceeds the limit of %d MiB", memoryLimit>>20)
		}
	}
}
