package multiraft

import (
	"errors"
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
	replicaCount atomic.Int64
}

// verificationAttempts is the history of one replica's comparisons.
type verificationAttempts struct {
	failureCount int
	nextTime     time.Time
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
	var count int64
	m.visitReplicas(func(s *hostedReplica) {
		hot := s.replica.GetHot()
		if s.replica.GetState() == nil || hot.UnverifiedGenerations.CountSpans() == 0 {
			return
		}
		if count++; attempts[s] == nil {
			attempts[s] = new(verificationAttempts)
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
	due := append(leaders, followers[:min(len(followers), 4*verificationConcurrency)]...)
	_ = sched.RunParallel(m.Scheduler, len(due), verificationConcurrency, func(index int) error {
		s := due[index]
		attempt, err := attempts[s], s.verifyHotTables()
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

// hasEvictedUnverified reports whether hot neither holds nor claims any of its UnverifiedGenerations.
func hasEvictedUnverified(hot replica.HotTier) bool {
	return hot.EvictedGenerations.RaiseAll(hot.UnverifiedGenerations) == hot.EvictedGenerations &&
		!slices.ContainsFunc(hot.Version.GetReferences(), func(reference engine.Reference) bool {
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
	var floors deletion.Map
	if !isEvicted && hot.NeedsBackfill {
		return errHotListChanged
	} else if !isEvicted {
		views, err := m.AcquireSealed([]keyspace.RangeID{s.rangeID})
		if len(views) == 0 {
			return errors.Join(errReplicaRemoved, err)
		}
		defer views[0].Release()
		if err := m.verification.compare(views[0].IncludeUnverified()); err != nil {
			return err
		}
		floors = views[0].State.GenerationFloors
	}
	err := errHotListChanged
	markVerified := func(_ *hostedReplica, record *replicarecord.Hot) bool {
		if s.replica.GetLoadCount() != loadCount || record.NeedsBackfill != hot.NeedsBackfill {
			return false
		}
		// The comparison has not read what the floors hide.
		for span, generation := range record.UnverifiedGenerations.ListSpans() {
			for part, floor := range floors.Clip(span).ListSpans() {
				record.EvictedGenerations = record.EvictedGenerations.RaiseSpan(part, min(generation, floor-1))
			}
		}
		record.UnverifiedGenerations, err = deletion.Map{}, nil
		return true
	}
	m.waitUntil(stepTimeout, func() bool { return len(m.editHotLists([]*hostedReplica{s}, markVerified)) == 0 })
	return err
}
