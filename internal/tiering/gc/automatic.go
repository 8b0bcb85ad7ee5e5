package gc

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

// minRetryDelay is the first delay after a cycle that stored no point.
const minRetryDelay = 5 * time.Second

// cycleRunner runs the automatic cycles. Their deletions and rewrites have tasks of their own, so that they delay no recovery point.
type cycleRunner struct {
	*collector
	// purges belongs to the task that has set isSelectingRewrites.
	purges              purger
	isSelectingRewrites atomic.Bool
	purgedEpoch         atomic.Uint64
	// scheduledNames holds the garbage that a task will delete. Later cycles find it again during its grace.
	scheduledNames sync.Map
}

func newCycleRunner(c *collector) *cycleRunner {
	return &cycleRunner{collector: c, purges: purger{Services: c.Services}}
}

func (r *cycleRunner) runCycles() {
	for lastCheck := r.Scheduler.Now(); ; {
		// A fixed rate keeps the duration of a cycle from lengthening a short gc_interval.
		r.Scheduler.Sleep(pollInterval - r.Scheduler.Now().Sub(lastCheck).Abs()%pollInterval)
		replica, isFound := r.Host.GetReplica(keyspace.SystemRangeID)
		if !isFound || !replica.IsLeader || replica.State.System.Restore.IsActive() {
			continue
		}
		switch state, now := replica.State.System, r.Scheduler.Now(); {
		case !state.Settings.GCPaused:
			r.runCycleIfDue(state)
			lastCheck = time.Unix(0, r.getSystemState().GCEpochIssuedAt)
		case now.Sub(lastCheck).Abs() >= state.Settings.GCInterval:
			// Eviction continues during a pause, so missing objects are still repaired. Epoch 0 fences nothing.
			lastCheck = now
			found := r.walkRanges(rangestate.AdvanceGCEpoch{}, nil, r.newUseStore(r.points.NewWriter(state)))
			r.logFailure(r.inspectBucket(state, found))
			found.allUses.release()
		}
	}
}

func (r *cycleRunner) logFailure(err error) {
	if err != nil && !errors.Is(err, errBusy) {
		r.Logger.Warn("garbage collection cycle failed", "error", err)
	}
}

// getCycleInterval returns gc_interval, or less if the last cycle stored no point and one is overdue.
// That delay doubles, since each attempt uses up an epoch.
func getCycleInterval(state *system.State, now time.Time) time.Duration {
	interval := state.Settings.GCInterval
	newest, _ := state.Recovery.GetNewestPoint()
	dueAt := time.Unix(0, newest.Time).Add(interval)
	if newest.Time >= state.GCEpochIssuedAt || now.Before(dueAt) {
		return interval
	}
	return min(max(time.Unix(0, state.GCEpochIssuedAt).Sub(dueAt), minRetryDelay), interval)
}

func (r *cycleRunner) runCycleIfDue(state *system.State) {
	now := r.Scheduler.Now()
	age, minInterval := now.Sub(time.Unix(0, state.GCEpochIssuedAt)), getCycleInterval(state, now)
	if age.Abs() < minInterval {
		return
	}
	// The last epoch was issued in the future, so that clock or this one is wrong.
	if age < 0 {
		minInterval = 0
	}
	found, err := r.findGarbage(cycleOptions{epochCount: 1, minInterval: minInterval, purgedEpoch: keyspace.GCEpoch(r.purgedEpoch.Load())})
	if err != nil {
		r.countCycle(err)
		r.logFailure(err)
		return
	}
	r.startDeletion(found.garbage, found.pointDeletionErr)
	// Without all references, no part of an object is known to be dead.
	if len(found.gaps) == 0 && r.isSelectingRewrites.CompareAndSwap(false, true) {
		r.Scheduler.Go(func() {
			defer r.isSelectingRewrites.Store(false)
			purged, err := r.purges.selectObjects(found, tiering.NewPurgeSchedule(state).ObjectAge)
			r.purgedEpoch.Store(uint64(r.purges.purgedEpoch))
			r.announceRewrites(found, purged)
			r.logFailure(err)
		})
	}
}

func (r *cycleRunner) startDeletion(garbage []objstore.ObjectInfo, pointDeletionErr error) {
	garbage = slices.Clone(slices.DeleteFunc(garbage, func(object objstore.ObjectInfo) bool {
		_, isScheduled := r.scheduledNames.LoadOrStore(object.Name, nil)
		return isScheduled
	}))
	r.Scheduler.Go(func() {
		found := &findings{garbage: garbage, pointDeletionErr: pointDeletionErr}
		err := r.deleteAfterGrace(found, func() time.Duration { return r.getSystemState().Settings.GCGrace })
		for _, object := range garbage {
			r.scheduledNames.Delete(object.Name)
		}
		r.countCycle(err)
		r.logFailure(err)
	})
}
