package router

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

func TestSlowLinkLosesNoOutcome(t *testing.T) {
	if unknownCount, _ := runBurst(t, 15_000, kv.ConditionNone, nil); unknownCount > 0 {
		t.Errorf("%d puts ended as unknown, expected 0", unknownCount)
	}
}

func TestRenewedTimeoutLastsWhileTheQueueMoves(t *testing.T) {
	const putCount, timeout = 40_000, 10 * time.Second
	for _, servedCount := range []int{putCount, putCount / 2} {
		runSimulated(t, func(f *simulatedFixture) {
			f.requireStatus(newGet("k"), kv.StatusNotFound)
			idleTime, attemptCount, results := f.Now(), 0, putResults{pendingCount: putCount, statusCounts: map[kv.Status]int{}}
			f.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
				if attemptCount++; attemptCount <= servedCount {
					delay := max(0, idleTime.Sub(f.Now())) + time.Millisecond
					idleTime = f.Now().Add(delay)
					f.runAfter(delay, func() { call.Complete(serve()) })
				}
			})
			completer := CompleterFunc(func(operation *Operation) {
				results.pendingCount--
				results.statusCounts[operation.Response.Status]++
			})
			for index := range putCount {
				f.router.Submit(&Operation{Request: newPut(fmt.Sprint(index), "v"), Deadline: f.Now().Add(timeout), Renewal: &DeadlineRenewal{Timeout: timeout}, Completer: completer})
			}
			f.waitForResults(&results)
			if delay := f.Now().Sub(idleTime); results.statusCounts[kv.StatusOK] != servedCount || delay > timeout+time.Second {
				t.Errorf("results %v, the last %s after the last answer; expected %d successes and at most %s", results.statusCounts, delay, servedCount, timeout)
			}
		})
	}
}

func TestUnansweredWritesOfOneRangeBlockNoOtherRange(t *testing.T) {
	runSimulated(t, func(f *simulatedFixture) {
		f.SplitRange("m", 1)
		f.requireStatus(newGet("z"), kv.StatusNotFound)
		f.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
			if call.Key[0] == 'z' {
				call.Complete(serve())
			}
		})
		f.startPuts(new(putResults), "a", 3*minWriteLimit, time.Minute)
		if duration := f.requireStatus(newPut("z", "v"), kv.StatusOK); duration > 500*time.Millisecond {
			t.Errorf("the put took %s, expected at most 500 ms", duration)
		}
	})
}

func TestQueuedWritesAreSentAfterOneStall(t *testing.T) {
	const putCount = 60_000
	runSimulated(t, func(f *simulatedFixture) {
		f.requireStatus(newGet("k"), kv.StatusNotFound)
		endTime, results := f.Now().Add(3500*time.Millisecond), putResults{}
		f.delayAttempts(func(keyspace.NodeID) time.Duration { return max(endTime.Sub(f.Now()), 10*time.Millisecond) })
		f.startPuts(&results, "k", putCount, 5*time.Second)
		if f.waitForResults(&results); results.statusCounts[kv.StatusOK] != putCount {
			t.Errorf("results %v, expected only successes", results.statusCounts)
		}
	})
}

func TestRenewedTimeoutAppliesAgainAfterAnOverload(t *testing.T) {
	const pendingCount, timeout = 2000, 10 * time.Second
	runSimulated(t, func(f *simulatedFixture) {
		f.requireStatus(newGet("k"), kv.StatusNotFound)
		startTime, idleTime, isRefused := f.Now(), f.Now(), true
		f.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
			if isRefused {
				isRefused = false
				call.Complete(kv.OverloadedResponse)
				return
			}
			delay := max(0, idleTime.Sub(f.Now())) + 10*time.Millisecond
			idleTime = f.Now().Add(delay)
			f.runAfter(delay, func() { call.Complete(serve()) })
		})
		var lastFailure time.Duration
		count := 0
		completer := CompleterFunc(func(operation *Operation) {
			if count--; operation.Response.Status != kv.StatusOK {
				lastFailure = f.Now().Sub(startTime)
			}
		})
		for ; f.Now().Sub(startTime) < 70*time.Second; f.Sleep(250 * time.Millisecond) {
			// The first puts are few, so that none is in flight for long.
			for ; count < min(pendingCount, 50+int(f.Now().Sub(startTime)/time.Millisecond)); count++ {
				f.router.Submit(&Operation{Request: newPut("k", "v"), Deadline: f.Now().Add(timeout), Renewal: &DeadlineRenewal{Timeout: timeout}, Completer: completer})
			}
		}
		if lastFailure == 0 || lastFailure > 31*time.Second {
			t.Errorf("the last put failed after %s, expected failures only within 30 s of the refusal", lastFailure)
		}
	})
}

func TestStoppedRenewalsEndAMovingQueue(t *testing.T) {
	const putCount, timeout = 60_000, 10 * time.Second
	runSimulated(t, func(f *simulatedFixture) {
		f.requireStatus(newGet("k"), kv.StatusNotFound)
		idleTime, resultTime, results := f.Now(), f.Now(), putResults{pendingCount: putCount, statusCounts: map[kv.Status]int{}}
		f.delayAttempts(func(keyspace.NodeID) time.Duration {
			delay := max(0, idleTime.Sub(f.Now())) + time.Millisecond
			idleTime = f.Now().Add(delay)
			return delay
		})
		renewal, completer := &DeadlineRenewal{Timeout: timeout}, CompleterFunc(func(operation *Operation) {
			results.pendingCount, resultTime = results.pendingCount-1, f.Now()
			results.statusCounts[operation.Response.Status]++
		})
		for index := range putCount {
			f.router.Submit(&Operation{Request: newPut(fmt.Sprint(index), "v"), Deadline: f.Now().Add(timeout), Renewal: renewal, Completer: completer})
		}
		f.Sleep(2 * timeout)
		stopTime := f.Now()
		renewal.StopRenewals(stopTime)
		f.waitForResults(&results)
		if elapsed := resultTime.Sub(stopTime); elapsed > timeout+2*tickInterval || results.statusCounts[kv.StatusUnknown] > 0 {
			t.Errorf("results %v, the last %s after StopRenewals; expected no unknown outcome and at most %s", results.statusCounts, elapsed, timeout)
		}
	})
}

func TestBacklogFollowsSplit(t *testing.T) {
	const putCount, timeout = 100_000, 30 * time.Second
	for _, leader := range []keyspace.NodeID{1, 2} {
		runSimulated(t, func(f *simulatedFixture) {
			f.requireStatus(newGet("k"), kv.StatusNotFound)
			idleTime, attemptCount, results := f.Now(), 0, putResults{pendingCount: putCount, statusCounts: map[kv.Status]int{}}
			f.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
				attemptCount++
				delay := max(0, idleTime.Sub(f.Now())) + 500*time.Microsecond
				idleTime = f.Now().Add(delay)
				f.runAfter(delay, func() { call.Complete(serve()) })
			})
			completer := CompleterFunc(func(operation *Operation) {
				results.pendingCount--
				results.statusCounts[operation.Response.Status]++
			})
			for index := range putCount {
				f.router.Submit(&Operation{Request: newPut(fmt.Sprint("n", index), "v"), Deadline: f.Now().Add(timeout), Renewal: &DeadlineRenewal{Timeout: timeout}, Completer: completer})
			}
			f.Sleep(5 * time.Second)
			f.SplitRange("m", leader)
			if f.waitForResults(&results); results.statusCounts[kv.StatusOK] != putCount || attemptCount > putCount+maxWriteLimit {
				t.Errorf("leader %d: results %v after %d attempts, expected only successes after at most %d", leader, results.statusCounts, attemptCount, putCount+maxWriteLimit)
			}
		})
	}
}
