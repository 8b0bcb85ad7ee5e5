package multiraft

import (
	"cmp"
	"slices"
)

// followerLogDivisor gives the share of the log budget for followers' logs, which only a second failure would need.
const followerLogDivisor = 4

type retainedLog struct {
	slot      *slot
	byteCount int64
}

// retainedLogs is scratch space of the flusher.
type retainedLogs struct{ followed, others []retainedLog }

// truncateLogs frees the WAL segments that checkpoints cover, and the longest retained logs if memory requires it.
func (m *Manager) truncateLogs() {
	logs := &m.retainedLogs
	var heldBytes int64
	// This is read before the scan, so it is below any record that the scan misses.
	neededSequence := m.log.GetLastSequence() + 1
	m.visitSelectedSlots(func(s *slot) bool {
		if s.oldestSequence != 0 {
			neededSequence = min(neededSequence, s.oldestSequence)
		}
		return s.needsScan(scanLog)
	}, func(s *slot) {
		byteCount := s.replica.GetLogBytes()
		s.setScanFlag(scanLog, byteCount > 0)
		switch {
		case byteCount == 0:
		case s.worker.now.Before(s.logHoldUntil) && heldBytes+byteCount <= m.MemoryLimit/16:
			heldBytes += byteCount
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
	budgetBytes := cmp.Or(m.Tuning.LogBudget, m.MemoryLimit/8)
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
	var slots []*slot
	for i := 0; keptBytes > budgetBytes; i++ {
		slots, keptBytes = append(slots, logs[i].slot), keptBytes-logs[i].byteCount
	}
	runOnSlots(slots, func(_ int, s *slot) { s.replica.CompactAppliedLog() })
	return keptBytes
}
