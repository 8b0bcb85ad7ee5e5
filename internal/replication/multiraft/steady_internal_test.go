package multiraft

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
)

// A steady log bypasses Replica.checkHeadroom, so IsNodeHealthy must exclude each node at its disk limit (I12).
func TestSteadyLogCountsOnlyLiveNodesWithNormalHeadroom(t *testing.T) {
	tests := []struct {
		view     nodeView
		expected bool
	}{
		{nodeView{isAlive: true, headroom: replica.HeadroomNormal}, true},
		{nodeView{isAlive: true, headroom: replica.HeadroomReserve}, false},
		{nodeView{isAlive: true, headroom: replica.HeadroomNone}, false},
		{nodeView{isAlive: false, headroom: replica.HeadroomNormal}, false},
	}
	for _, test := range tests {
		w := &worker{nodeViews: []nodeView{test.view}}
		if isHealthy := w.IsNodeHealthy(test.view.nodeID); isHealthy != test.expected {
			t.Errorf("IsNodeHealthy is %t for the view %+v, expected %t", isHealthy, test.view, test.expected)
		}
	}
}

// CanOpenSteadyLogWithFilter calls CanOpenSteadyLog for a replica without pending work whose oldCopyFilter has the
// given hasMetQuorum. It restores the replica's state.
func (m *Manager) CanOpenSteadyLogWithFilter(rangeID keyspace.RangeID, hasMetQuorum bool) (canOpen bool) {
	s := m.findReplica(rangeID)
	s.runWithReplica(func(*replica.Replica) {
		filter, isDirty, isApplyQueued, isTicking := s.oldCopyFilter, s.isDirty, s.isApplyQueued, s.isTicking
		s.oldCopyFilter = oldCopyFilter{hasMetQuorum: hasMetQuorum}
		s.isDirty, s.isApplyQueued, s.isTicking = false, false, false
		canOpen = s.CanOpenSteadyLog()
		s.oldCopyFilter, s.isDirty, s.isApplyQueued, s.isTicking = filter, isDirty, isApplyQueued, isTicking
	})
	return canOpen
}
