package pipeline

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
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
