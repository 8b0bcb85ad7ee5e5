package sched

import (
	"errors"
	"slices"
	"sync"
	"time"
)

// ErrTimeout reports that a deadline passed.
var ErrTimeout = errors.New("deadline exceeded")

// Future is a result that is set once and that any number of tasks can wait for.
type Future[T any] struct {
	scheduler  Scheduler
	mutex      sync.Mutex
	isResolved bool
	value      T
	err        error
	waiters    []Signal
}

// NewFuture returns an unresolved Future.
func NewFuture[T any](scheduler Scheduler) *Future[T] { return &Future[T]{scheduler: scheduler} }

// Reset makes a Future that no other task uses, or a zero one, equal to the result of NewFuture.
func (f *Future[T]) Reset(scheduler Scheduler) {
	*f = Future[T]{scheduler: scheduler, waiters: f.waiters}
}

// Resolve sets the result, unless it is already set. It never blocks.
func (f *Future[T]) Resolve(value T, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isResolved {
		return
	}
	f.isResolved, f.value, f.err = true, value, err
	for _, waiter := range f.waiters {
		waiter.Notify()
	}
}

// IsResolved reports whether the result is set.
func (f *Future[T]) IsResolved() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.isResolved
}

// Wait returns the result, or ErrTimeout once deadline passes. A zero deadline never passes.
func (f *Future[T]) Wait(deadline time.Time) (T, error) {
	f.mutex.Lock()
	if !f.isResolved {
		waiter := f.scheduler.NewSignal()
		f.waiters = append(f.waiters, waiter)
		f.mutex.Unlock()
		waiter.Wait(deadline)
		f.mutex.Lock()
		f.waiters = slices.DeleteFunc(f.waiters, func(s Signal) bool { return s == waiter })
		recycleSignal(f.scheduler, waiter)
	}
	defer f.mutex.Unlock()
	if !f.isResolved {
		return f.value, ErrTimeout
	}
	return f.value, f.err
}
