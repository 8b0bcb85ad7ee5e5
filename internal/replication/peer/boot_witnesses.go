package peer

import (
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// IsBootWitnessed reports whether no majority of members can have committed entries that a rollback of this disk hides.
func (m *Manager) IsBootWitnessed(members []keyspace.Replica) bool {
	isOtherVoter := func(member keyspace.Replica) bool {
		return member.NodeID != m.options.NodeID && member.Role != keyspace.RoleLearner
	}
	return m.options.IsNew || !slices.ContainsFunc(members, isOtherVoter) || m.HasWitnessInEveryMajority(&keyspace.Descriptor{Replicas: members})
}

// GetBootInterval returns the start of this boot and the current time by the logical clock, which is behind no peer's wall clock.
func (m *Manager) GetBootInterval() (bootTime, now time.Time) {
	localTime := m.options.Scheduler.Now()
	now = m.options.Scheduler.GetLogicalClock().GetTime(localTime)
	return now.Add(-localTime.Sub(m.bootTime)), now
}

// HasVerifiedDisk reports whether a peer has shown in this boot that its disk has the position that this node had recorded.
func (m *Manager) HasVerifiedDisk(id keyspace.NodeID) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	peer := m.findPeer(id)
	return peer != nil && (peer.hasSavedBoot || peer.receivedTick > 0)
}
