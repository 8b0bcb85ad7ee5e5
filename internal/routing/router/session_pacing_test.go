package router

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

func TestResponsesOfWritesWaitOnlyForOtherWrites(t *testing.T) {
	for name, test := range map[string]struct {
		held, completed kv.Request
		heldCount       int
		expectedDelay   time.Duration
	}{
		"a write among few writes":  {newPut("held", "v"), newPut("k", "v"), 10, 0},
		"a write among many writes": {newPut("held", "v"), newPut("k", "v"), 80, maxWriteBatchDelay},
		"a write among many reads":  {newGet("held"), newPut("k", "v"), 80, maxBatchDelay},
		"a read among many writes":  {newPut("held", "v"), newGet("k"), 80, maxBatchDelay},
	} {
		runWithFixture(t, func(f *fixture) {
			const serviceTime = 50 * time.Millisecond
			for range 100 {
				f.requireStatus(newPut("k", "v"), kv.StatusOK)
			}
			f.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, respond func() kv.Response) {
				if string(call.Key) != "held" {
					time.AfterFunc(serviceTime, func() { call.Complete(respond()) })
				}
			})
			time.AfterFunc(time.Millisecond, func() {
				for range test.heldCount {
					f.router.Submit(&Operation{Request: test.held, Completer: CompleterFunc(func(*Operation) {})})
				}
			})
			if _, latency := f.requireStatus(test.completed, kv.StatusOK); latency-serviceTime != test.expectedDelay {
				t.Errorf("%s waited for %v, expected %v", name, latency-serviceTime, test.expectedDelay)
			}
		})
	}
}
