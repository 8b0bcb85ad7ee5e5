package pipeline

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
)

// The CPU time of runTick grows with the backlog, so it can take all that an overloaded node has (journal/overload.md).
func TestKnownIssueWaitingPipelinesConsumeCPU(t *testing.T) {
	const writeCount, maxChecksPerWrite = 200, 10
	testcheck.ExpectTriggeredFailure(t, "every waiting write is polled at every tick", func(isWaiting bool) bool {
		var checkCount atomic.Int64
		runWithNode(t, 0, 10, func(n *testNode) {
			options, prefix := n.newOptions(new(int)), "hot"
			if isWaiting {
				prefix = "down"
			}
			options.Timeout, options.UnknownKeys = testTimeout, new(KeySet)
			options.Authorize = func(*kv.Request) error {
				checkCount.Add(1)
				return nil
			}
			p := New(options)
			defer p.Close()
			for _, key := range listKeys(prefix, writeCount) {
				p.AddCommand(kv.Request{Kind: kv.KindPut}, [][]byte{key}, false)
			}
			p.Run(context.Background())
		})
		return checkCount.Load() > writeCount*maxChecksPerWrite
	})
}
