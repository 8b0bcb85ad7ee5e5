package backup

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

// DefaultConcurrency replaces a zero Options.Concurrency.
const DefaultConcurrency = 8

// Options holds what Create, Restore and Verify have in common.
type Options struct {
	Location Location
	// Address, if set, names Location for the nodes. Those that can reach it copy objects themselves.
	Address BucketAddress
	// Concurrency is the number of objects that this process transfers, each of which is held in memory.
	Concurrency int
	// Deadline ends the calls to the cluster. Zero means no limit.
	Deadline time.Time
	// ShouldTrustStoredObjects makes Create accept an object of an earlier backup by its name and size. That saves reading
	// the whole backup, but passes damage on, so it suits only locations that Verify checks (journal/last-copies.md).
	ShouldTrustStoredObjects bool
	// OnProgress, if set, is called after each step, one call at a time.
	OnProgress func(Progress)
}

// Progress is the state of the current phase. A total is zero if it is unknown or does not apply.
type Progress struct {
	// Phase names the activity and what is counted, as in "copying objects".
	Phase                 string
	DoneCount, TotalCount int
	DoneBytes, TotalBytes int64
}

// Report describes a completed backup or restore.
type Report struct {
	*Summary
	// CopiedCount and CopiedBytes leave out the objects that the destination already had.
	CopiedCount int
	CopiedBytes int64
	// DirectCount is the part of CopiedCount that did not pass through this process.
	DirectCount int
	// RetentionNotice says what a restore has done with RetentionRules, if there are any.
	RetentionNotice string
	// InstantNotice says why a new backup is not one instant, if it is not.
	InstantNotice string
	// SnapshotNotice names the temporary snapshot of a new backup, if that could not be deleted.
	SnapshotNotice string
}

// job is one call of Create, Restore or Verify.
type job struct {
	Options
	scheduler sched.Scheduler

	mutex    sync.Mutex
	progress Progress
	report   Report
}

func (j *job) beginPhase(phase string, totalCount int, totalBytes int64) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.progress = Progress{Phase: phase, TotalCount: totalCount, TotalBytes: totalBytes}
	j.publishProgress()
}

func (j *job) recordStep(byteCount int64) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.progress.DoneCount++
	j.progress.DoneBytes += byteCount
	j.publishProgress()
}

func (j *job) publishProgress() {
	if j.OnProgress != nil {
		j.OnProgress(j.progress)
	}
}

func (j *job) recordCopy(o *object) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.report.CopiedCount++
	j.report.CopiedBytes += o.size
}

// processObjects runs one phase. process gets an index of objects.
func (j *job) processObjects(phase string, objects []*object, process func(index int) error) error {
	j.beginPhase(phase, len(objects), sumSizes(objects))
	return runUntilError(j.scheduler, len(objects), cmp.Or(j.Concurrency, DefaultConcurrency), func(index int) error {
		err := process(index)
		if err == nil {
			j.recordStep(objects[index].size)
		}
		return err
	})
}

// runUntilError is sched.RunParallel, except that it starts no call after one has failed.
func runUntilError(scheduler sched.Scheduler, count, concurrency int, run func(index int) error) error {
	var hasFailed atomic.Bool
	return sched.RunParallel(scheduler, count, concurrency, func(index int) (err error) {
		if !hasFailed.Load() {
			if err = run(index); err != nil {
				hasFailed.Store(true)
			}
		}
		return err
	})
}
