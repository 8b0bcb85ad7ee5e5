package sched

import (
	"fmt"
	"iter"
	"runtime/debug"
	"time"
)

// killedPanic unwinds a task of a killed process. runtime.Goexit cannot do that, because iter.Pull passes it on to the resumer.
type killedPanic struct{}

// task is one call of Process.Go.
type task struct {
	id        uint64
	process   *Process
	run       func()
	coroutine *coroutine // nil until the task first runs

	processIndex int // in process.tasks
	timerIndex   int // in Simulation.timers, or -1
	wakeTime     time.Duration
	timerOrder   uint64

	isWaiting, isRunning, isFinished bool
	stackOutput                      *[]byte // set while the task is resumed only to report its stack
}

// coroutine runs one task after another, so that a new task inherits a stack that has already grown.
type coroutine struct {
	task   *task
	resume func() (struct{}, bool)
	yield  func(struct{}) bool
	stop   func()
}

func newCoroutine() *coroutine {
	c := &coroutine{}
	c.resume, c.stop = iter.Pull(func(yield func(struct{}) bool) {
		c.yield = yield
		for isResumed := true; isResumed; isResumed = yield(struct{}{}) {
			c.task.runToEnd()
			c.task = nil
		}
	})
	return c
}

func (t *task) runToEnd() {
	defer func() {
		if value := recover(); value != nil && value != any(killedPanic{}) {
			t.process.hasPanicked = true
			t.process.simulation.Abort(fmt.Errorf("panic in process %s: %v\n%s", t.process.name, value, debug.Stack()))
		}
		t.process.removeTask(t)
	}()
	t.run()
}

// blockUntilWoken suspends the running task until Simulation.wakeTask is called for it.
func (t *task) blockUntilWoken() {
	t.isWaiting = true
	t.yieldToScheduler()
}

func (t *task) yieldToScheduler() {
	for t.coroutine.yield(struct{}{}) && t.stackOutput != nil {
		*t.stackOutput = debug.Stack()
	}
	t.exitIfKilled()
}

func (t *task) exitIfKilled() {
	if t.process.isKilled {
		panic(killedPanic{})
	}
}

func (t *task) describeStack() string {
	if t.coroutine == nil || t.isRunning || t.isFinished {
		return ""
	}
	var stack []byte
	t.stackOutput = &stack
	t.coroutine.resume()
	t.stackOutput = nil
	return fmt.Sprintf("task %d of process %s:\n%s\n", t.id, t.process.name, stack)
}
