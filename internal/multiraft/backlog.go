package multiraft

import (
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/admission"
	"github.com/curlew-grid/tierkv/internal/degradation"
	"github.com/curlew-grid/tierkv/internal/keyspace"
)

// maxCatchUpSendDelay is the wait for a link above which members that are behind get no more of its bandwidth.
// Otherwise their catch-up would fill the link's queue, and the dropped frames would put more members behind.
const maxCatchUpSendDelay = 5 * time.Millisecond

// minQueueingDelay is a round trip that distance does not explain.
const minQueueingDelay degradation.Milliseconds = 500

// deferredAppends spreads a worker's appends to members that are behind over time, so that the node sends them within snapshot_rate.
type deferredAppends struct {
	limiter admission.RateLimiter
	// waiting holds the replicas with a deferred append, oldest first.
	waiting []*slot
	// hasWaiting tells the other workers that waiting is not empty.
	hasWaiting atomic.Bool
}

// countBacklogSenders returns the number of workers that share snapshot_rate. Idle workers take no share.
func (w *worker) countBacklogSenders() (workerCount int64) {
	for _, other := range w.manager.workers {
		if other == w || other.backlog.hasWaiting.Load() {
			workerCount++
		}
	}
	return workerCount
}

func (w *worker) hasBacklogAllowance() bool { return w.backlog.limiter.GetWait(w.now) == 0 }

// isCongested reports whether more data for a node would only lengthen a queue, here or in its workers.
func (m *Manager) isCongested(to keyspace.NodeID) bool {
	return m.getNodeHealth(to).IsBacklogged || m.peers.GetSendDelay(to) > maxCatchUpSendDelay
}

func (s *slot) HasNarrowLink(nodeID keyspace.NodeID) bool {
	verdict := s.worker.manager.getNodeHealth(nodeID).Report.Verdict
	return verdict.GetActiveCause() == degradation.CauseNetwork && verdict.Finding.Delay >= minQueueingDelay
}

func (m *Manager) getTransferDuration(byteCount int64) time.Duration {
	return m.Admission.GetTransferDuration(byteCount, m.System.GetSystemState().Settings.SnapshotRate)
}

func (s *slot) AdmitBacklog(to keyspace.NodeID, byteCount int64, canWait bool) bool {
	w, m := s.worker, s.worker.manager
	if canWait && w.hasBacklogAllowance() && s.IsAlive(to) && m.isCongested(to) {
		w.backlog.limiter.AddCost(w.now, 2*admission.Burst)
	}
	if canWait && !w.hasBacklogAllowance() {
		if !s.hasWaitingBacklog {
			s.hasWaitingBacklog, w.backlog.waiting = true, append(w.backlog.waiting, s)
			w.backlog.hasWaiting.Store(true)
		}
		return false
	}
	w.backlog.limiter.AddCost(w.now, m.getTransferDuration(byteCount*w.countBacklogSenders()))
	return true
}

func (s *slot) CreditBacklog(byteCount int64) {
	w := s.worker
	w.backlog.limiter.AddCost(w.now, -w.manager.getTransferDuration(byteCount*w.countBacklogSenders()))
}

// resumeBacklogs lets waiting replicas send for as long as the allowance lasts.
func (w *worker) resumeBacklogs() {
	for len(w.backlog.waiting) > 0 && w.hasBacklogAllowance() {
		s := w.backlog.waiting[0]
		w.backlog.waiting[0], w.backlog.waiting = nil, w.backlog.waiting[1:]
		s.hasWaitingBacklog = false
		s.replica.ResumeBacklog()
		w.processDirty()
		w.backlog.hasWaiting.Store(len(w.backlog.waiting) > 0)
	}
}
