package pipeline

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

func TestManyUnreadableKeysDoNotUseUpTheDeadlineOfABatch(t *testing.T) {
	for _, prefix := range []string{"cold", "down"} {
		runWithNode(t, 0, 10, func(n *testNode) {
			n.bucketLatency = time.Hour
			if count := n.runBatch(slices.Concat(listKeys(prefix, 3000), listKeys("hot", 300)), 200*time.Millisecond); count != 300 {
				t.Errorf("%d keys were read after 3000 %s keys, expected 300", count, prefix)
			}
		})
	}
}

func TestRangeWithoutLeaderDoesNotFailColdKeys(t *testing.T) {
	runWithNode(t, 0, 10, func(n *testNode) {
		n.bucketLatency = 30 * time.Millisecond
		if count := n.runBatch(slices.Concat(listKeys("down", 1000), listKeys("cold", 1000)), time.Second); count != 1000 {
			t.Errorf("%d keys were read, expected 1000", count)
		}
	})
}

func TestUnreadableKeysOfAPipelineShareOneTimeout(t *testing.T) {
	runWithNode(t, 0, 10, func(n *testNode) {
		n.bucketLatency = time.Hour
		startTime := time.Now()
		count := n.runGets(slices.Concat(listKeys("cold", 2000), listKeys("down", 1000), listKeys("hot", 100)))
		if elapsed := time.Since(startTime); count != 100 || elapsed < testTimeout || elapsed > testTimeout+time.Second {
			t.Errorf("%d keys were read in %s, expected 100 in %s", count, elapsed, testTimeout)
		}
		if count := n.requestCount; count > 512 {
			t.Errorf("the bucket got %d requests, expected at most a window of 512", count)
		}
	})
}

func TestConcurrentPipelinesDoNotTimeOutOnThrottledBucket(t *testing.T) {
	checkThrottledReads(t, 3*time.Second, (*testNode).runGets)
}

func TestConcurrentBatchesDoNotFillTheQueueOfThrottledBucket(t *testing.T) {
	checkThrottledReads(t, 3*time.Second, func(n *testNode, keys [][]byte) int { return n.runBatch(keys, time.Minute) })
}

func TestConcurrentMultiGetsDoNotTimeOutOnThrottledBucket(t *testing.T) {
	checkThrottledReads(t, testTimeout/2, (*testNode).runMultiGet)
}

func checkThrottledReads(t *testing.T, coldReadTimeout time.Duration, readKeys func(*testNode, [][]byte) (successCount int)) {
	const callerCount, readCount = 8, 800
	runWithNode(t, 1<<30, 34_000, func(n *testNode) {
		n.bucketInterval = time.Second / 200
		var callers sync.WaitGroup
		for index := range callerCount {
			callers.Go(func() {
				if count := readKeys(n, listKeys(fmt.Sprint("cold", index), readCount)); count != readCount {
					t.Errorf("caller %d read %d keys, expected %d", index, count, readCount)
				}
			})
		}
		for index := range 30 {
			time.Sleep(time.Second)
			for prefix, timeout := range map[string]time.Duration{"hot": 100 * time.Millisecond, "cold-single": coldReadTimeout} {
				if n.runBatch(listKeys(fmt.Sprint(prefix, index), 1), timeout) != 1 {
					t.Errorf("%s read %d of another caller took more than %s", prefix, index, timeout)
				}
			}
		}
		if callers.Wait(); n.requestCount > callerCount*readCount*5/4 {
			t.Errorf("the bucket got %d requests for %d keys", n.requestCount, callerCount*readCount)
		}
	})
}

func TestLatencyOfTheBucketDoesNotShrinkItsWindow(t *testing.T) {
	runWithNode(t, 0, 10, func(n *testNode) {
		n.bucketLatency = 3 * time.Second
		if count := n.runBatch(listKeys("cold", 1500), 30*time.Second); count != 1500 {
			t.Errorf("%d keys were read, expected 1500", count)
		}
	})
}

func TestReadThatTimesOutWhileItsLaneIsServedIsRepeated(t *testing.T) {
	const keyCount = 2000
	runWithNode(t, 0, 10, func(n *testNode) {
		// The other keys take about 15 s. The first is answered after its timeout, as if it had queued behind those of other nodes.
		n.bucketInterval = 15 * time.Second / keyCount
		keys := listKeys("cold", keyCount)
		n.responseTimes[string(keys[0])] = time.Now().Add(testTimeout + 2*time.Second)
		if count := n.runMultiGet(keys); count != keyCount {
			t.Errorf("%d keys were read, expected %d", count, keyCount)
		}
	})
}

func TestRangeWithoutMajorityDoesNotFailKeysOfARangeThatElects(t *testing.T) {
	runWithNode(t, 0, 10, func(n *testNode) {
		n.electionTime = time.Now().Add(3 * time.Second)
		if count := n.runGets(slices.Concat(listKeys("down", 1000), listKeys("electing", 100))); count != 100 {
			t.Errorf("%d keys were read, expected 100", count)
		}
	})
}

func TestRangeWithoutMajorityDoesNotFailElectingRangeOfABatch(t *testing.T) {
	runWithNode(t, 0, 10, func(n *testNode) {
		n.electionTime = time.Now().Add(3 * time.Second)
		if count := n.runBatch(slices.Concat(listKeys("down", 9000), listKeys("electing", 1000)), testTimeout); count != 1000 {
			t.Errorf("%d keys were read, expected 1000", count)
		}
	})
}

func TestQueuedKeysOfABatchWaitUntilItsDeadline(t *testing.T) {
	runWithNode(t, 0, 10, func(n *testNode) {
		n.electionTime = time.Now().Add(testTimeout - maxRereadDuration/2)
		if count := n.runBatch(listKeys("electing", 1000), testTimeout); count != 1000 {
			t.Errorf("%d keys were read, expected 1000", count)
		}
	})
}

func TestPipelineBehindTheBacklogOfASuddenThrottleWaitsForItsTurn(t *testing.T) {
	runWithNode(t, 0, 10, func(n *testNode) {
		n.bucketLatency = 100 * time.Millisecond
		var callers sync.WaitGroup
		defer callers.Wait()
		callers.Go(func() { n.runBatch(listKeys("cold", kv.MaxBatchCount), 30*time.Second) })
		time.Sleep(1550 * time.Millisecond)
		n.mutex.Lock()
		n.bucketInterval = time.Second / 40
		n.mutex.Unlock()
		time.Sleep(500 * time.Millisecond)
		if count := n.runGets(listKeys("cold-later", 100)); count != 100 {
			t.Errorf("%d keys were read, expected 100", count)
		}
	})
}
