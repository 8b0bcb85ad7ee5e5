package pipeline

import (
	"runtime"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/responsebudget"
	"github.com/curlew-grid/tierkv/internal/rpc"
	"github.com/curlew-grid/tierkv/internal/sched"
	"github.com/curlew-grid/tierkv/internal/testcheck"
)

func TestKnownIssueManyUnreadableKeysUseUpTheDeadlineOfABatch(t *testing.T) {
	const keyCount, sharedTimeout = 300, 3 * time.Second
	testcheck.ExpectTriggeredFailure(t, "readable keys of a batch are not sent before its deadline", func(isWindowFilled bool) bool {
		unreadableCount := int(rpc.NewWindow())
		if !isWindowFilled {
			unreadableCount--
		}
		p := newManualBatch(keyCount)
		for ; time.Duration(p.tickCount)*tickInterval < sharedTimeout; p.runTick() {
			for reads := startReadySteps(t, p); len(reads) > 0; reads = startReadySteps(t, p) {
				for _, read := range reads {
					if read.index >= unreadableCount {
						completeStep(read, kv.Response{})
					}
				}
			}
		}
		return !p.steps[keyCount-1].hasResult
	})
}

func TestKnownIssueBatchesOfSmallValuesExceedMemoryLimit(t *testing.T) {
	const memoryLimit, batchCount, keyCount = 128 << 20, 40, 4000
	testcheck.ExpectTriggeredFailure(t, "the values of concurrent batches exceed memoryLimit", func(isUnreserved bool) bool {
		value := make([]byte, responsebudget.MaxUnreservedSize+1)
		if isUnreserved {
			value = value[1:]
		}
		budget, retainedSize := responsebudget.New(sched.NewReal(), memoryLimit), 0
		// No batch is delivered, so each retains its values and its reservation.
		for range batchCount {
			p := newManualBatch(keyCount)
			p.options.Account = budget.OpenAccount(nil)
			for reads := startReadySteps(t, p); len(reads) > 0; reads = startReadySteps(t, p) {
				for _, read := range reads {
					completeStep(read, kv.Response{Value: value})
				}
			}
			for _, read := range p.steps {
				retainedSize += len(read.Response.Value)
			}
		}
		return retainedSize > memoryLimit
	})
}

func TestKnownIssueKeysOfWaitingBatchesExceedMemoryLimit(t *testing.T) {
	const memoryLimit, batchCount = 128 << 20, 50
	testcheck.ExpectTriggeredFailure(t, "the steps of waiting batches exceed memoryLimit", func(isLarge bool) bool {
		keyCount := 500
		if isLarge {
			keyCount = 10_000
		}
		budget := responsebudget.New(sched.NewReal(), memoryLimit)
		var batches []*Pipeline
		for range batchCount {
			p := newManualBatch(keyCount)
			p.options.Account = budget.OpenAccount(nil)
			startReadySteps(t, p)
			batches = append(batches, p)
		}
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		runtime.KeepAlive(batches)
		return statistics.HeapAlloc > memoryLimit
	})
}

func TestKnownIssueConcurrentPipelinesTimeOutOnThrottledBucket(t *testing.T) {
	checkThrottledReads(t, func(readCount int) *Pipeline {
		p := newManualPipeline(Options{})
		addReads(p, readCount)
		return p
	})
}

func TestKnownIssueConcurrentBatchesFillTheQueueOfThrottledBucket(t *testing.T) {
	checkThrottledReads(t, newManualBatch)
}

func checkThrottledReads(t *testing.T, newPipeline func(readCount int) *Pipeline) {
	const readCount, readsPerSecond = 800, 200
	value := make([]byte, 34_000)
	testcheck.ExpectTriggeredFailure(t, "a read waits for the bucket for longer than the timeout of a GET", func(isConcurrent bool) bool {
		pipelineCount := 1
		if isConcurrent {
			pipelineCount = 8
		}
		var connections []*Pipeline
		for range pipelineCount {
			connections = append(connections, newPipeline(readCount))
		}
		var bucketQueue []*Step
		for completedCount := 0; completedCount < pipelineCount*readCount; {
			for _, p := range connections {
				p.runTick()
				bucketQueue = append(bucketQueue, startReadySteps(t, p)...)
			}
			for range min(len(bucketQueue), int(readsPerSecond*tickInterval/time.Second)) {
				read := bucketQueue[0]
				if time.Duration(read.command.pipeline.tickCount-read.startTick)*tickInterval >= testTimeout {
					return true
				}
				completeStep(read, kv.Response{Value: value})
				bucketQueue, completedCount = bucketQueue[1:], completedCount+1
			}
		}
		return false
	})
}
