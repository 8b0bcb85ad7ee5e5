// Package sched supplies concurrency, time and randomness to the code inside a node.
// In production a task is a goroutine. In a simulation it is a coroutine on one thread, so a seed determines every interleaving.
package sched

import (
	"math/rand/v2"
	"time"
)

// Scheduler runs the tasks of one process. Once it is stopped, each task ends inside its next blocking call, running its deferred functions.
type Scheduler interface {
	// Go starts a task.
	Go(task func())
	// Now returns the process's clock. Correctness never depends on it.
	// Durations between its results are monotonic. A stored or converted result is wall time, which may be years ahead.
	Now() time.Time
	// GetLogicalClock returns the process's one LogicalClock.
	GetLogicalClock() *LogicalClock
	// Sleep blocks the calling task.
	Sleep(duration time.Duration)
	// Yield lets the other runnable tasks run first.
	Yield()
	// YieldToNetwork also lets the tasks run first that arrived packets would wake.
	YieldToNetwork()
	// GetCPUTimePerCore returns the process's CPU time, divided by the number of cores that it may use.
	GetCPUTimePerCore() time.Duration
	// IsMarkingHeap reports whether a garbage collection is in its mark phase, which takes about half of the CPU time.
	IsMarkingHeap() bool
	// NewSignal returns a signal that is not set.
	NewSignal() Signal
	// Random returns a generator that all tasks may share. It is unpredictable in production.
	Random() *rand.Rand
	// NewYielder returns a Yielder for one task at a time.
	NewYielder() Yielder
}

// Yielder gives a long computation a lower priority than the tasks that serve requests.
type Yielder interface {
	// YieldIfDue lets all runnable tasks and network events go first, if the caller has used its time slice. The caller holds no mutex.
	YieldIfDue()
}

// Signal is an event that resets when a Wait returns true. At most one task waits on it at a time.
type Signal interface {
	// Notify sets the signal. It never blocks.
	Notify()
	// Wait blocks until the signal is set or deadline passes, and reports whether it was set. A zero deadline never passes.
	Wait(deadline time.Time) bool
}

// AlignTick returns the multiple of interval that is nearest to interval from now. Periodic tasks that use it share their wake-ups,
// which are most of the CPU time of an idle node.
func AlignTick(now time.Time, interval time.Duration) time.Time {
	// Adding the difference keeps the monotonic clock reading.
	return now.Add(now.Add(interval).Round(interval).Sub(now))
}

// SleepUntilTick sleeps until AlignTick.
func SleepUntilTick(scheduler Scheduler, interval time.Duration) {
	now := scheduler.Now()
	scheduler.Sleep(AlignTick(now, interval).Sub(now))
}
