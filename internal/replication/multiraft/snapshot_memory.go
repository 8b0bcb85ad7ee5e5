package multiraft

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/replication/replica"
)

const (
	// snapshotCopyCount covers the memtables that a snapshot keeps, their table and change table, and the growth of those.
	snapshotCopyCount = 5
	// Memtables of up to maxUnflushedSnapshotBytes are never flushed for a snapshot.
	maxUnflushedSnapshotBytes = 1 << 20
	// snapshotFlushTimeout bounds the wait for another task's flush.
	snapshotFlushTimeout = 2 * time.Second
)

// reserveSnapshotMemory precedes the capture of a snapshot, which copies the replica's memtables. If the node's budget
// has no room for that, it tries to flush them. The snapshot proceeds in any case, since its range may need it.
func (s *hostedReplica) reserveSnapshotMemory() (release func()) {
	m := s.worker.manager
	if m.MemoryBudget == nil {
		return func() {}
	}
	account := m.MemoryBudget.NewAccount(snapshotCopyCount, maxUnflushedSnapshotBytes)
	var candidate flushCandidate
	for deadline, mayFlush := m.getDeadline(snapshotFlushTimeout), true; ; m.Scheduler.Sleep(m.Tuning.TickInterval / 10) {
		s.runWithReplica(func(*replica.Replica) { candidate = newFlushCandidate(s) })
		if candidate.memtableBytes <= account.GetLimit() || !mayFlush {
			account.Add(candidate.memtableBytes)
			return func() { account.Add(-candidate.memtableBytes) }
		}
		mayFlush = m.flushCandidates([]flushCandidate{candidate}) == nil && m.Scheduler.Now().Before(deadline)
	}
}
