package multiraft

import (
	"maps"
	"slices"
	"sync"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
)

const (
	maxBackfillTaskCount = 4
	// A failed backfill is repeated after a delay that doubles up to 2^maxBackfillBackoffShift maintenance intervals.
	maxBackfillBackoffShift = 6
	// backfillQuietTicks is the time after a snapshot's last chunk for which a backfill's chunk waits, up to
	// stepTimeout. Snapshots restore redundancy, and both share snapshot_rate.
	backfillQuietTicks = 10
)

// backfillQueue holds the node's cold replicas. Its mutex is taken last.
type backfillQueue struct {
	mutex sync.Mutex
	// cold has the replicas that wait, run, or sleep after a failure, with their failure counts.
	cold         map[*hostedReplica]int
	waiting      []*hostedReplica
	uncompared   []keyspace.RangeID
	taskCount    int
	isAnnouncing bool
}

// queueBackfill runs under the worker's mutex, for a cold replica.
func (s *hostedReplica) queueBackfill() {
	m := s.worker.manager
	q := &m.backfills
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if _, isQueued := q.cold[s]; isQueued {
		return
	}
	q.cold[s] = 0
	m.appendBackfill(s)
	m.startAnnouncing()
}

// startAnnouncing requires the queue's mutex.
func (m *Manager) startAnnouncing() {
	if q := &m.backfills; !q.isAnnouncing {
		q.isAnnouncing = true
		m.Scheduler.Go(m.announceColdReplicas)
	}
}

// setUncomparedRanges replaces the ranges that are announced as cold because their replicas await a comparison.
func (m *Manager) setUncomparedRanges(rangeIDs []keyspace.RangeID) {
	q := &m.backfills
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.uncompared = rangeIDs; len(rangeIDs) > 0 {
		m.startAnnouncing()
	}
}

// appendBackfill requires the queue's mutex.
func (m *Manager) appendBackfill(s *hostedReplica) {
	q := &m.backfills
	if q.waiting = append(q.waiting, s); q.taskCount < maxBackfillTaskCount {
		q.taskCount++
		m.Scheduler.Go(m.runBackfills)
	}
}

// takeNext returns nil, and ends the calling task's count, if no replica waits.
func (q *backfillQueue) takeNext() (s *hostedReplica) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.waiting) == 0 {
		q.taskCount--
		return nil
	}
	s, q.waiting[0], q.waiting = q.waiting[0], nil, q.waiting[1:]
	return s
}

func (m *Manager) runBackfills() {
	for m.getRangeReader() == nil {
		m.Scheduler.Sleep(m.Tuning.MaintenanceInterval)
	}
	q := &m.backfills
	for s := q.takeNext(); s != nil; s = q.takeNext() {
		m.waitForSnapshotPause()
		if err := s.requestBackfill(); err != nil {
			m.Logger.Debug("backfill failed", "range", s.rangeID, "error", err)
		}
		s.worker.runLocked(func() {
			q.mutex.Lock()
			defer q.mutex.Unlock()
			if s.isDestroyed || !s.replica.GetHot().NeedsBackfill {
				delete(q.cold, s)
				return
			}
			delay := m.Tuning.MaintenanceInterval << min(q.cold[s], maxBackfillBackoffShift)
			q.cold[s]++
			m.Scheduler.Go(func() {
				m.Scheduler.Sleep(delay)
				q.mutex.Lock()
				defer q.mutex.Unlock()
				m.appendBackfill(s)
			})
		})
	}
}

// listColdRanges returns the ranges in order. If there are none, it ends the announcements.
func (q *backfillQueue) listColdRanges() (rangeIDs []keyspace.RangeID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for s := range maps.Keys(q.cold) {
		rangeIDs = append(rangeIDs, s.rangeID)
	}
	rangeIDs = append(rangeIDs, q.uncompared...)
	slices.Sort(rangeIDs)
	q.isAnnouncing = len(rangeIDs) > 0
	return rangeIDs
}

func (q *backfillQueue) countCold() int64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return int64(len(q.cold))
}

func (m *Manager) waitForSnapshotPause() {
	quietTime := backfillQuietTicks * m.Tuning.TickInterval
	m.waitUntil(stepTimeout, func() bool {
		m.snapshotLimiter.mutex.Lock()
		defer m.snapshotLimiter.mutex.Unlock()
		return m.Scheduler.Now().Sub(m.snapshotLimiter.lastSnapshotTime) >= quietTime
	})
}

// paceBackfill is paceSnapshot at a lower priority.
func (m *Manager) paceBackfill(byteCount int) {
	if byteCount > 0 {
		m.waitForSnapshotPause()
		m.paceTransfer(byteCount, true)
	}
}

// checkCold fails unless the node has a sound replica of the range.
func (m *Manager) checkCold(rangeID keyspace.RangeID) (isCold bool, err error) {
	err = errReplicaRemoved
	if s := m.findReplica(rangeID); s != nil {
		s.runWithReplica(func(r *replica.Replica) {
			if r.CanCombineTables() {
				isCold, err = r.GetHot().NeedsBackfill, nil
			}
		})
	}
	return isCold, err
}
