package grouping_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
)

func TestRecordsOfSkippedPutsStayWithinMemoryLimit(t *testing.T) {
	const memoryLimit, writerCount, recordSize, recordDuration = 32 << 20, 50, 24, 10 * time.Second
	runWithRule(t, nodetest.Options{MemoryLimit: memoryLimit}, func(c cluster) {
		var mutations []kv.Mutation
		for index := range conditionCount {
			mutations = append(mutations, newNewerPut(fmt.Sprint("m/1/", index), "1"))
		}
		request, endTime, skippedCount, runningCount := newAtomic(mutations...), c.Now().Add(recordDuration), 0, writerCount
		c.requireWrite(request, kv.StatusOK, 0)
		for range writerCount {
			c.Go(func() {
				for ; c.Now().Before(endTime); c.Sleep(100 * time.Millisecond) {
					c.requireWrite(request, kv.StatusOK, 1<<conditionCount-1)
					skippedCount += conditionCount
				}
				runningCount--
			})
		}
		c.WaitUntil("all writers have ended", func() bool { return runningCount == 0 })
		// One leader has a third of an eighth, and its burst.
		if size := skippedCount * recordSize; size > memoryLimit/16 || size < memoryLimit/32 {
			t.Errorf("%d skipped puts keep %d bytes, expected %d to %d", skippedCount, size, memoryLimit/32, memoryLimit/16)
		}
	})
}
