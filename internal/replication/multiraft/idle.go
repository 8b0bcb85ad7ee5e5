package multiraft

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
)

const (
	// idleDelay lets every scan see the effects of the last event, and every measured load fall, before scans become rare.
	idleDelay = 15 * time.Second
	// Scans of a few replicas cost little, so they keep their intervals.
	replicasPerSkippedScan = 1000
	maxSkippedScanCount    = 9
)

// recordActivity requires the mutex. The test avoids an atomic store for each event.
func (w *worker) recordActivity() {
	if stamp := int64(w.getStamp()); w.lastActivity.Load() != stamp {
		w.lastActivity.Store(stamp)
	}
}

// recordEvent leaves out the system range, which serves every node's reports even in an idle cluster.
func (s *hostedReplica) recordEvent() {
	if s.rangeID != keyspace.SystemRangeID {
		s.worker.recordActivity()
	}
}

// CountSkippableScans implements nodeapi.Host.
func (m *Manager) CountSkippableScans() int {
	now := int64(getPastStamp(m.Scheduler, 0))
	for _, w := range m.workers {
		if now-w.lastActivity.Load() < idleDelay.Milliseconds() {
			return 0
		}
	}
	return min(int(m.replicaCount.Load())/replicasPerSkippedScan, maxSkippedScanCount)
}

// releaseIdleMemory empties the caches of pages, and the pools of entries, which are scattered over the heap.
func (m *Manager) releaseIdleMemory() {
	m.engine.DropCachedPages()
	if reader := m.getRangeReader(); reader != nil {
		reader.DropCachedPages()
	}
	for _, w := range m.workers {
		w.runLocked(func() { w.pool = consensus.BufferPool{} })
	}
}

// expireIdleRecords frees the deduplication records of the ranges whose writes have stopped.
func (m *Manager) expireIdleRecords() {
	idleSince := getPastStamp(m.Scheduler, m.Tuning.DeduplicationWindow+m.Tuning.MaintenanceInterval)
	m.visitSelectedReplicas(func(s *hostedReplica) bool { return s.mayHoldRecords && s.lastPersistStamp < idleSince }, func(s *hostedReplica) {
		s.mayHoldRecords = false
		s.replica.ExpireIdleRecords()
	})
	m.dropIdleVersions()
}

// dropIdleVersions keeps the version caches of ranges without writes from holding the budget that others need.
func (m *Manager) dropIdleVersions() {
	const idleDuration = 10 * time.Minute
	if m.replicaOptions.VersionBudget.IsNearlyFull() {
		idleSince := getPastStamp(m.Scheduler, idleDuration)
		m.visitSelectedReplicas(func(s *hostedReplica) bool { return s.replica.HasVersions() && s.lastPersistStamp < idleSince },
			func(s *hostedReplica) { s.replica.DropVersions() })
	}
}
