package pipeline

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"
)

func listObjectKeys(prefix string, objectCount, keysPerObject int) (keys [][]byte) {
	for index := range objectCount {
		keys = append(keys, listKeys(fmt.Sprint(prefix, index), keysPerObject)...)
	}
	return keys
}

func TestUnreadableObjectsDoNotFailOtherColdKeysOfABatch(t *testing.T) {
	for _, test := range []struct {
		namesObjects               bool
		objectCount, keysPerObject int
	}{{false, 1, 100}, {true, 1, 9000}, {true, 150, 60}} {
		runWithNode(t, 0, 10, func(n *testNode) {
			n.namesObjects, n.bucketLatency = test.namesObjects, 30*time.Millisecond
			if count := n.runBatch(slices.Concat(listObjectKeys("cold-silent", test.objectCount, test.keysPerObject), listKeys("cold", 100)), 3*time.Second); count != 100 {
				t.Errorf("%+v: %d keys were read, expected 100", test, count)
			}
		})
	}
}

func TestUnreadableObjectsOfAPipelineShareOneTimeout(t *testing.T) {
	runWithNode(t, 0, 10, func(n *testNode) {
		n.namesObjects, n.bucketLatency = true, 30*time.Millisecond
		startTime := time.Now()
		count := n.runGets(slices.Concat(listObjectKeys("cold-silent", 5, 400), listKeys("cold", 2000)))
		if elapsed := time.Since(startTime); count != 2000 || elapsed > testTimeout+time.Second {
			t.Errorf("%d keys were read in %s, expected 2000 in %s", count, elapsed, testTimeout)
		}
	})
}

func TestOverdueReadsOfAllBatchesAreBounded(t *testing.T) {
	runWithNode(t, 0, 10, func(n *testNode) {
		const callerCount, maxRequestCount = 8, 512
		n.namesObjects = true
		var callers sync.WaitGroup
		for index := range callerCount {
			callers.Go(func() { n.runBatch(listObjectKeys(fmt.Sprint("cold-silent", index, "-"), 1000, 1), 3*time.Second) })
		}
		callers.Wait()
		n.mutex.Lock()
		defer n.mutex.Unlock()
		if n.silentRequestCount > maxRequestCount {
			t.Errorf("the bucket got %d requests, expected at most %d", n.silentRequestCount, maxRequestCount)
		}
	})
}

func TestSlowOrThrottledBucketServesAllKeysOfNamedObjects(t *testing.T) {
	for _, bucket := range []struct{ interval, latency time.Duration }{{0, 3 * time.Second}, {time.Second / 40, 100 * time.Millisecond}} {
		for _, objectCount := range []int{1, 30, 1500} {
			runWithNode(t, 0, 10, func(n *testNode) {
				n.namesObjects, n.bucketInterval, n.bucketLatency = true, bucket.interval, bucket.latency
				if count := n.runMultiGet(listObjectKeys("cold", objectCount, 1500/objectCount)); count != 1500 {
					t.Errorf("%+v: %d keys of %d objects were read, expected 1500", bucket, count, objectCount)
				}
			})
		}
	}
}
