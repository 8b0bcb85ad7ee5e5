package multiraft

import (
	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/storage/diskbudget"
	"github.com/curlew-grid/tierkv/internal/storage/wal"
)

// A flush holds its replicas' checkpoint locks, which delays their splits and merges, so each one is small.
const (
	maxFlushBytes        = 8 << 20
	maxFlushReplicaCount = 512
)

// runFlusher keeps memtables, retained logs and the WAL within their budgets.
func (m *Manager) runFlusher() {
	var sweep flushSweep
	var idle nodeapi.ScanPacer
	for scannedAt := m.Scheduler.Now(); ; {
		if !m.flushSignal.Wait(m.getDeadline(m.Tuning.MaintenanceInterval)) && idle.ShouldSkip(m) {
			continue
		}
		// Memory alone needs many small flushes a second, which must not each scan all replicas.
		now := m.Scheduler.Now()
		needsScan := m.hasLargeMemtable.Swap(false) || m.isWALOverBudget() || now.Sub(scannedAt).Abs() >= m.Tuning.MaintenanceInterval
		var err error
		if needsScan {
			scannedAt, err = now, m.flushCandidates(m.listDueFlushes())
			m.truncateLogs()
			m.expireIdleRecords()
		}
		if used, limit := m.budget.memtableBytes.Load(), m.getMemtableBudget(); used > limit && err == nil {
			err = m.flushCandidates(sweep.takeCandidates(m, max(used-limit, min(limit/8, maxFlushBytes))))
		}
		if err != nil {
			m.Scheduler.Sleep(fullDiskRetryInterval)
		}
		// Workers signal after every batch while a budget is exceeded; busy checkpoint locks must not turn that into a spin.
		m.Scheduler.Sleep(m.Tuning.TickInterval / 10)
	}
}

// measureFlushBacklog is positive if memtables or the WAL exceed their budget, and 1 if they exceed it by a quarter.
// Memtables may go up to half if the memory allows, so that a flush need not compete with the queue that delayed it.
func (m *Manager) measureFlushBacklog(usage *diskbudget.Usage) float64 {
	memtableBudget, walBudget := m.getMemtableBudget(), m.getWALBudget(usage)
	return max(float64(usage.MemtableBytes-memtableBudget)/float64(min(memtableBudget/2, m.MemoryLimit/16)+1),
		float64(usage.GetFreeableWALBytes()-walBudget)/float64(walBudget/4+1))
}

// Each checkpoint stores all deduplication records, so a memtable may grow by memtableBytesPerRecord for each,
// up to maxMemtableFactor times Tuning.MaxMemtableSize.
const memtableBytesPerRecord, maxMemtableFactor = 48, 4

// exceedsMemtableLimit reads the replica only if its memtables are large.
func (s *hostedReplica) exceedsMemtableLimit() bool {
	limit := s.worker.manager.Tuning.MaxMemtableSize
	return s.memtableBytes > limit &&
		s.memtableBytes > min(maxMemtableFactor*limit, memtableBytesPerRecord*int64(s.replica.EstimateRecordCount()))
}

// listDueFlushes returns the replicas that must be flushed whatever the memory in use.
func (m *Manager) listDueFlushes() []flushCandidate {
	var forcedSequence wal.Sequence
	usage := m.disk.MeasureUsage()
	// A tail in an erased segment is durable only once it has moved.
	m.budget.canMoveTails.Store(usage.CanMoveUnapplied() || m.log.HasErasedSegment())
	if m.isWALOverBudget() {
		forcedSequence, _ = m.log.GetOldestSegmentEnd()
		m.budget.expiredSequence.Store(uint64(forcedSequence))
	}
	idleSince := getPastStamp(m.Scheduler, m.Tuning.IdleFlushAge)
	return m.listFlushCandidates(func(s *hostedReplica) bool {
		return s.oldestSequence != 0 && s.oldestSequence <= forcedSequence && !s.isTailPinned() ||
			s.exceedsMemtableLimit() || s.memtableBytes > 0 && s.lastPersistStamp < idleSince
	}, nil)
}

// flushCandidates skips the replicas whose checkpoint locks are held. It fails only if the disk is full.
func (m *Manager) flushCandidates(candidates []flushCandidate) error {
	batches := groupCandidates(candidates)
	return sched.RunParallel(m.Scheduler, len(batches), m.Admission.GetConcurrency(admission.Flush), func(index int) error {
		locked, _ := tryAcquireCheckpointLocks(batches[index])
		return m.flushLockedReplicas(locked, m.Admission.NewPacer(admission.Flush))
	})
}

// groupCandidates returns the replicas of each flush.
func groupCandidates(candidates []flushCandidate) (batches [][]*hostedReplica) {
	var batchBytes int64
	for _, candidate := range candidates {
		if len(batches) == 0 || batchBytes >= maxFlushBytes || len(batches[len(batches)-1]) == maxFlushReplicaCount {
			batches, batchBytes = append(batches, nil), 0
		}
		batches[len(batches)-1] = append(batches[len(batches)-1], candidate.hostedReplica)
		batchBytes += candidate.memtableBytes
	}
	return batches
}
