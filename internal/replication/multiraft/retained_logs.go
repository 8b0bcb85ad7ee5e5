package multiraft

import (
	"cmp"
	"slices"
)

// followerLogDivisor gives the share of the log budget for followers' logs, which only a second failure would need.
const followerLogDivisor = 4

type retainedLog struct {
	hostedReplica *hostedReplica
	byteCount     int64
}

// retainedLogs is scratch space of the flusher.
type retainedLogs struct{ followed, others []retainedLog }

// truncateLogs frees the WAL segments that checkpoints cover, and the longest retained logs if memory requires it.
func (m *Manager) truncateLogs() {
	logs := &m.retainedLogs
	var heldBytes int64
	// This is read before the scan, so it is below any record that the scan misses.
	neededSequence := m.log.GetLastSequence() + 1
	m.visitPrefetchedReplicas(prefetchLogs, func(s *hostedReplica) bool {
		if s.oldestSequence != 0 {
			neededSequence = min(neededSequence, s.oldestSequence)
		}
		return s.needsScan(scanLog)
	}, func(s *hostedReplica) {
		byteCount := s.replica.GetLogBytes()
		s.setScanFlag(scanLog, byteCount > 0)
		switch {
		case byteCount == 0:
		case s.worker.now.Before(s.logHoldUntil) && heldBytes+byteCount <= m.MemoryBudget.ScaleBuffer(m.MemoryLimit/16):
			heldBytes += byteCount
		case s.prefersIncrement(byteCount):
			s.replica.CompactAppliedLog()
		case s.replica.IsFollowing():
			logs.followed = append(logs.followed, retainedLog{s, byteCount})
		default:
			logs.others = append(logs.others, retainedLog{s, byteCount})
		}
	})
	if end, isClosed := m.log.GetOldestSegmentEnd(); isClosed && end < neededSequence {
		m.logCheckpointSequence()
		m.log.TruncateBefore(neededSequence)
	}
	budgetBytes := cmp.Or(m.Tuning.LogBudget, m.MemoryBudget.ScaleBuffer(m.MemoryLimit/8))
	cutLongestLogs(logs.others, budgetBytes-cutLongestLogs(logs.followed, budgetBytes/followerLogDivisor))
	logs.followed, logs.others = logs.followed[:0], logs.others[:0]
}

// cutLongestLogs brings logs within budgetBytes, clears the slice and returns the size of those that it kept.
// Sacrificing the longest lets the most ranges still catch up without a snapshot.
func cutLongestLogs(logs []retainedLog, budgetBytes int64) (keptBytes int64) {
	defer clear(logs)
	for _, log := range logs {
		keptBytes += log.byteCount
	}
	if keptBytes <= budgetBytes {
		return keptBytes
	}
	slices.SortFunc(logs, func(a, b retainedLog) int { return cmp.Compare(b.byteCount, a.byteCount) })
	var hostedReplicas []*hostedReplica
	for i := 0; keptBytes > budgetBytes; i++ {
		hostedReplicas, keptBytes = append(hostedReplicas, logs[i].hostedReplica), keptBytes-logs[i].byteCount
	}
	runOnReplicas(hostedReplicas, func(_ int, s *hostedReplica) { s.replica.CompactAppliedLog() })
	return keptBytes
}

// prefersIncrement reports whether an incremental snapshot would be cheaper than a retained log of logBytes. Its
// tables cost no worker time and a fraction of the CPU, but each snapshot takes several syncs (journal/catch-up.md).
func (s *hostedReplica) prefersIncrement(logBytes int64) bool {
	const chunkDivisor, maxIncrementFactor = 4, 3
	m := s.worker.manager
	if logBytes < m.Tuning.SnapshotChunkSize/chunkDivisor {
		return false
	}
	byteCount, isPossible := s.replica.EstimateIncrement()
	return isPossible && byteCount <= maxIncrementFactor*logBytes
}
