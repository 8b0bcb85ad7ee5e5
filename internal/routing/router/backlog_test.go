package router

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

func TestLongQueueHonorsDeadlinesAndAnswersEachOperationOnce(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.requireStatus(newGet("k"), kv.StatusNotFound)
		held := sched.NewQueue[*kv.Call](f.scheduler)
		f.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, _ func() kv.Response) { held.Push(call) })
		f.scheduler.Go(func() {
			for f.scheduler.Sleep(2 * time.Second); ; {
				kv.CompleteCalls(held.TakeAll(nil, time.Time{}))
			}
		})
		var completions sync.WaitGroup
		var successCount atomic.Int64
		operations := make([]Operation, 4*searchedCountPerTick)
		completions.Add(len(operations))
		for i := range operations {
			operations[i].Request, operations[i].Completer = newPut("k", "v"), CompleterFunc(func(operation *Operation) {
				defer completions.Done()
				if operation.Response.Status == kv.StatusOK {
					successCount.Add(1)
				}
			})
			f.router.Submit(&operations[i])
		}
		for range 5 {
			startTime := time.Now()
			response := f.router.Execute(newPut("k", "v"), startTime.Add(10*time.Millisecond))
			if elapsed := time.Since(startTime); response.Status != kv.StatusRetry || elapsed > 4*tickInterval {
				f.t.Errorf("a queued put ended with status %q after %s of virtual time", response.Status, elapsed)
			}
		}
		if completions.Wait(); successCount.Load() != int64(len(operations)) {
			f.t.Errorf("%d of %d puts succeeded", successCount.Load(), len(operations))
		}
	})
}
