package lastcopy

import (
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/replication/replicarecord"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

const (
	verificationConcurrency = 16
	// A failed comparison is repeated after a delay that doubles up to 2^maxVerificationBackoffShift maintenance
	// intervals.
	maxVerificationBackoffShift = 5
	// mismatchRetryDelay follows a comparison that has found a difference. An eviction may remove that.
	mismatchRetryDelay = time.Hour
)

// hotVerification ends the replicas' UnverifiedGenerations. Tables that differ from the bucket stay hidden until they
// are evicted. They are not dropped, since release 0.4 may have rebuilt the bucket's table from another replica's gap
// (I15).
type hotVerification struct {
	compare func(nodeapi.View) error
	// requestCount is zero while no task runs. It starts at 1, until compare is set.
	requestCount atomic.Int64
	// replicaCount counts the unverified replicas, and pendingCount those of them whose comparison can still pass.
	replicaCount, pendingCount atomic.Int64
	// differingCount counts those whose comparison has found a difference.
	differingCount atomic.Int64
}

// verificationAttempts is the history of one replica's comparisons.
type verificationAttempts struct {
	rangeID      keyspace.RangeID
	failureCount int
	nextTime     time.Time
	// isImpossible is set if the last comparison has failed with nodeapi.ErrCannotCompare.
	isImpossible bool
}

// StartHotVerification must be called once. compare takes a view with its unverified tables.
func (k *Keeper) StartHotVerification(compare func(view nodeapi.View) error) {
	k.verification.compare = compare
	if k.verification.requestCount.Add(-1) > 0 {
		k.Scheduler.Go(k.runVerification)
	}
}

// RequestVerification follows the installation of a hot list with UnverifiedGenerations. It never blocks.
func (k *Keeper) RequestVerification() {
	if k.verification.requestCount.Add(1) == 1 {
		k.Scheduler.Go(k.runVerification)
	}
}

func (k *Keeper) runVerification() {
	attempts := map[Replica]*verificationAttempts{}
	for count := k.verification.requestCount.Load(); count > 0; count = k.verification.requestCount.Add(-count) {
		for k.verifyDueReplicas(attempts) {
			k.Scheduler.Sleep(k.MaintenanceInterval / 10)
		}
	}
}

// verifyDueReplicas reports whether any replica was unverified. It takes the leaders first, since only they serve
// reads.
func (k *Keeper) verifyDueReplicas(attempts map[Replica]*verificationAttempts) bool {
	var leaders, followers []Replica
	var count, pendingCount, differingCount int64
	var uncompared []keyspace.RangeID
	isUnverified := func(status ReplicaStatus) bool { return status.Hot.UnverifiedGenerations.CountSpans() > 0 }
	for _, holder := range k.Host.SelectReplicas(isUnverified) {
		status, hasData := holder.GetStatus()
		if !hasData || !isUnverified(status) {
			continue
		}
		count++
		if attempts[holder] == nil {
			attempts[holder] = &verificationAttempts{rangeID: status.State.Descriptor.ID}
		}
		attempt := attempts[holder]
		if !status.Hot.AwaitsComparison() {
			differingCount++
		} else {
			uncompared = append(uncompared, attempt.rangeID)
			if !attempt.isImpossible {
				pendingCount++
			}
		}
		// A backfill changes which tables the reads skip.
		mustWait := status.Hot.NeedsBackfill || k.Scheduler.Now().Before(attempt.nextTime)
		switch {
		case mustWait && !hasEvictedUnverified(status.Hot):
		case status.IsFollower:
			followers = append(followers, holder)
		default:
			leaders = append(leaders, holder)
		}
	}
	k.verification.replicaCount.Store(count)
	k.verification.pendingCount.Store(pendingCount)
	k.verification.differingCount.Store(differingCount)
	k.Host.AnnounceUncompared(uncompared)
	due := append(leaders, followers[:min(len(followers), 4*verificationConcurrency)]...)
	_ = sched.RunParallel(k.Scheduler, len(due), verificationConcurrency, func(index int) error {
		attempt := attempts[due[index]]
		err := k.verifyHotTables(due[index])
		attempt.isImpossible = errors.Is(err, nodeapi.ErrCannotCompare)
		if errors.Is(err, nodeapi.ErrHotCopiesDiffer) {
			k.Logger.Error("the replica's hot tables differ from the bucket, so reads skip them until they are evicted",
				"range", attempt.rangeID, "error", err)
			attempt.nextTime = k.getDeadline(mismatchRetryDelay)
		} else if err != nil {
			k.Logger.Debug("comparison of hot tables failed", "range", attempt.rangeID, "error", err)
			shift := min(attempt.failureCount, maxVerificationBackoffShift)
			attempt.nextTime = k.getDeadline(k.MaintenanceInterval << shift)
			attempt.failureCount++
		} else {
			*attempt = verificationAttempts{rangeID: attempt.rangeID}
		}
		return nil
	})
	if count > 0 && len(due) == 0 {
		k.Scheduler.Sleep(k.MaintenanceInterval)
	}
	return count > 0
}

// hasEvictedUnverified reports whether hot has no table of its UnverifiedGenerations.
func hasEvictedUnverified(hot replica.HotTier) bool {
	return !slices.ContainsFunc(hot.Version.GetReferences(), func(reference engine.Reference) bool {
		return deletion.Number(reference.Generation) <= hot.UnverifiedGenerations.FindMax(reference.Span)
	})
}

var errHotListChanged = errors.New("the hot list has changed during its comparison")

func (k *Keeper) verifyHotTables(holder Replica) error {
	status, hasData := holder.GetStatus()
	if !hasData {
		return errHotListChanged
	}
	incomplete := status.Hot.UnverifiedGenerations
	var difference error
	if !hasEvictedUnverified(status.Hot) {
		if status.Hot.NeedsBackfill {
			return errHotListChanged
		}
		view, err := holder.AcquireSealed()
		if err != nil {
			return err
		}
		view = view.IncludeUnverified()
		defer view.Release()
		difference = k.verification.compare(view)
		if difference != nil && !errors.Is(difference, nodeapi.ErrHotCopiesDiffer) {
			return difference
		}
		incomplete = findUncomparedGenerations(view)
	}
	err := errHotListChanged
	holder.EditHotList(status.LoadCount, func(record *replicarecord.Hot) bool {
		if record.NeedsBackfill != status.Hot.NeedsBackfill {
			return false
		}
		err = difference
		record.DiffersFromBucket = difference != nil
		if difference == nil {
			record.EvictedGenerations = record.EvictedGenerations.RaiseAll(incomplete)
			record.UnverifiedGenerations = deletion.Map{}
		}
		return true
	})
	return err
}

// CountUnverifiedReplicas returns the number of replicas whose reads skip some of their hot tables.
func (k *Keeper) CountUnverifiedReplicas() int64 { return k.verification.replicaCount.Load() }

// findUncomparedGenerations returns the unverified generations in which a comparison cannot find a missing write: those
// below the floors, and those of a cold table whose other writes are evicted. They must count as evicted, or a backfill
// or snapshot that supplies the earlier generations would make reads rely on them.
func findUncomparedGenerations(view replica.View) (uncompared deletion.Map) {
	addSpan := func(span keyspace.Span, newest deletion.Number) {
		for part, unverified := range view.UnverifiedGenerations.Clip(span).ListSpans() {
			uncompared = uncompared.RaiseSpan(part, min(unverified, newest))
		}
	}
	floors := view.State.GenerationFloors
	for span, floor := range floors.ListSpans() {
		addSpan(span, floor-1)
	}
	for reference := range view.State.Manifest.ListReferences() {
		newest := deletion.Number(reference.NewestGeneration)
		// A table of format version 1 may have no NewestGeneration.
		if newest == 0 && reference.Table.OldestGeneration != 0 {
			newest = math.MaxUint64
		}
		for _, span := range reference.Span.ListGaps(reference.ListHotSpans(view.EvictedGenerations, floors)) {
			addSpan(span, newest)
		}
	}
	return uncompared
}
