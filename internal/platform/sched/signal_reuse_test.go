package sched

import (
	"testing"
	"time"
)

// A Future can notify a waiter that has just timed out.
func TestRecycledSignalIsNotSet(t *testing.T) {
	scheduler := NewReal()
	for range 100 {
		signal := scheduler.NewSignal()
		if signal.Wait(time.Now()) {
			t.Fatal("a new signal is set")
		}
		signal.Notify()
		recycleSignal(scheduler, signal)
	}
}
