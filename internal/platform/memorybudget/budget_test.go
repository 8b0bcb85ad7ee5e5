package memorybudget

import (
	"context"
	"runtime"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

const softLimit, maxCapacity = 1_000_000, 400_000

func fillAccount(account *Account, size int64) (totalSize int64) {
	for account.TryAdd(size) {
		totalSize += size
	}
	return totalSize
}

func TestEachAccountLeavesAsMuchFreeAsItHolds(t *testing.T) {
	budget := New(sched.NewReal(), softLimit)
	for expected := int64(maxCapacity / 2); expected > 10_000; expected /= 2 {
		if size := 2 * fillAccount(budget.NewAccount(2, 0), 10); size != expected {
			t.Errorf("an account took %d bytes of memory, expected %d", size, expected)
		}
	}
}

func TestExhaustedBudgetAdmitsOnlyGuaranteedSizeOrOneRequest(t *testing.T) {
	budget := New(sched.NewReal(), softLimit)
	holder := budget.NewAccount(1, 0)
	holder.Add(2 * maxCapacity)
	if guaranteed, single := fillAccount(budget.NewAccount(1, 100), 10), fillAccount(budget.NewAccount(1, 100), 5000); guaranteed != 100 || single != 5000 {
		t.Errorf("accounts took %d and %d bytes, expected 100 and 5000", guaranteed, single)
	}
	if budget.NewAccount(1, 0).CanOverdraw() || !holder.CanOverdraw() {
		t.Error("expected that only the holder of the memory can overdraw")
	}
}

func TestCapacityAndCachesFollowHeapAndSoftLimit(t *testing.T) {
	budget, cacheSize := New(sched.NewReal(), softLimit), new([8]int64{1000})
	AddCache(budget, cacheSize, 1000, func(cache *[8]int64, size int64) { cache[0] = size })
	budget.NewAccount(1, 0).Add(50_000)
	for _, step := range []struct{ softLimit, liveSize, capacity, cacheSize int64 }{
		{softLimit, 450_000, 150_000, 1000}, {softLimit, 900_000, 50_000, 250}, {softLimit, 100_000, maxCapacity, 1000}, {softLimit / 2, 100_000, maxCapacity / 2, 500},
	} {
		for range 20 {
			budget.FitHeap(step.softLimit, step.liveSize)
		}
		fillAccount(budget.NewAccount(1, 0), softLimit)
		budget.usedSize.Add(-softLimit)
		if budget.GetCapacity() != step.capacity || cacheSize[0] != step.cacheSize || budget.NeedsMeasurement() != (step.liveSize > 100_000) {
			t.Errorf("%+v gave a capacity of %d, a cache of %d and NeedsMeasurement %t", step, budget.GetCapacity(), cacheSize[0], budget.NeedsMeasurement())
		}
	}
	if runtime.KeepAlive(cacheSize); budget.ScaleLimit(1000) != 500 {
		t.Errorf("a limit of 1000 became %d, expected 500", budget.ScaleLimit(1000))
	}
}

func TestPoolsWaitForTheBudget(t *testing.T) {
	const size = 10_000
	testcheck.RunInBubble(t, func(t *testing.T) {
		budget := New(sched.NewReal(), softLimit)
		pool, contextPool := budget.NewPool(sched.NewReal(), 1, 10*size), budget.NewSemaphore(sched.NewReal(), 1, 10*size)
		for name, acquire := range map[string]func() bool{
			"Pool": func() bool { return pool.Acquire(size, time.Now().Add(time.Second)) },
			"Semaphore": func() bool {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				return contextPool.Acquire(ctx, size) == nil
			},
		} {
			holder := budget.NewAccount(1, 0)
			holder.Add(maxCapacity)
			isFirstAcquired, isSecondAcquired := acquire(), acquire()
			time.AfterFunc(time.Second/2, func() { holder.Add(-maxCapacity) })
			if isThirdAcquired := acquire(); !isFirstAcquired || isSecondAcquired || !isThirdAcquired {
				t.Errorf("%s: the results are %t, %t and %t, expected true, false and true", name, isFirstAcquired, isSecondAcquired, isThirdAcquired)
			}
		}
		pool.Release(2 * size)
		if contextPool.Release(2 * size); budget.GetUsedSize() != 0 || !pool.TryAcquire(10*size) || !contextPool.TryAcquire(10*size) {
			t.Error("a failed wait has kept memory")
		}
	})
}

func TestListenersShareTheMemoryForConnections(t *testing.T) {
	budget := New(sched.NewReal(), 160<<20)
	plain, secure := budget.NewConnectionCounter(80<<10, false), budget.NewConnectionCounter(80<<10, true)
	for _, step := range []struct{ addedCount, plainLimit, secureLimit int64 }{{0, 1600, 1024}, {1000, 1600, 524}, {1000, 1600, 200}, {-2000, 1600, 1024}} {
		if plain.Add(step.addedCount); plain.GetLimit(1600) != step.plainLimit || secure.GetLimit(1600) != step.secureLimit {
			t.Errorf("%+v gave the limits %d and %d", step, plain.GetLimit(1600), secure.GetLimit(1600))
		}
	}
}
