package sched

import (
	"math/rand/v2"
	"slices"
	"time"
)

// Process is the Scheduler of one simulated process. Sleep and Signal.Wait block the calling task, whichever process owns it.
type Process struct {
	simulation *Simulation
	name       string
	random     *rand.Rand
	// startTime is what the process's clocks would have shown at the start of the simulation.
	startTime    time.Time
	logicalClock LogicalClock
	clockOffset  time.Duration
	tasks        []*task
	suspended    []*task // runnable, but the process is paused

	isPaused, isKilled, hasPanicked, isMarkingHeap bool
}

// Go implements Scheduler. It does nothing once the process is killed.
func (p *Process) Go(run func()) {
	if !p.isKilled {
		p.simulation.wakeTask(p.addTask(run))
	}
}

// GoAfter starts a task after delay, unless the process is killed first.
func (p *Process) GoAfter(delay time.Duration, run func()) {
	if !p.isKilled {
		p.simulation.startTimer(p.addTask(run), delay)
	}
}

// Now implements Scheduler.
func (p *Process) Now() time.Time { return p.startTime.Add(p.simulation.elapsed + p.clockOffset) }

// GetLogicalClock implements Scheduler.
func (p *Process) GetLogicalClock() *LogicalClock { return &p.logicalClock }

// Random implements Scheduler.
func (p *Process) Random() *rand.Rand { return p.random }

// Sleep implements Scheduler.
func (p *Process) Sleep(duration time.Duration) {
	t := p.getBlockingTask()
	p.simulation.startTimer(t, duration)
	t.blockUntilWoken()
}

// Yield implements Scheduler.
func (p *Process) Yield() { p.Sleep(0) }

// YieldToNetwork implements Scheduler.
func (p *Process) YieldToNetwork() { p.Yield() }

// IsMarkingHeap implements Scheduler.
func (p *Process) IsMarkingHeap() bool { return p.isMarkingHeap }

// SetMarkingHeap sets the result of IsMarkingHeap.
func (p *Process) SetMarkingHeap(isMarking bool) { p.isMarkingHeap = isMarking }

// NewSignal implements Scheduler.
func (p *Process) NewSignal() Signal { return &simulatedSignal{process: p} }

// NewYielder implements Scheduler. Computation takes no simulated time, so there is nothing to yield.
func (p *Process) NewYielder() Yielder { return simulatedYielder{} }

type simulatedYielder struct{}

func (simulatedYielder) YieldIfDue() {}

// GetSimulation returns the simulation that runs the process.
func (p *Process) GetSimulation() *Simulation { return p.simulation }

// SetClockOffset makes the process's clock differ from simulated time by offset. Waits in progress keep their durations.
func (p *Process) SetClockOffset(offset time.Duration) { p.clockOffset = offset }

// SetWallClockError is SetClockOffset for the wall clock alone, so differences between results of Now are unaffected.
func (p *Process) SetWallClockError(wallError time.Duration) {
	p.startTime = addMonotonicReading(simulationStart.Add(wallError))
}

// Pause keeps the process's tasks from running until Resume.
func (p *Process) Pause() { p.isPaused = true }

// Resume ends a pause.
func (p *Process) Resume() {
	p.simulation.runnable = append(p.simulation.runnable, p.suspended...)
	p.isPaused, p.suspended = false, nil
}

// IsKilled reports whether Kill was called.
func (p *Process) IsKilled() bool { return p.isKilled }

// Kill ends the process's tasks and runs their deferred functions. If the caller is one of them, it ends inside its next blocking call.
func (p *Process) Kill() {
	p.isKilled, p.suspended = true, nil
	for _, t := range slices.Clone(p.tasks) {
		p.simulation.stopTimer(t)
		t.isWaiting = false
		switch {
		case t.isRunning || t.isFinished:
		case t.coroutine == nil:
			p.removeTask(t)
		default:
			p.simulation.resumeTask(t)
		}
	}
}

func (p *Process) addTask(run func()) *task {
	p.simulation.taskCount++
	t := &task{id: p.simulation.taskCount, process: p, run: run, processIndex: len(p.tasks), timerIndex: -1}
	p.tasks = append(p.tasks, t)
	return t
}

func (p *Process) removeTask(t *task) {
	last := len(p.tasks) - 1
	p.tasks[t.processIndex] = p.tasks[last]
	p.tasks[t.processIndex].processIndex = t.processIndex
	p.tasks[last] = nil
	p.tasks = p.tasks[:last]
	t.isFinished, t.run = true, nil
}

func (p *Process) getBlockingTask() *task {
	t := p.simulation.current
	if t == nil {
		panic("sched: blocking call outside a task of the simulation")
	}
	t.exitIfKilled()
	return t
}

type simulatedSignal struct {
	process *Process
	isSet   bool
	waiter  *task
}

func (s *simulatedSignal) Notify() {
	s.isSet = true
	if s.waiter != nil && s.waiter.isWaiting {
		s.process.simulation.wakeTask(s.waiter)
	}
}

func (s *simulatedSignal) Wait(deadline time.Time) bool {
	t := s.process.getBlockingTask()
	if s.waiter != nil && !s.waiter.process.isKilled {
		panic("sched: two tasks wait on one signal")
	}
	s.waiter = t
	switch {
	case s.isSet:
		// Yielding here lets other tasks interleave, as they do on real threads.
		s.process.simulation.runnable = append(s.process.simulation.runnable, t)
		t.yieldToScheduler()
	case deadline.IsZero():
		t.blockUntilWoken()
	default:
		s.process.simulation.startTimer(t, deadline.Sub(s.process.Now()))
		t.blockUntilWoken()
	}
	wasSet := s.isSet
	s.isSet, s.waiter = false, nil
	return wasSet
}
