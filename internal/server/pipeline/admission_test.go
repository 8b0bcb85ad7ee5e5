package pipeline

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/responsebudget"
)

const testMemoryLimit = 128 << 20

func requireHeapWithinLimit(t *testing.T) {
	var statistics runtime.MemStats
	runtime.GC()
	if runtime.ReadMemStats(&statistics); statistics.HeapAlloc > testMemoryLimit/2 {
		t.Errorf("the heap has %d bytes, expected at most half of the memory limit of %d", statistics.HeapAlloc, testMemoryLimit)
	}
}

func TestBatchesOfSmallValuesStayWithinMemoryLimit(t *testing.T) {
	for keyCount, batchCount := range map[int]int{4000: 40, 400: 400} {
		runWithNode(t, testMemoryLimit, responsebudget.MaxUnreservedSize, func(n *testNode) {
			var callers sync.WaitGroup
			defer callers.Wait()
			keys, isReading := listKeys("hot", keyCount), make(chan struct{})
			defer close(isReading)
			for range batchCount {
				callers.Go(func() {
					successCount := 0
					options := n.newOptions(&successCount)
					countSuccesses := options.Deliver
					options.Deliver = func(steps []*Step) { <-isReading; countSuccesses(steps) }
					options.Timeout, options.Reservation = testTimeout, options.Account.NewReservation()
					defer options.Reservation.Release()
					if RunCommand(context.Background(), options, kv.Request{Kind: kv.KindGet}, keys, true); successCount != keyCount {
						t.Errorf("%d keys were read, expected %d", successCount, keyCount)
					}
				})
			}
			time.Sleep(time.Second)
			requireHeapWithinLimit(t)
		})
	}
}

func TestKeysOfWaitingBatchesStayWithinMemoryLimit(t *testing.T) {
	const batchCount, hotCount = 50, 10
	for _, prefix := range []string{"cold", "down"} {
		runWithNode(t, testMemoryLimit, 10, func(n *testNode) {
			n.bucketLatency = time.Hour
			var callers sync.WaitGroup
			defer callers.Wait()
			keys := slices.Concat(listKeys(prefix, kv.MaxBatchCount-hotCount), listKeys("hot", hotCount))
			for range batchCount {
				callers.Go(func() {
					if count := n.runBatch(keys, 30*time.Second); count != hotCount {
						t.Errorf("%d keys were read among %s ones, expected %d", count, prefix, hotCount)
					}
				})
			}
			time.Sleep(time.Second)
			requireHeapWithinLimit(t)
		})
	}
}

func TestBatchesThatWaitForTheBucketDoNotKeepHotBatchesQueued(t *testing.T) {
	const keyCount = 5000
	runWithNode(t, testMemoryLimit, 10, func(n *testNode) {
		n.bucketInterval = time.Second / 500
		var callers sync.WaitGroup
		defer callers.Wait()
		for index := range 4 {
			callers.Go(func() {
				if count := n.runBatch(listKeys(fmt.Sprint("cold", index), keyCount), time.Minute); count != keyCount {
					t.Errorf("cold batch %d read %d keys, expected %d", index, count, keyCount)
				}
			})
		}
		time.Sleep(time.Second)
		if count := n.runBatch(listKeys("hot", keyCount), time.Second); count != keyCount {
			t.Errorf("the hot batch read %d keys, expected %d", count, keyCount)
		}
	})
}

func TestBatchThatQueuesUntilItsDeadlineStillReadsItsHotKeys(t *testing.T) {
	const keyCount = 5000
	runWithNode(t, testMemoryLimit, 10, func(n *testNode) {
		n.bucketInterval = time.Second / 100
		var callers sync.WaitGroup
		defer callers.Wait()
		for index := range 4 {
			callers.Go(func() {
				if count := n.runBatch(slices.Concat(listKeys(fmt.Sprint("cold", index), keyCount), listKeys("hot", keyCount)), 10*time.Second); count < keyCount {
					t.Errorf("batch %d read %d keys, expected at least the %d hot ones", index, count, keyCount)
				}
			})
		}
	})
}

func TestMultiGetsQueueForAsLongAsTheBucketServes(t *testing.T) {
	const keyCount = 5000
	runWithNode(t, testMemoryLimit, 10, func(n *testNode) {
		n.bucketInterval = time.Second / 400
		var callers sync.WaitGroup
		defer callers.Wait()
		for index := range 4 {
			callers.Go(func() {
				if count := n.runMultiGet(listKeys(fmt.Sprint("cold", index), keyCount)); count != keyCount {
					t.Errorf("command %d read %d keys, expected %d", index, count, keyCount)
				}
			})
		}
	})
}
