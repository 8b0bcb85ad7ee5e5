package sched

import (
	"testing"
	"time"
)

func TestCallsShareOnlyRunsThatBeginAfterThem(t *testing.T) {
	const callCount, runDuration, callInterval = 25, time.Second, 90 * time.Millisecond
	runCount := 0
	err := NewSimulation(1).Run(func(process *Process) {
		call := NewSharedCall(process, func() (time.Time, error) {
			startTime := process.Now()
			runCount++
			process.Sleep(runDuration)
			return startTime, nil
		})
		_ = RunParallel(process, callCount, callCount, func(index int) error {
			process.Sleep(time.Duration(index) * callInterval)
			callTime := process.Now()
			if startTime, err := call.GetResult(); err != nil || startTime.Before(callTime) {
				t.Errorf("call %d has the result of an earlier run, or error %v", index, err)
			}
			return nil
		})
		if !call.value.IsZero() {
			t.Error("the SharedCall keeps a result that no call can use")
		}
	})
	if err != nil || runCount != 4 {
		t.Errorf("%d calls within 3 s caused %d runs of 1 s (error: %v), expected 4", callCount, runCount, err)
	}
}
