package router

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

func TestWriteHasNoEffectOnlyIfEveryAbandonedAttemptWasShed(t *testing.T) {
	for expected, isSecondAnswered := range map[kv.Status]bool{kv.StatusRetry: true, kv.StatusUnknown: false} {
		runSimulated(t, func(f *simulatedFixture) {
			attemptCount := 0
			f.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, _ func() kv.Response) {
				if attemptCount++; attemptCount > 2 {
					call.Complete(kv.Response{Status: kv.StatusRetry})
				} else if attemptCount == 1 || isSecondAnswered {
					f.runAfter(20*time.Second, func() { call.Complete(kv.OverloadedResponse) })
				}
			})
			f.requireStatus(newPut("k", "v"), expected)
		})
	}
}

func TestBurstThatMeetsItsDeadlinesIsThrottledButNotRefused(t *testing.T) {
	const serviceTime, maxBacklog, putCount = time.Millisecond, 500 * time.Millisecond, 40_000
	runSimulated(t, func(f *simulatedFixture) {
		f.requireStatus(newGet("k"), kv.StatusNotFound)
		idleTime, refusalCount := f.Now(), 0
		f.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
			if delay := max(0, idleTime.Sub(f.Now())) + serviceTime; delay > maxBacklog {
				refusalCount++
				call.Complete(kv.OverloadedResponse)
			} else {
				idleTime = f.Now().Add(delay)
				f.runAfter(delay, func() { call.Complete(serve()) })
			}
		})
		failureCount := f.submitPuts(putCount, func(int) time.Duration { return serviceTime / 10 })
		if failureCount != 0 || refusalCount > putCount/4 {
			f.t.Errorf("%d puts failed and %d attempts were refused, expected 0 and at most %d", failureCount, refusalCount, putCount/4)
		}
	})
}

func TestRepeatedlyShedWriteFailsBeforeItsDeadline(t *testing.T) {
	runSimulated(t, func(f *simulatedFixture) {
		f.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, _ func() kv.Response) {
			f.runAfter(400*time.Millisecond, func() { call.Complete(kv.OverloadedResponse) })
		})
		for timeout := 5 * time.Second; timeout < 6*time.Second; timeout += 100 * time.Millisecond {
			if response := f.router.Execute(newPut("k", "v"), f.Now().Add(timeout)); !response.IsOverloaded() {
				f.t.Errorf("with a timeout of %v the result is %v, expected %v", timeout, response.GetError(), kv.OverloadedResponse.GetError())
			}
		}
	})
}

// runBurst submits putCount puts at once, each with a timeout of 10 s, to a node that serves one in each millisecond.
// It answers with refusal, unless that is nil, while its queue is longer than 500 ms.
func runBurst(t *testing.T, putCount int, condition kv.Condition, refusal *kv.Response) (unknownCount, refusalCount int) {
	runSimulated(t, func(f *simulatedFixture) {
		f.requireStatus(newGet("k"), kv.StatusNotFound)
		idleTime, pendingCount := f.Now(), putCount
		f.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
			if delay := max(0, idleTime.Sub(f.Now())) + time.Millisecond; refusal != nil && delay > 500*time.Millisecond {
				refusalCount++
				call.Complete(*refusal)
			} else {
				idleTime = f.Now().Add(delay)
				f.runAfter(delay, func() { call.Complete(serve()) })
			}
		})
		completer := CompleterFunc(func(operation *Operation) {
			if pendingCount--; operation.Response.Status == kv.StatusUnknown {
				unknownCount++
			}
		})
		for index := range putCount {
			request := newPut(fmt.Sprint(index), "v")
			request.Condition = condition
			f.router.Submit(&Operation{Request: request, Deadline: f.Now().Add(10 * time.Second), Completer: completer})
		}
		for pendingCount > 0 {
			f.Sleep(time.Second)
		}
	})
	return unknownCount, refusalCount
}

func TestConditionalWritesAreThrottled(t *testing.T) {
	const putCount = 5000
	if unknownCount, refusalCount := runBurst(t, putCount, kv.ConditionAbsent, &kv.OverloadedResponse); unknownCount > 0 || refusalCount > 2*putCount {
		t.Errorf("%d unknown outcomes and %d refusals, expected 0 and at most %d", unknownCount, refusalCount, 2*putCount)
	}
}

func TestThrottleReopensAlthoughSlowDiskKeepsLatencyHigh(t *testing.T) {
	const putCount, syncTime = 50_000, 800 * time.Millisecond
	runSimulated(t, func(f *simulatedFixture) {
		f.requireStatus(newGet("k"), kv.StatusNotFound)
		isRefused, results := true, putResults{}
		f.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
			if isRefused {
				isRefused = false
				call.Complete(kv.OverloadedResponse)
			} else {
				f.runAfter(syncTime, func() { call.Complete(serve()) })
			}
		})
		f.startPuts(&results, "k", putCount, time.Hour)
		if f.waitForResults(&results); results.statusCounts[kv.StatusOK] != putCount || results.maxLatency > 25*time.Second {
			t.Errorf("%+v, expected success within 25 s", results)
		}
	})
}

func TestBacklogWaitsForReliefOfSlowNode(t *testing.T) {
	const putCount, timeout, serviceTime = 20_000, 30 * time.Second, 10 * time.Millisecond
	for _, isRelieved := range []bool{true, false} {
		runSimulated(t, func(f *simulatedFixture) {
			f.requireStatus(newGet("k"), kv.StatusNotFound)
			startTime, idleTime, results := f.Now(), f.Now(), putResults{}
			f.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
				if delay := max(0, idleTime.Sub(f.Now())) + serviceTime; isRelieved && f.Now().Sub(startTime) >= 6*time.Second {
					call.Complete(serve())
				} else if delay > 500*time.Millisecond {
					call.Complete(kv.OverloadedResponse)
				} else {
					idleTime = f.Now().Add(delay)
					f.runAfter(delay, func() { call.Complete(serve()) })
				}
			})
			f.startPuts(&results, "k", putCount, timeout)
			f.Sleep(11 * time.Second)
			if isRelieved && results.statusCounts[kv.StatusOK] != putCount {
				t.Errorf("the results after the relief are %v, expected only successes", results.statusCounts)
			} else if !isRelieved && results.statusCounts[kv.StatusRetry] < putCount/2 {
				t.Errorf("the results without relief are %v, expected refusals of most puts", results.statusCounts)
			}
			if f.waitForResults(&results); results.statusCounts[kv.StatusUnknown] > 0 {
				t.Errorf("the final results are %v, expected no unknown outcome", results.statusCounts)
			}
		})
	}
}
