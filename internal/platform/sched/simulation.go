package sched

import (
	"container/heap"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"
)

// maxStepsPerInstant bounds the task switches between two advances of the clock, which turns a livelock into an error.
const maxStepsPerInstant = 2_000_000

// simulationStart is the time at which every simulation begins.
var simulationStart = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// Simulation runs the tasks of several processes one at a time, in an order that its seed determines.
// The clock advances only when no task is runnable. Neither it nor its processes may be used from another goroutine.
type Simulation struct {
	random    *rand.Rand
	elapsed   time.Duration
	processes []*Process
	runnable  []*task
	timers    timerHeap
	current   *task
	idle      []*coroutine
	failure   error

	delayProbability float64
	maxDelay         time.Duration
	observeStep      func(*Process)

	taskCount, timerCount, stepCount uint64
	traceHash                        uint64
}

// NewSimulation returns a Simulation without processes.
func NewSimulation(seed uint64) *Simulation {
	return &Simulation{random: rand.New(rand.NewPCG(seed, 0))}
}

// NewProcess returns a Scheduler whose tasks can be killed or paused together.
func (s *Simulation) NewProcess(name string) *Process {
	process := &Process{simulation: s, name: name, random: rand.New(rand.NewPCG(s.random.Uint64(), s.random.Uint64()))}
	process.SetWallClockError(0)
	process.logicalClock.origin = process.Now()
	s.processes = append(s.processes, process)
	return process
}

// Run calls main as a task of a new process and runs all tasks until it returns; it then kills every process.
// It fails if a task panics or calls Abort, or on a deadlock or livelock. A task may call testing.T.Fatal.
func (s *Simulation) Run(main func(process *Process)) error {
	defer s.killProcesses()
	isFinished := false
	process := s.NewProcess("main")
	process.Go(func() {
		main(process)
		isFinished = true
	})
	for instantStart := s.stepCount; !isFinished && s.failure == nil; {
		switch {
		case s.stepCount-instantStart > maxStepsPerInstant:
			s.Abort(fmt.Errorf("livelock: %d task switches at time %v\n%s", maxStepsPerInstant, s.elapsed, s.describeRunnableTasks()))
		case len(s.runnable) > 0:
			s.runRandomTask()
		case len(s.timers) > 0:
			if s.timers[0].wakeTime > s.elapsed {
				s.elapsed, instantStart = s.timers[0].wakeTime, s.stepCount
			}
			for len(s.timers) > 0 && s.timers[0].wakeTime <= s.elapsed {
				s.wakeTask(s.timers[0])
			}
		default:
			s.Abort(errors.New("deadlock: every task waits without a deadline\n" + s.DescribeTasks()))
		}
	}
	return s.failure
}

// Abort makes Run return err once the current task blocks. The first error wins.
func (s *Simulation) Abort(err error) {
	if s.failure == nil {
		s.failure = err
	}
}

// SetSchedulingDelay makes a runnable task wait up to maxDelay, with the given probability, as it would on a busy processor.
func (s *Simulation) SetSchedulingDelay(probability float64, maxDelay time.Duration) {
	s.delayProbability, s.maxDelay = probability, maxDelay
}

// SetStepObserver calls observe before each task switch with the process that runs next, so that a benchmark can attribute processor time.
func (s *Simulation) SetStepObserver(observe func(*Process)) { s.observeStep = observe }

// GetElapsedTime returns the simulated time since the start, which no clock offset affects.
func (s *Simulation) GetElapsedTime() time.Duration { return s.elapsed }

// GetTraceHash returns a digest of the task and time of every task switch so far.
func (s *Simulation) GetTraceHash() uint64 { return s.traceHash }

// DescribeTasks returns the stack of every blocked task.
func (s *Simulation) DescribeTasks() string {
	var text strings.Builder
	for _, process := range s.processes {
		for _, t := range process.tasks {
			text.WriteString(t.describeStack())
		}
	}
	return text.String()
}

func (s *Simulation) describeRunnableTasks() string {
	var text strings.Builder
	for _, t := range s.runnable {
		text.WriteString(t.describeStack())
	}
	return text.String()
}

func (s *Simulation) runRandomTask() {
	index, last := s.random.IntN(len(s.runnable)), len(s.runnable)-1
	t := s.runnable[index]
	s.runnable[index], s.runnable = s.runnable[last], s.runnable[:last]
	switch {
	case t.isFinished:
	case t.process.isPaused:
		t.process.suspended = append(t.process.suspended, t)
	case s.delayProbability > 0 && s.random.Float64() < s.delayProbability:
		s.startTimer(t, time.Duration(s.random.Int64N(int64(s.maxDelay)+1)))
	default:
		const fnvPrime = 1099511628211
		s.stepCount++
		s.traceHash = ((s.traceHash^t.id)*fnvPrime ^ uint64(s.elapsed)) * fnvPrime
		if s.observeStep != nil {
			s.observeStep(t.process)
		}
		s.resumeTask(t)
	}
}

// resumeTask runs t until it blocks or ends.
func (s *Simulation) resumeTask(t *task) {
	if t.coroutine == nil {
		if last := len(s.idle) - 1; last >= 0 {
			t.coroutine, s.idle = s.idle[last], s.idle[:last]
		} else {
			t.coroutine = newCoroutine()
		}
		t.coroutine.task = t
	}
	previous := s.current
	s.current, t.isRunning = t, true
	t.coroutine.resume()
	s.current, t.isRunning = previous, false
	if t.isFinished {
		s.idle = append(s.idle, t.coroutine)
	}
}

func (s *Simulation) startTimer(t *task, delay time.Duration) {
	const maxDelay = 100 * 365 * 24 * time.Hour // keeps wakeTime from overflowing
	s.timerCount++
	t.wakeTime, t.timerOrder = s.elapsed+min(max(delay, 0), maxDelay), s.timerCount
	heap.Push(&s.timers, t)
}

func (s *Simulation) stopTimer(t *task) {
	if t.timerIndex >= 0 {
		heap.Remove(&s.timers, t.timerIndex)
	}
}

func (s *Simulation) wakeTask(t *task) {
	s.stopTimer(t)
	t.isWaiting = false
	s.runnable = append(s.runnable, t)
}

func (s *Simulation) killProcesses() {
	for _, process := range s.processes {
		// A panic can leave a sync.Mutex locked, on which a deferred function of another task would block for ever.
		if !process.hasPanicked {
			process.Kill()
		}
	}
	for _, c := range s.idle {
		c.stop()
	}
	s.idle = nil
}

// timerHeap orders tasks by wake time, then by the order in which their timers started.
type timerHeap []*task

func (h timerHeap) Len() int { return len(h) }

func (h timerHeap) Less(i, j int) bool {
	if h[i].wakeTime != h[j].wakeTime {
		return h[i].wakeTime < h[j].wakeTime
	}
	return h[i].timerOrder < h[j].timerOrder
}

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].timerIndex, h[j].timerIndex = i, j
}

func (h *timerHeap) Push(value any) {
	t := value.(*task)
	t.timerIndex = len(*h)
	*h = append(*h, t)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	*h, t.timerIndex = (*h)[:last], -1
	return t
}
