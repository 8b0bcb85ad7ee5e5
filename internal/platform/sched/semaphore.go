package sched

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Semaphore bounds the use of a resource. Waiters are served in order.
type Semaphore struct {
	scheduler Scheduler
	mutex     sync.Mutex
	available int64
	waiters   []*semaphoreWaiter
}

type semaphoreWaiter struct {
	count  int64
	signal Signal
}

// NewSemaphore returns a Semaphore with capacity units available.
func NewSemaphore(scheduler Scheduler, capacity int64) *Semaphore {
	return &Semaphore{scheduler: scheduler, available: capacity}
}

// Acquire takes count units, at most the capacity, and reports false if deadline passes first. A zero deadline never passes.
func (s *Semaphore) Acquire(count int64, deadline time.Time) bool {
	s.mutex.Lock()
	if len(s.waiters) == 0 && s.available >= count {
		s.available -= count
		s.mutex.Unlock()
		return true
	}
	waiter := &semaphoreWaiter{count: count, signal: s.scheduler.NewSignal()}
	s.waiters = append(s.waiters, waiter)
	s.mutex.Unlock()
	if waiter.signal.Wait(deadline) {
		return true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.Index(s.waiters, waiter)
	if index < 0 {
		return true
	}
	s.waiters = slices.Delete(s.waiters, index, index+1)
	s.admitWaiters()
	return false
}

// TryAcquire takes count units if they are available now. It never blocks.
func (s *Semaphore) TryAcquire(count int64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.waiters) > 0 || s.available < count {
		return false
	}
	s.available -= count
	return true
}

// Release returns count units. It never blocks.
func (s *Semaphore) Release(count int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.available += count
	s.admitWaiters()
}

func (s *Semaphore) admitWaiters() {
	for len(s.waiters) > 0 && s.waiters[0].count <= s.available {
		s.available -= s.waiters[0].count
		s.waiters[0].signal.Notify()
		s.waiters = s.waiters[1:]
	}
}

// Mutex is a lock that may be held across blocking calls.
type Mutex struct{ semaphore *Semaphore }

// NewMutex returns an unlocked Mutex.
func NewMutex(scheduler Scheduler) *Mutex { return &Mutex{NewSemaphore(scheduler, 1)} }

// Lock waits for the lock.
func (m *Mutex) Lock() { m.semaphore.Acquire(1, time.Time{}) }

// Unlock releases the lock.
func (m *Mutex) Unlock() { m.semaphore.Release(1) }

// RunParallel calls run for each index below count, on at most concurrency tasks, and waits for all calls.
// It returns the error of the lowest index that failed.
func RunParallel(scheduler Scheduler, count, concurrency int, run func(index int) error) error {
	if count == 0 {
		return nil
	}
	errs := make([]error, count)
	finished := scheduler.NewSignal()
	var nextIndex, finishedCount atomic.Int64
	for range min(count, concurrency) {
		scheduler.Go(func() {
			for index := int(nextIndex.Add(1)) - 1; index < count; index = int(nextIndex.Add(1)) - 1 {
				errs[index] = run(index)
				if finishedCount.Add(1) == int64(count) {
					finished.Notify()
				}
			}
		})
	}
	finished.Wait(time.Time{})
	for _, err := range errs {
		if err != nil {
			return err
		}
	}
	return nil
}
