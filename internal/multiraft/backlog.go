package multiraft

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/keyspace"
)

const (
	// backlogBurst is the time whose allowance a worker may send at once. It is also how often a waiting backlog wakes an idle worker.
	backlogBurst = 5 * time.Millisecond
	// maxBacklogDebt bounds the wait that appends which could not be deferred impose on the others.
	maxBacklogDebt = time.Second
	// busyRateDivisor lowers the rate of a worker that is behind with its requests.
	busyRateDivisor = 4
)

// backlogPacer spreads a worker's appends to members that are behind over time, so that the node sends them at snapshot_rate.
type backlogPacer struct {
	// freeAt is when the appends so far would have ended at that rate.
	freeAt time.Time
	// waiting holds the replicas with a deferred append, oldest first.
	waiting []*slot
}

func (w *worker) hasBacklogAllowance() bool {
	delay := w.backlog.freeAt.Sub(w.now)
	// The second test recovers from a clock that jumped back.
	return delay < backlogBurst || delay > maxBacklogDebt
}

func (s *slot) AdmitBacklog(to keyspace.NodeID, byteCount int64, canWait bool) bool {
	w, m := s.worker, s.worker.manager
	if canWait && s.IsAlive(to) && m.getNodeHealth(to).IsBacklogged && w.hasBacklogAllowance() {
		// The receiver would drop what its inbox has no room for, and all of that would be sent again.
		w.backlog.freeAt = w.now.Add(2 * backlogBurst)
	}
	if canWait && !w.hasBacklogAllowance() {
		if !s.hasWaitingBacklog {
			s.hasWaitingBacklog, w.backlog.waiting = true, append(w.backlog.waiting, s)
		}
		return false
	}
	delay := w.backlog.freeAt.Sub(w.now)
	if delay < 0 || delay > maxBacklogDebt {
		delay = 0
	}
	if w.isBehind {
		byteCount *= busyRateDivisor
	}
	delay += time.Duration(byteCount * int64(len(m.workers)) * int64(time.Second) / m.System.GetSystemState().Settings.SnapshotRate)
	w.backlog.freeAt = w.now.Add(min(delay, maxBacklogDebt))
	return true
}

// resumeBacklogs lets waiting replicas send for as long as the allowance lasts.
func (w *worker) resumeBacklogs() {
	for len(w.backlog.waiting) > 0 && w.hasBacklogAllowance() {
		s := w.backlog.waiting[0]
		w.backlog.waiting[0], w.backlog.waiting = nil, w.backlog.waiting[1:]
		s.hasWaitingBacklog = false
		s.replica.ResumeBacklog()
		w.processDirty()
	}
}
