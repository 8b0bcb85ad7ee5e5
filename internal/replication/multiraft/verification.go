package multiraft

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
	// A failed comparison is repeated after a delay that doubles up to 2^maxVerificationBackoffShift maintenance intervals.
	maxVerificationBackoffShift = 5
	// mismatchRetryDelay follows a comparison that has found a difference. An eviction may remove that.
	mismatchRetryDelay = time.Hour
)

// hotVerification ends the replicas' UnverifiedGenerations. Tables that differ from the bucket stay hidden until they
// are evicted. They are not dropped, since release 0.4 may have rebuilt the bucket's table from another replica's gap (I15).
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
	failureCount int
	nextTime     time.Time
	// isImpossible is set if the last comparison has failed with nodeapi.ErrCannotCompare.
	isImpossible bool
}

// StartHotVerification must be called once. compare takes a view with its unverified tables.
func (m *Manager) StartHotVerification(compare func(view nodeapi.View) error) {
	m.verification.compare = compare
	if m.verification.requestCount.Add(-1) > 0 {
		m.Scheduler.Go(m.runVerification)
	}
}

// requestVerification follows the installation of a hot list with UnverifiedGenerations. It never blocks.
func (m *Manager) requestVerification() {
	if m.verification.requestCount.Add(1) == 1 {
		m.Scheduler.Go(m.runVerification)
	}
}

func (m *Manager) runVerification() {
	attempts := map[*hostedReplica]*verificationAttempts{}
	for count := m.verification.requestCount.Load(); count > 0; count = m.verification.requestCount.Add(-count) {
		for m.verifyDueReplicas(attempts) {
			m.Scheduler.Sleep(m.Tuning.MaintenanceInterval / 10)
		}
	}
}

// verifyDueReplicas reports whether any replica was unverified. It takes the leaders first, since only they serve reads.
func (m *Manager) verifyDueReplicas(attempts map[*hostedReplica]*verificationAttempts) bool {
	var leaders, followers []*hostedReplica
	var count, pendingCount, differingCount int64
	var uncompared []keyspace.RangeID
	m.visitReplicas(func(s *hostedReplica) {
		hot := s.replica.GetHot()
		if s.replica.GetState() == nil || hot.UnverifiedGenerations.CountSpans() == 0 {
			return
		}
		if count++; attempts[s] == nil {
			attempts[s] = new(verificationAttempts)
		}
		if hot.AwaitsComparison() {
			if uncompared = append(uncompared, s.rangeID); !attempts[s].isImpossible {
				pendingCount++
			}
		} else {
			differingCount++
		}
		// A backfill changes which tables the reads skip.
		if !hasEvictedUnverified(hot) && (hot.NeedsBackfill || m.Scheduler.Now().Before(attempts[s].nextTime)) {
			return
		} else if s.isFollower() {
			followers = append(followers, s)
		} else {
			leaders = append(leaders, s)
		}
	})
	m.verification.replicaCount.Store(count)
	m.verification.pendingCount.Store(pendingCount)
	m.verification.differingCount.Store(differingCount)
	m.setUncomparedRanges(uncompared)
	due := append(leaders, followers[:min(len(followers), 4*verificationConcurrency)]...)
	_ = sched.RunParallel(m.Scheduler, len(due), verificationConcurrency, func(index int) error {
		s := due[index]
		attempt, err := attempts[s], s.verifyHotTables()
		attempt.isImpossible = errors.Is(err, nodeapi.ErrCannotCompare)
		if errors.Is(err, nodeapi.ErrHotCopiesDiffer) {
			m.Logger.Error("the replica's hot tables differ from the bucket, so reads skip them until they are evicted", "range", s.rangeID, "error", err)
			attempt.nextTime = m.getDeadline(mismatchRetryDelay)
		} else if err != nil {
			m.Logger.Debug("comparison of hot tables failed", "range", s.rangeID, "error", err)
			attempt.nextTime = m.getDeadline(m.Tuning.MaintenanceInterval << min(attempt.failureCount, maxVerificationBackoffShift))
			attempt.failureCount++
		} else {
			*attempt = verificationAttempts{}
		}
		return nil
	})
	if count > 0 && len(due) == 0 {
		m.Scheduler.Sleep(m.Tuning.MaintenanceInterval)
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

func (s *hostedReplica) verifyHotTables() error {
	m := s.worker.manager
	var hot replica.HotTier
	var loadCount uint32
	var isEvicted bool
	if !s.runWithReplica(func(r *replica.Replica) {
		hot, loadCount = r.GetHot(), r.GetLoadCount()
		isEvicted = hasEvictedUnverified(hot)
	}) {
		return errReplicaRemoved
	}
	incomplete := hot.UnverifiedGenerations
	var difference error
	if !isEvicted && hot.NeedsBackfill {
		return errHotListChanged
	} else if !isEvicted {
		views, err := m.AcquireSealed([]keyspace.RangeID{s.rangeID})
		if len(views) == 0 {
			return errors.Join(errReplicaRemoved, err)
		}
		view := views[0].IncludeUnverified()
		defer view.Release()
		if difference = m.verification.compare(view); difference != nil && !errors.Is(difference, nodeapi.ErrHotCopiesDiffer) {
			return difference
		}
		incomplete = findUncomparedGenerations(view)
	}
	err := errHotListChanged
	recordResult := func(_ *hostedReplica, record *replicarecord.Hot) bool {
		if s.replica.GetLoadCount() != loadCount || record.NeedsBackfill != hot.NeedsBackfill {
			return false
		}
		if record.DiffersFromBucket, err = difference != nil, difference; difference == nil {
			record.EvictedGenerations, record.UnverifiedGenerations = record.EvictedGenerations.RaiseAll(incomplete), deletion.Map{}
		}
		return true
	}
	m.waitUntil(stepTimeout, func() bool { return len(m.editHotLists([]*hostedReplica{s}, recordResult)) == 0 })
	return err
}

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
