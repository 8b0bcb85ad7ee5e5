package sched

import "time"

// WaitUntil polls isDone and reports whether it held within timeout.
func WaitUntil(scheduler Scheduler, timeout time.Duration, isDone func() bool) bool {
	const maxInterval = 20 * time.Millisecond
	deadline := scheduler.Now().Add(timeout)
	for interval := time.Millisecond; !isDone(); interval = min(interval*5/4, maxInterval) {
		if scheduler.Now().After(deadline) {
			return false
		}
		scheduler.Sleep(interval)
	}
	return true
}
