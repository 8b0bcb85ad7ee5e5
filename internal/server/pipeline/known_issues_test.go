package pipeline

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

func TestKnownIssueUnreadableObjectsFailOtherColdKeysOfABatch(t *testing.T) {
	testcheck.ExpectTriggeredFailure(t, "readable cold keys of a batch are not sent before its deadline", func(isWindowFilled bool) (hasFailed bool) {
		unreadableCount := router.MinBucketReadCount
		if isWindowFilled {
			unreadableCount = 100
		}
		runWithNode(t, 0, 10, func(n *testNode) {
			hasFailed = n.runBatch(slices.Concat(listKeys("cold-silent", unreadableCount), listKeys("cold", 100)), 3*time.Second) < 100
		})
		return hasFailed
	})
}

func TestKnownIssueSlowClientsKeepLargeBatchesQueued(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	testcheck.ExpectTriggeredFailure(t, "a batch of hot keys gets no memory before its deadline", func(hasSecondClient bool) (hasFailed bool) {
		runWithNode(t, testMemoryLimit, 10, func(n *testNode) {
			var callers sync.WaitGroup
			defer callers.Wait()
			isReading := make(chan struct{})
			defer close(isReading)
			// A client that reads steadily is never closed.
			if startBlockedDelivery(n, &callers, isReading, func() {}); hasSecondClient {
				startBlockedDelivery(n, &callers, isReading, func() {})
			}
			hasFailed = n.runBatch(listKeys("hot", kv.MaxBatchCount), testTimeout) < kv.MaxBatchCount
		})
		return hasFailed
	})
}

func TestKnownIssueSuddenThrottleFailsSingleReads(t *testing.T) {
	testcheck.ExpectTriggeredFailure(t, "a single cold read times out behind the reads of a batch", func(isSudden bool) (hasFailed bool) {
		runWithNode(t, 0, 10, func(n *testNode) {
			// One node's window takes as long at 40 requests a second as those of five nodes at 200.
			const throttledInterval = time.Second / 40
			if n.bucketLatency = 100 * time.Millisecond; !isSudden {
				n.bucketInterval = throttledInterval
			}
			var callers sync.WaitGroup
			defer callers.Wait()
			callers.Go(func() { n.runBatch(listKeys("cold", kv.MaxBatchCount), 20*time.Second) })
			time.Sleep(1550 * time.Millisecond)
			n.mutex.Lock()
			n.bucketInterval = throttledInterval
			n.mutex.Unlock()
			time.Sleep(500 * time.Millisecond)
			hasFailed = n.runGets(listKeys("cold-single", 1)) == 0
		})
		return hasFailed
	})
}
