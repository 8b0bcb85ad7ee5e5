package multiraft

import (
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/replication/degradation"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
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
	waiting []*hostedReplica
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

func (s *hostedReplica) HasNarrowLink(nodeID keyspace.NodeID) bool {
	verdict := s.worker.manager.getNodeHealth(nodeID).Report.Verdict
	return verdict.GetActiveCause() == degradation.CauseNetwork && verdict.Finding.Delay >= minQueueingDelay
}

func (m *Manager) getTransferDuration(byteCount int64) time.Duration {
	return m.Admission.GetTransferDuration(byteCount, m.System.GetSystemState().Settings.SnapshotRate)
}

func (s *hostedReplica) AdmitBacklog(to keyspace.NodeID, byteCount int64, canWait bool) bool {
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
	w.backlog.limiter.AddCost(w.now, w.getBacklogDuration(byteCount))
	return true
}

// getBacklogDuration returns the time over which the worker spreads byteCount bytes of backlog. Yielding further to
// busy nodes only prolongs their overload (journal/zone-return.md).
func (w *worker) getBacklogDuration(byteCount int64) time.Duration {
	return w.manager.getTransferDuration(byteCount * w.countBacklogSenders())
}

func (s *hostedReplica) CreditBacklog(byteCount int64) {
	w := s.worker
	w.backlog.limiter.AddCost(w.now, -w.getBacklogDuration(byteCount))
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

// chargeCatchUp counts the bytes of a snapshot to a voter against this node's snapshot_rate.
func (m *Manager) chargeCatchUp(byteCount int64) {
	o, duration := &m.outgoingSnapshots, m.getTransferDuration(byteCount)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.catchUpLimiter.AddCost(m.Scheduler.Now(), duration)
}

// waitForCatchUpAllowance precedes a snapshot. When a zone returns, its idle nodes would each take their whole rate
// from nodes that lead half as many ranges again as usual.
func (s *hostedReplica) waitForCatchUpAllowance(to keyspace.Replica) {
	m := s.worker.manager
	for o := &m.outgoingSnapshots; to.Role != keyspace.RoleLearner; {
		o.mutex.Lock()
		wait := o.catchUpLimiter.GetWait(m.Scheduler.Now())
		o.mutex.Unlock()
		canWait := false
		if wait > 0 {
			s.runWithReplica(func(r *replica.Replica) { canWait = r.IsLeader() && !r.NeedsForQuorum(to) })
		}
		if !canWait {
			return
		}
		m.Scheduler.Sleep(min(wait, m.Tuning.TickInterval))
	}
}
