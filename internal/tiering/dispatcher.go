package tiering

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
)

// gatherDelay lets the requests of one walk over many ranges share a job.
const gatherDelay = 10 * time.Millisecond

// fullBacklogDuration is the time without a gap between jobs after which they get their class's largest share.
const fullBacklogDuration = time.Minute

// A job proposes its entries, and answers its callers, chunkLength at a time and chunkInterval apart. Hundreds at once
// would occupy the workers of every replica for many milliseconds.
const (
	chunkLength   = 8
	chunkInterval = time.Millisecond
)

// visitPaced calls visit for each task. The caller holds no mutex.
func (s *service) visitPaced(tasks []*task, visit func(index int, t *task)) {
	for index, t := range tasks {
		if index > 0 && index%chunkLength == 0 {
			s.Scheduler.Sleep(chunkInterval)
		}
		visit(index, t)
	}
}

// task is one range's part of a job.
type task struct {
	// state is the range's state when the task was created.
	state *rangestate.State
	// startKey is set by sortTasks.
	startKey keyspace.Key
	// bytes estimates the input.
	bytes int64
	// needsSeal makes an upload seal the open generation first.
	needsSeal bool
	// plan is what remains of a compaction.
	plan compactionPlan
	// rebuild is the request of a rebuild.
	rebuild *rebuildRequest
	// needsFullPlan makes the first step plan again, from all runs in the plan's span.
	needsFullPlan bool
	// stepStartKey is where the last step of a compaction began. isResumed marks a request's attempt after a refused step.
	stepStartKey keyspace.Key
	isResumed    bool
	// isUrgent puts a due task ahead of the key order.
	isUrgent bool
	// isOptional is set if no task was due when the job took this one, so that only callers wait for the job.
	isOptional bool
	// done is nil unless a caller waits for the task.
	done *sched.Future[kv.Empty]

	// A job sets command, the edit to propose, or err. It sets hasMoreSteps to have the task queued again.
	command      *rangestate.Command
	err          error
	hasMoreSteps bool
}

func (t *task) getRangeID() keyspace.RangeID { return t.state.Descriptor.ID }

// dispatcher batches tasks of one kind into jobs. It takes ranges in key order, so neighbouring ranges share an object
// and a later compaction reads their tables with one request. A range is in at most one of its jobs at a time.
type dispatcher struct {
	*service
	kind         string
	pollInterval time.Duration
	// findDueTasks is called on the dispatcher's task with all ranges that the node leads. It must not keep leaders.
	findDueTasks func(leaders []nodeapi.ReplicaStatus) []*task
	runJob       func(tasks []*task)
	class        admission.Class
	// measureBacklog returns the argument of admission.Controller.SetBacklog for the next job.
	measureBacklog func(tasks []*task) float64

	fenceGuard fenceGuard

	// slots limits the number of running jobs.
	slots  *sched.Semaphore
	wakeup sched.Signal
	// cursor is where the sweep over due ranges continues.
	cursor keyspace.Key
	// isQueueFirst alternates, so that neither queued nor due tasks starve the others.
	isQueueFirst bool

	mutex   sync.Mutex
	queue   []*task
	isBusy  map[keyspace.RangeID]bool
	retryAt map[keyspace.RangeID]time.Time
	// urgentRefusalCount is the number of jobs with a refused urgent task since the last that ignored urgency.
	urgentRefusalCount int
}

func (d *dispatcher) startDispatching(concurrency int64) {
	d.wakeup, d.isBusy, d.retryAt = d.Scheduler.NewSignal(), map[keyspace.RangeID]bool{}, map[keyspace.RangeID]time.Time{}
	d.slots = sched.NewSemaphore(d.Scheduler, concurrency)
	d.Scheduler.Go(func() {
		var idle nodeapi.ScanPacer
		var busySince time.Time
		for isBacklogged := false; ; {
			if !isBacklogged && d.wakeup.Wait(d.Scheduler.Now().Add(d.pollInterval)) {
				d.gatherRequests()
			} else if !isBacklogged && idle.ShouldSkip(d.Host) {
				continue
			}
			d.slots.Acquire(1, time.Time{})
			var tasks []*task
			if tasks, isBacklogged = d.takeBatch(); len(tasks) == 0 {
				if d.slots.Release(1); d.isIdle() {
					busySince = time.Time{}
				}
				continue
			}
			if busySince.IsZero() {
				busySince = d.Scheduler.Now()
			}
			busyShare := float64(d.Scheduler.Now().Sub(busySince)) / float64(fullBacklogDuration)
			d.Admission.SetBacklog(d.class, max(busyShare, d.measureBacklog(tasks)))
			d.Scheduler.Go(func() {
				endJob := d.fenceGuard.beginJob(d.Host, tasks)
				d.runGuardedJob(tasks)
				endJob()
				hasCommitted := slices.ContainsFunc(tasks, func(t *task) bool { return t.command != nil && t.err == nil })
				d.finishTasks(tasks)
				// A job whose proposals are refused ends without blocking and leaves its ranges due, so a backlog would be a busy loop.
				if !hasCommitted {
					d.Scheduler.Sleep(gatherDelay)
				}
				d.slots.Release(1)
			})
		}
	})
}

// runGuardedJob is runJob under the beginGuard.
func (d *dispatcher) runGuardedJob(tasks []*task) {
	endJobs := make([]func(*rangestate.State, error), len(tasks))
	for index, t := range tasks {
		endJobs[index] = d.begins.startJob(d.kind, t.getRangeID())
	}
	d.runJob(tasks)
	for index, t := range tasks {
		endJobs[index](t.state, t.err)
	}
}

// gatherRequests waits while the queue grows, for at most pollInterval, since a busy node admits requests slowly.
func (d *dispatcher) gatherRequests() {
	previousLength := 0
	for elapsed := time.Duration(0); elapsed < d.pollInterval; elapsed += gatherDelay {
		d.mutex.Lock()
		length := len(d.queue)
		d.mutex.Unlock()
		if elapsed > 0 && length == previousLength {
			return
		}
		previousLength = length
		d.Scheduler.Sleep(gatherDelay)
	}
}

func (d *dispatcher) isIdle() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.isBusy) == 0
}

// executeTask queues a task and waits for it. The error is for a method's caller: a refusal or a change of leader makes it retry.
func (d *dispatcher) executeTask(t *task) error {
	t.done = sched.NewFuture[kv.Empty](d.Scheduler)
	d.mutex.Lock()
	d.queue = append(d.queue, t)
	d.mutex.Unlock()
	d.wakeup.Notify()
	_, err := t.done.Wait(time.Time{})
	if isTransient(err) {
		return kv.NewError(kv.StatusRetry, "%s of range %d: %v", d.kind, t.getRangeID(), err)
	}
	return err
}

// isTransient reports whether err comes from the range and not from storage: a refused edit, or a leader or replica that has gone.
func isTransient(err error) bool {
	_, isFromHost := errors.AsType[*kv.Error](err)
	return isFromHost || errors.Is(err, rangestate.ErrRefused)
}

// takeBatch returns the tasks of the next job in key order, and whether it left any out for lack of room.
func (d *dispatcher) takeBatch() (batch []*task, isBacklogged bool) {
	leaders := slices.DeleteFunc(d.Host.ListNonFollowers(), func(r nodeapi.ReplicaStatus) bool { return !r.IsLeader || r.State.IsFrozen() })
	now := d.Scheduler.Now()
	due := d.findDueTasks(leaders)
	nodeapi.StatusPool.ClearAndRecycle(leaders)
	hasDueTasks := len(due) > 0
	sortTasks(due)
	next, _ := slices.BinarySearchFunc(due, d.cursor, func(t *task, key keyspace.Key) int { return cmp.Compare(t.state.Descriptor.Span.Start, key) })
	urgent := slices.DeleteFunc(slices.Clone(due), func(t *task) bool { return !t.isUrgent })

	d.mutex.Lock()
	defer d.mutex.Unlock()
	// Urgent tasks get one immediate retry. Then a job follows the key order, since they may be refused indefinitely.
	if d.urgentRefusalCount > 1 {
		urgent, d.urgentRefusalCount = nil, 0
		for _, t := range due {
			t.isUrgent = false
		}
	}
	// The second occurrence of an urgent task finds its range busy.
	due = slices.Concat(urgent, due[next:], due[:next])
	maps.DeleteFunc(d.retryAt, func(_ keyspace.RangeID, retryAt time.Time) bool { return !retryAt.After(now) })
	isQueued := make(map[keyspace.RangeID]bool, len(d.queue))
	for _, t := range d.queue {
		isQueued[t.getRangeID()] = true
	}
	due = slices.DeleteFunc(due, func(t *task) bool { return isQueued[t.getRangeID()] || !d.retryAt[t.getRangeID()].IsZero() })
	candidates := slices.Concat(due, d.queue)
	if d.isQueueFirst = !d.isQueueFirst; d.isQueueFirst {
		candidates = slices.Concat(d.queue, due)
	}
	var batchBytes int64
	isTaken := map[*task]bool{}
	for _, t := range candidates {
		if d.isBusy[t.getRangeID()] {
			continue
		}
		if isBacklogged = batchBytes >= d.options.getBatchBytes() || d.options.DisablePacking && len(batch) > 0; isBacklogged {
			break
		}
		batch, batchBytes = append(batch, t), batchBytes+t.bytes
		d.isBusy[t.getRangeID()], isTaken[t], t.isOptional = true, true, !hasDueTasks
		if !isQueued[t.getRangeID()] && !t.isUrgent {
			d.cursor = t.state.Descriptor.Span.End
		}
	}
	d.queue = slices.DeleteFunc(d.queue, func(t *task) bool { return isTaken[t] })
	sortTasks(batch)
	return batch, isBacklogged
}

func sortTasks(tasks []*task) {
	// Each state is a cache miss, which a comparison must not repeat.
	for _, t := range tasks {
		t.startKey = t.state.Descriptor.Span.Start
	}
	slices.SortFunc(tasks, func(a, b *task) int { return strings.Compare(string(a.startKey), string(b.startKey)) })
}

// commitEdits writes the job's last object and proposes the edit of each task that has not failed.
func (s *service) commitEdits(packer *packer, tasks []*task) {
	storeErr := packer.storeObject()
	futures := make([]*sched.Future[rangestate.Result], len(tasks))
	s.visitPaced(tasks, func(i int, t *task) {
		if t.err = cmp.Or(t.err, storeErr); t.err != nil || t.command == nil {
			return
		}
		if edit := t.command.CommitCompaction; edit != nil {
			s.refreshEpoch(t.getRangeID(), edit)
		}
		futures[i] = s.Host.Propose(t.getRangeID(), t.command)
	})
	deadline := s.Scheduler.Now().Add(nodeapi.CommitTimeout)
	for i, future := range futures {
		if future == nil {
			continue
		}
		if _, tasks[i].err = future.Wait(deadline); errors.Is(tasks[i].err, sched.ErrTimeout) {
			tasks[i].err = kv.NewError(kv.StatusRetry, "the edit was not applied within %s", nodeapi.CommitTimeout)
		}
	}
}

// isSuperseded reports whether t is automatic and a caller waits for its range. Alternating steps would invalidate
// each other's plans. It requires the mutex.
func (d *dispatcher) isSuperseded(t *task) bool {
	return t.done == nil && slices.ContainsFunc(d.queue, func(other *task) bool {
		return other.done != nil && other.getRangeID() == t.getRangeID()
	})
}

func (d *dispatcher) finishTasks(tasks []*task) {
	d.visitPaced(d.releaseRanges(tasks), func(_ int, t *task) { t.done.Resolve(kv.Empty{}, t.err) })
}

// releaseRanges records the outcomes of a job's tasks, and returns the finished ones for which a caller waits.
func (d *dispatcher) releaseRanges(tasks []*task) (awaited []*task) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var failed []*task
	hasRefusal := false
	for _, t := range tasks {
		delete(d.isBusy, t.getRangeID())
		outcome := "committed"
		if isTransient(t.err) {
			outcome, hasRefusal = "refused", true
		} else if t.err != nil {
			outcome, failed = "failed", append(failed, t)
			d.retryAt[t.getRangeID()] = d.Scheduler.Now().Add(2 * d.pollInterval)
		}
		d.metrics.edits.WithLabelValues(d.kind, outcome).Inc()
		if t.err == nil && t.hasMoreSteps && !d.isSuperseded(t) {
			d.queue = append(d.queue, t)
		} else if t.done != nil {
			awaited = append(awaited, t)
		}
	}
	if slices.ContainsFunc(tasks, func(t *task) bool { return t.isUrgent && isTransient(t.err) }) {
		d.urgentRefusalCount++
	}
	if len(failed) > 0 {
		d.Logger.Warn("tiering job failed", "kind", d.kind, "range_count", len(failed), "first_range", failed[0].getRangeID(), "error", failed[0].err)
	}
	// After a refusal the range holds back its splits and merges for a short time, in which the next attempt must run.
	if len(d.queue) > 0 || hasRefusal {
		d.wakeup.Notify()
	}
	return awaited
}
