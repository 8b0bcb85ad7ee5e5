package router

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// submitDeferrable returns a channel for the virtual duration of a deferrable put.
func (f *fixture) submitDeferrable(key string) <-chan time.Duration {
	startTime, duration := time.Now(), make(chan time.Duration, 1)
	f.router.Submit(&Operation{Request: newPut(key, "v"), IsDeferrable: true, Completer: CompleterFunc(func(operation *Operation) {
		if operation.Response.Status != kv.StatusOK {
			f.t.Errorf("put of %q has response %+v", key, operation.Response)
		}
		duration <- time.Since(startTime)
	})})
	return duration
}

func TestDeferralShrinksAsRateRises(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.requireStatus(newGet("k"), kv.StatusNotFound)
		for _, step := range []struct {
			interval, expectedDelay time.Duration
		}{{time.Millisecond, maxDeferralPeriod}, {4 * time.Microsecond, minDeferralPeriod}} {
			var durations []<-chan time.Duration
			for index := range 40 * time.Millisecond / step.interval {
				durations = append(durations, f.submitDeferrable(fmt.Sprint("k", int(index))))
				time.Sleep(step.interval)
			}
			var maxDelay time.Duration
			for index, duration := range durations {
				if delay := <-duration; index >= len(durations)/2 {
					maxDelay = max(maxDelay, delay)
				}
			}
			if maxDelay <= step.expectedDelay/2 || maxDelay > step.expectedDelay+maxBatchDelay {
				f.t.Errorf("with a put every %s the longest delay is %s, expected about %s", step.interval, maxDelay, step.expectedDelay)
			}
		}
	})
}

func TestDeferredPutDelaysNoOtherRequestAndLeavesOnDemand(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.requireStatus(newGet("k"), kv.StatusNotFound)
		deferred := f.submitDeferrable("k")
		if _, duration := f.requireStatus(newGet("k"), kv.StatusNotFound); duration != 0 {
			f.t.Errorf("a get waited for %s", duration)
		}
		f.router.SendDeferred()
		if duration := <-deferred; duration != 0 {
			f.t.Errorf("the put waited for %s despite SendDeferred", duration)
		}
	})
}

func TestDeferredPutSurvivesItsConnection(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.requireStatus(newGet("k"), kv.StatusNotFound)
		deferred := f.submitDeferrable("k")
		synctest.Wait()
		f.SetLeader("k", 2)
		f.setHandler("n1", nil)
		if <-deferred; f.GetWriteCount() != 1 {
			f.t.Errorf("%d writes were applied, expected 1", f.GetWriteCount())
		}
	})
}
