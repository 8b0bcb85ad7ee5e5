package sched

import "sync/atomic"

// SharedCall lets concurrent callers share one run of a function, which begins after each of their calls has.
type SharedCall[T any] struct {
	run func() (T, error)
	// startedCount counts the runs that have begun, and callCount the calls in progress.
	startedCount, callCount atomic.Int64

	// mutex is held during a run, and guards the result of the last one.
	mutex          *Mutex
	completedCount int64
	value          T
	err            error
}

// NewSharedCall returns a SharedCall of run.
func NewSharedCall[T any](scheduler Scheduler, run func() (T, error)) *SharedCall[T] {
	return &SharedCall[T]{run: run, mutex: NewMutex(scheduler)}
}

// GetResult waits for the run in progress, if any, and then for the next. The caller must not modify the result.
func (c *SharedCall[T]) GetResult() (T, error) {
	c.callCount.Add(1)
	earlierCount := c.startedCount.Load()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.completedCount <= earlierCount {
		c.startedCount.Add(1)
		c.value, c.err = c.run()
		c.completedCount++
	}
	value := c.value
	if c.callCount.Add(-1) == 0 {
		// A later call cannot use it.
		c.value = *new(T)
	}
	return value, c.err
}
