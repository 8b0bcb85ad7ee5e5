package multiraft

import (
	"math"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/replication/hotlist"
	"github.com/curlew-grid/tierkv/internal/replication/lastcopy"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

// A damaged replica waits minCorruptEvictionDelay for a leader, whose snapshot would keep all hot copies.
const minCorruptEvictionDelay, maxCorruptEvictionDelay = 5 * time.Second, time.Minute

// runCorruptEviction lets a damaged replica lead again if its range has no leader and its corrupt tables are uploaded or readable again.
// Its log may be the only one that can win an election.
func (s *hostedReplica) runCorruptEviction() {
	m := s.worker.manager
	for delay := minCorruptEvictionDelay; ; delay = min(2*delay, maxCorruptEvictionDelay) {
		m.Scheduler.Sleep(delay)
		var isDamaged, hasLeader bool
		s.runWithReplica(func(r *replica.Replica) {
			isDamaged, hasLeader = r.IsDamaged(), s.isFollower() && m.IsNodeAlive(s.route.Leader)
		})
		if !isDamaged {
			return
		}
		if hasLeader {
			continue
		}
		window, hasCorruptTable, isEvictable := s.findCorruptTables()
		if hasCorruptTable && isEvictable {
			// The tables stay if one of their objects is missing.
			m.evictTables(retentionWindows{window, window}, lastcopy.CauseRequest, func(other *hostedReplica) bool { return other == s })
			_, hasCorruptTable, _ = s.findCorruptTables()
		}
		if !hasCorruptTable {
			m.Logger.Warn("the damaged replica may lead again: its corrupt hot tables are evicted, or pass their checksums now", "range", s.rangeID)
			s.runWithReplica((*replica.Replica).ClearDamage)
			return
		}
	}
}

// findCorruptTables returns a window that excludes the newest unreadable table and all older ones, and whether those are uploaded.
func (s *hostedReplica) findCorruptTables() (window retentionWindow, isFound, isEvictable bool) {
	m := s.worker.manager
	view, hasData := m.AcquireView(s.rangeID)
	if !hasData {
		return window, true, false
	}
	defer view.Release()
	references := view.Hot.GetReferences()
	var err error
	index := slices.IndexFunc(references, func(reference engine.Reference) bool {
		if err = m.engine.CheckReferences([]engine.Reference{reference}); err == nil {
			err = m.engine.VerifyTable(reference)
		}
		return err != nil
	})
	if index < 0 {
		return window, false, false
	}
	window.end = math.MaxInt64
	for _, reference := range references[index:] {
		window.start = max(window.start, reference.CreatedAt)
	}
	return window, true, isTableDamage(err) && len(references)-index <= hotlist.CountEvictable(references, view.State)
}
