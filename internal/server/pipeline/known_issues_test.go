package pipeline

import (
	"sync"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
)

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
