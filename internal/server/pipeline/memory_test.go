package pipeline

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/memorybudget"
	"github.com/curlew-grid/tierkv/internal/routing/responsebudget"
)

func TestBatchesThatWaitForAColdKeyDoNotBlockOtherReads(t *testing.T) {
	runWithNode(t, 0, 40_000, func(n *testNode) {
		account := n.router.GetForwardingBudget().OpenAccount(nil)
		checkBatch := func(keys [][]byte, expectedCount int, timeout time.Duration) {
			ctx, cancel := context.WithTimeout(context.Background(), timeout)
			defer cancel()
			successCount := 0
			options := n.newOptions(&successCount)
			options.Account, options.Reservation = account, account.NewReservation()
			defer options.Reservation.Release()
			deadline, _ := ctx.Deadline()
			if RunCommand(ctx, options, kv.Request{Kind: kv.KindGet}, keys, true); successCount != expectedCount || time.Now().After(deadline) {
				t.Errorf("%d keys were read %s before the deadline, expected %d in time", successCount, time.Until(deadline), expectedCount)
			}
		}
		var batches sync.WaitGroup
		defer batches.Wait()
		// Together they need more than the connection's share of memory.
		for range 5 {
			batches.Go(func() { checkBatch(slices.Concat(listKeys("down", 1), listKeys("hot", 30)), 30, 6*time.Second) })
		}
		time.Sleep(time.Second)
		checkBatch(listKeys("hot", 1), 1, 3*time.Second)
	})
}

func TestPipelineHasNoSpareStepsWhileHeapIsAboveTarget(t *testing.T) {
	runWithNode(t, 128<<20, 1, func(n *testNode) {
		nodeBudget := memorybudget.New(n.scheduler, 100<<20)
		options := Options{Account: responsebudget.NewWithin(nodeBudget, n.scheduler, 128<<20).OpenAccount(nil)}
		long := New(options)
		long.AddCommand(kv.Request{Kind: kv.KindGet}, make([][]byte, 1000), true)
		long.Close()
		nodeBudget.FitHeap(100<<20, 100<<20)
		if count := cap(New(options).steps); count > maxSpareStepCount {
			t.Errorf("a new pipeline holds %d steps", count)
		}
	})
}
