package pipeline

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// The caller never catches up, so it keeps its StallSet.
func TestStalledObjectIsReadAgainOnceItAnswers(t *testing.T) {
	for latency, maxFailureDuration := range map[time.Duration]time.Duration{600 * time.Millisecond: 0, 3 * time.Second: testTimeout} {
		runWithNode(t, 0, 10, func(n *testNode) {
			var stalls StallSet
			partIndex := 0
			runPart := func() (successCount int) {
				options := n.newOptions(&successCount)
				options.Timeout, options.Stalls, partIndex = testTimeout, &stalls, partIndex+1
				p := New(options)
				defer p.Close()
				for _, key := range listKeys(fmt.Sprint("cold/", partIndex), 20) {
					p.AddCommand(kv.Request{Kind: kv.KindGet}, [][]byte{key}, true)
				}
				p.Run(context.Background())
				stalls.RemoveExpired(testTimeout)
				return successCount
			}
			n.namesObjects, n.bucketLatency = true, time.Hour
			runPart()
			n.mutex.Lock()
			n.bucketLatency = latency
			n.mutex.Unlock()
			for recoveryTime := time.Now(); time.Since(recoveryTime) < 3*testTimeout; {
				if elapsed := time.Since(recoveryTime); runPart() != 20 && elapsed >= maxFailureDuration {
					t.Errorf("with a latency of %s, a part failed %s after the outage", latency, elapsed)
				}
			}
		})
	}
}
