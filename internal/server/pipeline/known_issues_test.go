package pipeline

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/testcheck"
)

func TestKnownIssueManyUnreadableKeysUseUpTheDeadlineOfABatch(t *testing.T) {
	const keyCount, sharedTimeout = 10_000, time.Second
	testcheck.ExpectTriggeredFailure(t, "readable keys of a batch are not sent before its deadline", func(hasUnreadableKeys bool) bool {
		p := newManualPipeline(Options{})
		p.options.Timeout = 0
		var keys [][]byte
		for index := range keyCount {
			keys = append(keys, fmt.Append(nil, index))
		}
		for p.AddCommand(kv.Request{Kind: kv.KindGet}, keys, true); time.Duration(p.tickCount)*tickInterval < sharedTimeout; p.runTick() {
			for reads := startReadySteps(t, p); len(reads) > 0; reads = startReadySteps(t, p) {
				for _, read := range reads {
					if !hasUnreadableKeys || read.index%2 == 1 {
						completeStep(read, kv.Response{})
					}
				}
			}
		}
		return !p.steps[keyCount-1].hasResult
	})
}
