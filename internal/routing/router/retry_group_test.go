package router

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

var (
	awaitingUploadsResponse = kv.Response{Status: kv.StatusRetry, Message: "uploads must free disk space first"}
	diskLimitResponse       = kv.Response{Status: kv.StatusDiskLimit, Message: "uploads must free disk space first"}
)

// putResults counts the results of the puts that startPuts has submitted.
type putResults struct {
	pendingCount int
	statusCounts map[kv.Status]int
	maxLatency   time.Duration
}

func (f *simulatedFixture) startPuts(results *putResults, prefix string, putCount int, timeout time.Duration) {
	if results.statusCounts == nil {
		results.statusCounts = map[kv.Status]int{}
	}
	startTime := f.Now()
	completer := CompleterFunc(func(operation *Operation) {
		results.pendingCount--
		results.statusCounts[operation.Response.Status]++
		results.maxLatency = max(results.maxLatency, f.Now().Sub(startTime))
	})
	for index := range putCount {
		results.pendingCount++
		f.router.Submit(&Operation{Request: newPut(fmt.Sprint(prefix, index), "v"), Deadline: startTime.Add(timeout), Completer: completer})
	}
}

func (f *simulatedFixture) waitForResults(results *putResults) {
	for results.pendingCount > 0 {
		f.Sleep(10 * time.Millisecond)
	}
}

// refuseAttempts answers with refusal while isRefused holds, and otherwise serves after 5 ms. It returns a counter of the refusals.
func (f *simulatedFixture) refuseAttempts(refusal kv.Response, isRefused func(*kv.Call) bool) (refusalCount *int) {
	refusalCount = new(int)
	f.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
		if isRefused(call) {
			*refusalCount++
			call.Complete(refusal)
		} else {
			f.runAfter(5*time.Millisecond, func() { call.Complete(serve()) })
		}
	})
	return refusalCount
}

func TestRefusalsForSpaceThrottle(t *testing.T) {
	const putCount = 5000
	if unknownCount, refusalCount := runBurst(t, putCount, kv.ConditionNone, &awaitingUploadsResponse); unknownCount > 0 || refusalCount > 3*putCount {
		t.Errorf("%d unknown outcomes and %d refusals, expected 0 and at most %d", unknownCount, refusalCount, 3*putCount)
	}
}

func TestEveryRefusalBoundsAttemptsAndItsEndRestoresTheRate(t *testing.T) {
	const putCount, outageDuration = 5000, 3 * time.Second
	for name, refusal := range map[string]kv.Response{
		"disk space": awaitingUploadsResponse,
		"memory":     {Status: kv.StatusRetry, Message: "the node is overloaded"},
		"no leader":  {Status: kv.StatusNotLeader},
	} {
		runSimulated(t, func(f *simulatedFixture) {
			f.requireStatus(newGet("k"), kv.StatusNotFound)
			endTime, results := f.Now().Add(outageDuration), putResults{}
			refusalCount := f.refuseAttempts(refusal, func(*kv.Call) bool { return f.Now().Before(endTime) })
			f.startPuts(&results, "k", putCount, 10*time.Second)
			f.waitForResults(&results)
			if results.statusCounts[kv.StatusOK] != putCount || *refusalCount > putCount*3/2 || results.maxLatency > outageDuration+400*time.Millisecond {
				t.Errorf("%s: %d refusals and %+v, expected at most %d, and success within 400 ms of the end", name, *refusalCount, results, putCount*3/2)
			}
		})
	}
}

func TestGroupedWritesReportDiskLimitInTime(t *testing.T) {
	const putCount = 5000
	for _, uploadDuration := range []time.Duration{0, 2 * time.Second, 4100 * time.Millisecond} {
		runSimulated(t, func(f *simulatedFixture) {
			f.requireStatus(newGet("k"), kv.StatusNotFound)
			isAlwaysRefused, results := func(*kv.Call) bool { return true }, putResults{}
			f.refuseAttempts(awaitingUploadsResponse, isAlwaysRefused)
			f.startPuts(&results, "k", putCount, time.Minute)
			f.Sleep(uploadDuration)
			refusalCount := f.refuseAttempts(diskLimitResponse, isAlwaysRefused)
			f.waitForResults(&results)
			if results.statusCounts[kv.StatusDiskLimit] != putCount || *refusalCount > putCount*5/2 || results.maxLatency > uploadDuration+maxDiskLimitDelay {
				t.Errorf("uploads for %s: %d refusals and %+v", uploadDuration, *refusalCount, results)
			}
		})
	}
}

func TestRefusingRangeDelaysNoOtherRange(t *testing.T) {
	runSimulated(t, func(f *simulatedFixture) {
		f.SplitRange("m", 1)
		f.requireStatus(newGet("a"), kv.StatusNotFound)
		f.requireStatus(newGet("z"), kv.StatusNotFound)
		var endTime time.Time
		var refused, others putResults
		f.refuseAttempts(awaitingUploadsResponse, func(call *kv.Call) bool { return call.Key[0] == 'a' || f.Now().Before(endTime) })
		f.startPuts(&refused, "a", 20_000, 10*time.Second)
		f.Sleep(2 * time.Second)
		endTime = f.Now().Add(10 * time.Millisecond)
		f.startPuts(&others, "z", 100, 10*time.Second)
		if f.waitForResults(&others); others.statusCounts[kv.StatusOK] != 100 || others.maxLatency > 60*time.Millisecond {
			t.Errorf("the other range has %+v, expected success within 60 ms", others)
		}
		if f.waitForResults(&refused); refused.statusCounts[kv.StatusRetry] != 20_000 || refused.maxLatency > 10*time.Second+tickInterval {
			t.Errorf("the refusing range has %+v, expected refusals at the deadline", refused)
		}
	})
}

func TestRefusalsOfManyRangesShareOneProbeRate(t *testing.T) {
	const rangeCount = 6000
	runSimulated(t, func(f *simulatedFixture) {
		for index := range rangeCount {
			f.SplitRange(fmt.Sprintf("k%04d", index), 1)
		}
		if err := f.router.LoadRoutes(keyspace.UserSpan, f.Now().Add(time.Second)); err != nil {
			t.Fatal(err)
		}
		isFull, results := true, putResults{}
		refusalCount := f.refuseAttempts(awaitingUploadsResponse, func(*kv.Call) bool { return isFull })
		for index := range rangeCount {
			f.startPuts(&results, fmt.Sprintf("k%04d/", index), 2, time.Minute)
		}
		f.Sleep(4500 * time.Millisecond)
		*refusalCount = 0
		if f.Sleep(3 * time.Second); *refusalCount > int(3*time.Second/probeInterval)*11/10 {
			t.Errorf("%d refusals in 3 s, expected one for each %s", *refusalCount, probeInterval)
		}
		isFull = false
		if f.waitForResults(&results); results.statusCounts[kv.StatusOK] != 2*rangeCount || results.maxLatency > 7900*time.Millisecond {
			t.Errorf("%+v, expected success within 400 ms of the end at 7.5 s", results)
		}
	})
}

func TestCancellationAndCloseEndGroupedOperations(t *testing.T) {
	runSimulated(t, func(f *simulatedFixture) {
		f.requireStatus(newGet("k"), kv.StatusNotFound)
		var results putResults
		f.refuseAttempts(awaitingUploadsResponse, func(*kv.Call) bool { return true })
		f.startPuts(&results, "k", 1000, time.Minute)
		f.Sleep(time.Second)
		isCompleted := false
		operation := &Operation{Request: newPut("k", "v"), Completer: CompleterFunc(func(*Operation) { isCompleted = true })}
		f.router.Submit(operation)
		f.Sleep(time.Second)
		f.router.Cancel(operation)
		if f.Sleep(tickInterval); !isCompleted || operation.Response.Status != kv.StatusRetry {
			t.Errorf("the cancelled put has the response %+v, expected a refusal", operation.Response)
		}
		if f.router.Close(); results.pendingCount != 0 {
			t.Errorf("%d puts are pending after Close", results.pendingCount)
		}
	})
}
