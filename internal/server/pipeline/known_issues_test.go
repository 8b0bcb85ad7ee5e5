package pipeline

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
)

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

func TestKnownIssueUnreadableObjectsFailOtherColdKeysOfABatch(t *testing.T) {
	testcheck.ExpectTriggeredFailure(t, "readable cold keys of a batch are not sent before its deadline", func(wasBucketSlow bool) (hasFailed bool) {
		runWithNode(t, 0, 10, func(n *testNode) {
			if n.namesObjects = true; wasBucketSlow {
				n.responseTimes["cold-earlier/0"] = time.Now().Add(2 * time.Second)
				n.runBatch(listKeys("cold-earlier", 5), testTimeout)
			}
			hasFailed = n.runBatch(slices.Concat(listObjectKeys("cold-silent", 10, 100), listKeys("cold", 100)), 3*time.Second) < 100
		})
		return hasFailed
	})
}
