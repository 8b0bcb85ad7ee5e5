package sched

import (
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// Real is the Scheduler of a production process.
type Real struct {
	stopped  chan struct{}
	stopOnce sync.Once
	tasks    sync.WaitGroup
	random   *rand.Rand
	// handover, if set, passes a task to one of idleCount goroutines.
	handover     chan func()
	idleCount    atomic.Int32
	logicalClock *LogicalClock
	signals      sync.Pool
}

// maxIdleGoroutineCount covers the variation of the number of reads that wait for the bucket.
const maxIdleGoroutineCount = 256

// runtimeSource is the runtime's generator, which is thread-safe and seeded by the operating system.
type runtimeSource struct{}

func (runtimeSource) Uint64() uint64 { return rand.Uint64() }

// NewReal returns a Scheduler that uses goroutines and the system clock.
func NewReal() *Real {
	return &Real{stopped: make(chan struct{}), random: rand.New(runtimeSource{}), logicalClock: &LogicalClock{origin: time.Now()}}
}

// NewPermanent is NewReal for a scheduler that ends only with its process, and must not be stopped. Its waits share no lock.
// It reuses goroutines, because growing a new stack costs about as much as a read from a hot table.
func NewPermanent() Scheduler {
	r := NewReal()
	r.stopped, r.handover = nil, make(chan func())
	return r
}

// Stop ends all tasks and waits for them. A goroutine that is not a task must not block on the scheduler during or after Stop, since it would be ended too.
func (r *Real) Stop() {
	r.stopOnce.Do(func() { close(r.stopped) })
	r.tasks.Wait()
}

// Go implements Scheduler.
func (r *Real) Go(task func()) {
	if r.handover == nil {
		r.tasks.Go(task)
		return
	}
	select {
	case r.handover <- task:
	default:
		go r.runTasks(task)
	}
}

func (r *Real) runTasks(task func()) {
	for task != nil {
		task()
		if task = nil; r.idleCount.Add(1) <= maxIdleGoroutineCount {
			task = <-r.handover
		}
		r.idleCount.Add(-1)
	}
}

// Now implements Scheduler.
func (r *Real) Now() time.Time { return time.Now() }

// GetLogicalClock implements Scheduler.
func (r *Real) GetLogicalClock() *LogicalClock { return r.logicalClock }

// Random implements Scheduler.
func (r *Real) Random() *rand.Rand { return r.random }

// Sleep implements Scheduler.
func (r *Real) Sleep(duration time.Duration) {
	signal := r.NewSignal()
	signal.Wait(time.Now().Add(duration))
	recycleSignal(r, signal)
}

// Yield implements Scheduler.
func (r *Real) Yield() { runtime.Gosched() }

// NewSignal implements Scheduler.
func (r *Real) NewSignal() Signal {
	if signal, isPooled := r.signals.Get().(Signal); isPooled {
		return signal
	}
	return &realSignal{isSet: make(chan struct{}, 1), stopped: r.stopped}
}

// recycleSignal lets a Real reuse the channel and timer of a signal to which nothing else refers.
func recycleSignal(scheduler Scheduler, signal Signal) {
	if r, isReal := scheduler.(*Real); isReal {
		signal.(*realSignal).takeNotification()
		r.signals.Put(signal)
	}
}

type realSignal struct {
	isSet   chan struct{}
	stopped <-chan struct{}
	timer   *time.Timer // reused, since one task waits at a time
}

func (s *realSignal) Notify() {
	select {
	case s.isSet <- struct{}{}:
	default:
	}
}

func (s *realSignal) Wait(deadline time.Time) bool {
	// These two cases of a permanent scheduler need neither the timer nor a select.
	if s.stopped == nil && deadline.IsZero() {
		<-s.isSet
		return true
	} else if s.stopped == nil && s.takeNotification() {
		return true
	}
	var expired <-chan time.Time
	if !deadline.IsZero() {
		if s.timer == nil {
			s.timer = time.NewTimer(time.Until(deadline))
		} else {
			s.timer.Reset(time.Until(deadline))
		}
		expired = s.timer.C
	}
	select {
	case <-s.isSet:
		return true
	case <-expired:
	case <-s.stopped:
		runtime.Goexit()
	}
	return s.takeNotification()
}

func (s *realSignal) takeNotification() bool {
	select {
	case <-s.isSet:
		return true
	default:
		return false
	}
}
