package multiraft

import (
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
)

func hasUnfinishedChange(state *rangestate.State) bool {
	return state.HasUnsettledSplit() || state.HasMerge() || !state.Descriptor.HasOnlyVoters()
}

// driveChanges finishes the split, merge or membership change that the replicated state records, whichever leader began it.
// Each step is planned from that state alone.
func (s *hostedReplica) driveChanges() {
	m := s.worker.manager
	for {
		var state *rangestate.State
		s.runWithReplica(func(r *replica.Replica) {
			if s.hasDriver = r.IsLeader() && hasUnfinishedChange(r.GetState()); s.hasDriver {
				state = r.GetState()
			}
		})
		var err error
		switch {
		case state == nil:
			return
		case state.HasUnsettledSplit():
			err = s.settleSplit(state)
		case state.Merge.IsAborted:
			err = s.finishAbortedMerge(state)
		case state.HasMerge():
			err = s.decideMerge(state)
		default:
			err = s.finishAbandonedMove(state)
		}
		if err != nil {
			m.Logger.Debug("range change step failed", "range", s.rangeID, "error", err)
			m.Scheduler.Sleep(m.Tuning.TickInterval)
		}
	}
}
