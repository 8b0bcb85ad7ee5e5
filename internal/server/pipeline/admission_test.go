package pipeline

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"
	"unsafe"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/routing/responsebudget"
)

const testMemoryLimit = 128 << 20

func requireHeapWithinLimit(t *testing.T) {
	var statistics runtime.MemStats
	runtime.GC()
	if runtime.ReadMemStats(&statistics); statistics.HeapAlloc > testMemoryLimit/2 {
		t.Errorf("the heap has %d bytes, expected at most half of the memory limit of %d", statistics.HeapAlloc, testMemoryLimit)
	}
}

func startCallers(callerCount int, runCaller func(index int)) *sync.WaitGroup {
	var callers sync.WaitGroup
	for index := range callerCount {
		callers.Go(func() { runCaller(index) })
	}
	return &callers
}

func requireHotBatch(t *testing.T, n *testNode, keyCount int, timeout time.Duration) {
	t.Helper()
	if count := n.runBatch(listKeys("hot", keyCount), timeout); count != keyCount {
		t.Errorf("the hot batch read %d keys, expected %d", count, keyCount)
	}
}

// runDeletion deletes as a DEL does.
func (n *testNode) runDeletion(keys [][]byte) (successCount int) {
	return n.runDeletionWithStop(keys, nil)[kv.StatusOK]
}

func (n *testNode) runDeletionWithStop(keys [][]byte, getStopDeadline func() time.Time) map[kv.Status]int {
	options, statusCounts := n.newOptions(nil), map[kv.Status]int{}
	options.Timeout, options.Reservation, options.GetStopDeadline = testTimeout, options.Account.NewReservation(), getStopDeadline
	defer options.Reservation.Release()
	options.Deliver = func(steps []*Step) {
		for _, s := range steps {
			statusCounts[s.Response.Status]++
		}
	}
	RunCommand(context.Background(), options, kv.Request{Kind: kv.KindDelete}, keys, false)
	return statusCounts
}

func TestBatchesOfSmallValuesStayWithinMemoryLimit(t *testing.T) {
	testcheck.SkipUnlessLong(t)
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
	testcheck.SkipUnlessLong(t)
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
		defer startCallers(4, func(index int) {
			if count := n.runBatch(listKeys(fmt.Sprint("cold", index), keyCount), time.Minute); count != keyCount {
				t.Errorf("cold batch %d read %d keys, expected %d", index, count, keyCount)
			}
		}).Wait()
		time.Sleep(time.Second)
		requireHotBatch(t, n, keyCount, time.Second)
	})
}

func TestBatchThatQueuesUntilItsDeadlineStillReadsItsHotKeys(t *testing.T) {
	const keyCount = 5000
	runWithNode(t, testMemoryLimit, 10, func(n *testNode) {
		n.bucketInterval = time.Second / 100
		defer startCallers(4, func(index int) {
			if count := n.runBatch(slices.Concat(listKeys(fmt.Sprint("cold", index), keyCount), listKeys("hot", keyCount)), 10*time.Second); count < keyCount {
				t.Errorf("batch %d read %d keys, expected at least the %d hot ones", index, count, keyCount)
			}
		}).Wait()
	})
}

func TestMultiGetsQueueForAsLongAsTheBucketServes(t *testing.T) {
	const keyCount = 5000
	runWithNode(t, testMemoryLimit, 10, func(n *testNode) {
		n.bucketInterval = time.Second / 400
		defer startCallers(4, func(index int) {
			if count := n.runMultiGet(listKeys(fmt.Sprint("cold", index), keyCount)); count != keyCount {
				t.Errorf("command %d read %d keys, expected %d", index, count, keyCount)
			}
		}).Wait()
	})
}

// startBlockedDelivery starts a command above the size of every pool, whose client reads nothing until isReading is closed.
func startBlockedDelivery(n *testNode, callers *sync.WaitGroup, isReading <-chan struct{}, closeConnection func()) {
	options := n.newOptions(nil)
	account := n.router.GetForwardingBudget().OpenAccount(closeConnection)
	options.Account, options.Timeout, options.Reservation = account, testTimeout, account.NewReservation()
	options.Deliver = func([]*Step) { account.SetSendingSize(1); <-isReading }
	callers.Go(func() {
		defer options.Reservation.Release()
		RunCommand(context.Background(), options, kv.Request{Kind: kv.KindGet}, listKeys("hot", 20_000), true)
	})
	time.Sleep(time.Second)
}

func runWithSlowClient(t *testing.T, run func(*testNode)) {
	runWithNode(t, testMemoryLimit, 10, func(n *testNode) {
		var callers sync.WaitGroup
		defer callers.Wait()
		isReading := make(chan struct{})
		defer close(isReading)
		startBlockedDelivery(n, &callers, isReading, func() { t.Error("a connection was closed that holds no memory for which others wait") })
		time.Sleep(5 * time.Second)
		run(n)
	})
}

func TestSlowClientDoesNotKeepOtherBatchesQueued(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	runWithSlowClient(t, func(n *testNode) {
		startCallers(20, func(int) { requireHotBatch(t, n, kv.MaxBatchCount, 5*time.Second) }).Wait()
	})
}

func TestStalledClientIsClosedWhenBatchesQueueForItsPool(t *testing.T) {
	runWithNode(t, testMemoryLimit, 10, func(n *testNode) {
		var callers sync.WaitGroup
		defer callers.Wait()
		isClosed := make(chan struct{})
		closeConnection := sync.OnceFunc(func() { close(isClosed) })
		defer closeConnection()
		startBlockedDelivery(n, &callers, isClosed, closeConnection)
		startBlockedDelivery(n, &callers, isClosed, closeConnection)
		requireHotBatch(t, n, kv.MaxBatchCount, 5*time.Second)
	})
}

func TestLargeBatchesWithFewColdKeysWaitConcurrently(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	const coldCount = 20
	runWithNode(t, 256<<20, 100, func(n *testNode) {
		n.bucketLatency = 500 * time.Millisecond
		defer startCallers(24, func(index int) {
			keys := slices.Concat(listKeys("hot", kv.MaxBatchCount-coldCount), listKeys(fmt.Sprint("cold", index), coldCount))
			if count := n.runBatch(keys, 10*time.Second); count != len(keys) {
				t.Errorf("batch %d read %d keys, expected %d", index, count, len(keys))
			}
		}).Wait()
	})
}

func TestKeyMemorySizeCoversAStep(t *testing.T) {
	if size := int64(unsafe.Sizeof(Step{})); size > responsebudget.GetKeyMemorySize(0) {
		t.Errorf("a Step has %d bytes, expected at most %d", size, responsebudget.GetKeyMemorySize(0))
	}
}

func TestWaitingDeletionsDoNotKeepHotBatchesQueued(t *testing.T) {
	runWithNode(t, testMemoryLimit, 10, func(n *testNode) {
		defer startCallers(3, func(index int) {
			n.runDeletion(listKeys(fmt.Sprint("cold-silent", index), kv.MaxBatchCount))
		}).Wait()
		time.Sleep(time.Second)
		requireHotBatch(t, n, kv.MaxBatchCount, time.Second)
	})
}

func TestAbandonedMultiGetStopsQueuing(t *testing.T) {
	const keyCount = 6000
	runWithNode(t, testMemoryLimit, 10, func(n *testNode) {
		n.bucketInterval = time.Second / 100
		var callers sync.WaitGroup
		defer callers.Wait()
		callers.Go(func() { n.runMultiGet(listKeys("cold", keyCount)) })
		time.Sleep(time.Second)
		// A waiter for the fast pool makes the command queue for the slow one.
		callers.Go(func() { time.Sleep(time.Second); n.runMultiGet(listKeys("hot", keyCount)) })
		options, startTime := n.newOptions(new(int)), time.Now()
		options.Timeout, options.Reservation, options.IsAbandoned = testTimeout, options.Account.NewReservation(), func() bool { return true }
		defer options.Reservation.Release()
		RunCommand(context.Background(), options, kv.Request{Kind: kv.KindGet}, listKeys("cold-abandoned", keyCount), true)
		if elapsed := time.Since(startTime); elapsed > 2*testTimeout {
			t.Errorf("the command took %s, expected at most %s", elapsed, 2*testTimeout)
		}
	})
}

func TestSlowClientDoesNotFailLargeDeletions(t *testing.T) {
	runWithSlowClient(t, func(n *testNode) {
		startCallers(4, func(index int) {
			if count := n.runDeletion(listKeys(fmt.Sprint("hot", index), kv.MaxBatchCount)); count != kv.MaxBatchCount {
				t.Errorf("command %d deleted %d keys, expected %d", index, count, kv.MaxBatchCount)
			}
		}).Wait()
	})
}

func requireStopAfterFirstPart(t *testing.T, n *testNode, partKeyCount int) {
	// The first part ends after the grace.
	n.bucketLatency = 100 * time.Millisecond
	now := time.Now()
	stopDeadline := now.Add(now.Sub(GetStopGraceEnd(now, testTimeout)) + n.bucketLatency/2)
	counts := n.runDeletionWithStop(listKeys("cold", kv.MaxBatchCount), func() time.Time { return stopDeadline })
	if counts[kv.StatusOK] != partKeyCount || counts[kv.StatusRetry] == 0 {
		t.Errorf("the status counts are %v, expected %d successes and a failure", counts, partKeyCount)
	}
}

func TestStopBetweenPartsOfADeletionDeliversItsResults(t *testing.T) {
	runWithNode(t, testMemoryLimit, 10, func(n *testNode) { requireStopAfterFirstPart(t, n, maxWriteCount) })
}

func TestStopBetweenSubdividedPartsOfADeletionDeliversItsResults(t *testing.T) {
	runWithNode(t, testMemoryLimit, 10, func(n *testNode) {
		// This fills the half of the immediate pool that parts above writePartKeyCount can use.
		if !n.newOptions(nil).Account.NewReservation().TryAddKeyMemory(testMemoryLimit / 16) {
			t.Fatal("the immediate pool has no room for testMemoryLimit/16")
		}
		requireStopAfterFirstPart(t, n, writePartKeyCount)
	})
}

func TestDeletionContinuesWhileItsPartsSucceed(t *testing.T) {
	runWithNode(t, testMemoryLimit, 10, func(n *testNode) {
		n.bucketLatency = testTimeout * 6 / 10
		if count := n.runDeletion(listKeys("cold", kv.MaxBatchCount)); count != kv.MaxBatchCount {
			t.Errorf("%d keys were deleted, expected %d", count, kv.MaxBatchCount)
		}
	})
}

func TestDeletionEndsOneTimeoutAfterItsLastSuccessfulPart(t *testing.T) {
	runWithNode(t, testMemoryLimit, 10, func(n *testNode) {
		n.bucketLatency = testTimeout * 6 / 10
		startTime, expectedDuration := time.Now(), n.bucketLatency+testTimeout
		counts := n.runDeletionWithStop(append(listKeys("cold", maxWriteCount), listKeys("cold-silent", 3*maxWriteCount)...), nil)
		if duration := time.Since(startTime); (duration-expectedDuration).Abs() > time.Second || counts[kv.StatusOK] != maxWriteCount || counts[kv.StatusUnknown] == 0 {
			t.Errorf("the status counts are %v after %s, expected %d successes and unknown outcomes after %s", counts, duration, maxWriteCount, expectedDuration)
		}
	})
}

func TestWaitForMemoryCountsTowardTheTimeoutOfADeletion(t *testing.T) {
	for _, holdDuration := range []time.Duration{testTimeout / 2, 3 * testTimeout} {
		runWithNode(t, testMemoryLimit, 10, func(n *testNode) {
			n.bucketInterval = time.Second / 100
			// Successful cold reads prolong the waits of reads.
			defer startCallers(1, func(int) { n.runGets(listKeys("cold", 4000)) }).Wait()
			account := n.newOptions(nil).Account
			slowPool := account.NewReservation()
			slowPool.WaitForKeys(testMemoryLimit, true, time.Time{})
			defer time.AfterFunc(holdDuration, slowPool.Release).Stop()
			for isReserved := true; isReserved; {
				isReserved = account.NewReservation().TryAddKeys(responsebudget.MaxUnreservedKeyCount)
			}
			startTime := time.Now()
			n.runDeletion(listKeys("down", writePartKeyCount))
			if duration := time.Since(startTime); duration > testTimeout+time.Second {
				t.Errorf("with holdDuration %s the deletion took %s, expected %s", holdDuration, duration, testTimeout)
			}
		})
	}
}

func TestLargestDeletionFinishesWithSlowReplication(t *testing.T) {
	const keyCount = 65_536
	runWithNode(t, 128<<20, 10, func(n *testNode) {
		n.bucketLatency = 200 * time.Millisecond
		if count := n.runDeletion(listKeys("cold", keyCount)); count != keyCount {
			t.Errorf("%d keys were deleted, expected %d", count, keyCount)
		}
	})
}
