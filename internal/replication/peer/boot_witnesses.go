package peer

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

const lossPollInterval = 5 * time.Millisecond

// IsBootWitnessed reports whether no majority of members can have committed entries that a rollback of this disk hides.
func (m *Manager) IsBootWitnessed(members []keyspace.Replica) bool {
	isOtherVoter := func(member keyspace.Replica) bool {
		return member.NodeID != m.options.NodeID && member.Role != keyspace.RoleLearner
	}
	// A sole voter has no witness, and voters that were restored together accept each other.
	if m.hasAcceptedLoss.Load() {
		return false
	}
	return m.options.IsNew || !slices.ContainsFunc(members, isOtherVoter) || m.HasWitnessInEveryMajority(&keyspace.Descriptor{Replicas: members})
}

// GetBootInterval returns the start of this boot and the current time by the logical clock, which is behind no peer's wall clock.
func (m *Manager) GetBootInterval() (bootTime, now time.Time) {
	localTime := m.options.Scheduler.Now()
	now = m.options.Scheduler.GetLogicalClock().GetTime(localTime)
	return now.Add(-localTime.Sub(m.bootTime)), now
}

// RecordAcceptedLoss must succeed before an operator confirms a disk that may lack acknowledged writes.
// Each replica then leaves a term gap, even if the node crashes first.
func (m *Manager) RecordAcceptedLoss(deadline time.Time) error {
	bootTime, _ := m.GetBootInterval()
	m.hasAcceptedLoss.Store(true)
	m.mutex.Lock()
	m.outcome.AcceptedLossTime = cmp.Or(m.outcome.AcceptedLossTime, max(bootTime.UnixMilli(), 1))
	m.mutex.Unlock()
	for m.saveSignal.Notify(); !m.hasSavedLoss.Load(); m.options.Scheduler.Sleep(lossPollInterval) {
		if m.options.Scheduler.Now().After(deadline) {
			return errors.New("the boot history has not been saved")
		}
	}
	return nil
}

// GetAcceptedLossTime returns the start of the last earlier boot that called RecordAcceptedLoss, or the zero time.
func (m *Manager) GetAcceptedLossTime() time.Time { return m.earlierLossTime }

func (h bootHistory) findAcceptedLossTime() time.Time {
	for _, entry := range slices.Backward(h) {
		if entry.AcceptedLossTime != 0 {
			return time.UnixMilli(entry.AcceptedLossTime)
		}
	}
	return time.Time{}
}

// HasVerifiedDisk reports whether a peer has shown in this boot that its disk has the position that this node had recorded.
func (m *Manager) HasVerifiedDisk(id keyspace.NodeID) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	peer := m.findPeer(id)
	return peer != nil && (peer.hasSavedBoot || peer.receivedTick > 0)
}
