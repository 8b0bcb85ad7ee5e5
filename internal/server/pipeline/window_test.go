package pipeline

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/responsebudget"
)

const testTimeout = 10 * time.Second

// newManualPipeline returns a pipeline without a router or a running timer. The test starts, completes and ticks its steps.
func newManualPipeline(options Options) *Pipeline {
	options.Account = responsebudget.New(sched.NewReal(), 0).OpenAccount(nil)
	options.Windows, options.MaxValuesSize, options.Timeout = NewWindows(), kv.MaxBatchSize, testTimeout
	options.Deliver = func([]*Step) {}
	p := New(options)
	p.runState, p.timer = runState{isRunning: true}, time.AfterFunc(0, func() {})
	return p
}

// startReadySteps returns the steps that the pipeline would submit.
func startReadySteps(t *testing.T, p *Pipeline) (steps []*Step) {
	p.startSteps(t.Context(), time.Now().Add(time.Hour), false)
	for _, operation := range p.submitted {
		steps = append(steps, (*Step)(operation.Completer.(*stepCompleter)))
	}
	p.submitted = nil
	return steps
}

func completeStep(s *Step, response kv.Response) {
	s.Response = response
	s.Completer.CompleteOperation(&s.Operation)
}

func addReads(p *Pipeline, count int) {
	for index := range count {
		p.AddCommand(kv.Request{Kind: kv.KindGet}, [][]byte{fmt.Append(nil, index)}, false)
	}
}

// newManualBatch returns a manual pipeline with one command of keyCount reads, which share a deadline.
func newManualBatch(keyCount int) *Pipeline {
	p := newManualPipeline(Options{})
	p.options.Timeout = 0
	var keys [][]byte
	for index := range keyCount {
		keys = append(keys, fmt.Append(nil, index))
	}
	p.AddCommand(kv.Request{Kind: kv.KindGet}, keys, true)
	return p
}

func TestSlowReadsOfABatchStayInTheWindow(t *testing.T) {
	p := newManualBatch(1000)
	inFlight := startReadySteps(t, p)
	for range 10 * slowTickCount {
		p.runTick()
		if reads := startReadySteps(t, p); len(reads) != 0 {
			t.Fatalf("%d reads started at tick %d with %d in flight, expected 0", len(reads), p.tickCount, len(inFlight))
		}
	}
	completeStep(inFlight[0], kv.Response{})
	if reads := startReadySteps(t, p); len(reads) != 1 {
		t.Errorf("%d reads started after one ended, expected 1", len(reads))
	}
}

func TestSlowReadsDoNotExceedTheWindow(t *testing.T) {
	const readCount, readsPerTick, latencyTickCount = 2000, 2, 6
	p, value := newManualPipeline(Options{}), make([]byte, 300_000)
	addReads(p, readCount)
	var inFlight []*Step
	for completedCount := 0; completedCount < readCount; p.runTick() {
		inFlight = append(inFlight, startReadySteps(t, p)...)
		for range readsPerTick {
			age := p.tickCount - inFlight[0].startTick
			if time.Duration(age)*tickInterval >= testTimeout {
				t.Fatalf("read %d timed out behind others, with %d reads in flight", completedCount, len(inFlight))
			} else if age >= latencyTickCount {
				completeStep(inFlight[0], kv.Response{Value: value})
				inFlight, completedCount = inFlight[1:], completedCount+1
			}
		}
	}
}

func TestUnavailableKeyEndsItsCommandButNotLaterOnes(t *testing.T) {
	p := newManualPipeline(Options{IsReadFailureShared: true})
	var keys [][]byte
	for index := range 1000 {
		keys = append(keys, fmt.Append(nil, index))
	}
	p.AddCommand(kv.Request{Kind: kv.KindGet}, keys, true)
	p.AddCommand(kv.Request{Kind: kv.KindGet}, keys[len(keys)-1:], true)
	// The reads fail in laneFirst, and then in laneRetry.
	for range 2 {
		for _, read := range startReadySteps(t, p) {
			completeStep(read, kv.Response{Status: kv.StatusRetry})
		}
	}
	if reads := startReadySteps(t, p); len(reads) != 1 || reads[0].command.index != 1 || p.commands[0].pendingCount != 0 {
		t.Errorf("%d reads started after the first window failed, expected only that of the second command", len(reads))
	}
}
