package peer

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/keyspace"
)

// staleRecords describes the records that may still confirm an earlier copy of this disk. Only the witnesses of a later
// boot reject that copy. They meet every majority of the voters that confirmed the disk, but not those of every later
// configuration (I13). Each field is the number of the first such boot, or zero if there is no record.
type staleRecords struct {
	// AfterStop is for a stop object. It lasts until a boot has reached the bucket.
	AfterStop uint32 `cbor:"1,keyasint,omitempty"`
	// AfterMove is for the record of a machine that the node may have left without a clean shutdown.
	// The bucket does not end it, since that record suffices during an outage.
	AfterMove uint32 `cbor:"2,keyasint,omitempty"`
	// AfterEarlierMove replaces AfterMove if the last move turns out to have followed a clean shutdown.
	AfterEarlierMove uint32 `cbor:"3,keyasint,omitempty"`
}

// MayHaveStaleRecord reports whether the bucket or a former machine may still confirm an earlier copy of this disk.
func (m *Manager) MayHaveStaleRecord() bool { return m.minWitnessedNumber.Load() != 0 }

func (m *Manager) updateStaleRecords(update func(*staleRecords)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previous := m.staleRecords
	if update(&m.staleRecords); m.staleRecords != previous {
		m.minWitnessedNumber.Store(max(m.staleRecords.AfterStop, m.staleRecords.AfterMove))
		m.saveSignal.Notify()
	}
}

// migrateStaleRecords assumes a move in the state of an earlier release, which saved neither moves nor witnesses.
// The peers that shared a range count as its witnesses, so that a majority serves after an upgrade.
func (s *savedState) migrateStaleRecords() {
	if len(s.History) < 2 || slices.ContainsFunc(s.Peers, func(peer savedPeer) bool { return peer.KnownBootNumber != 0 }) {
		return
	}
	for i, peer := range s.Peers {
		if peer.SharesRange && peer.Witnessed != (position{}) {
			s.Peers[i].KnownBootNumber, s.StaleRecords.AfterMove = 1, max(s.StaleRecords.AfterMove, 1)
		}
	}
}

// initializeStaleRecords requires machineState.
func (m *Manager) initializeStaleRecords(inherited staleRecords) {
	m.updateStaleRecords(func(records *staleRecords) {
		// A stop object is stored after the last save, so only the machine can rule one out.
		if *records = inherited; m.machineState != recordCurrent && m.options.ObjectStore != nil {
			records.AfterStop = m.boot.Number
		}
		if m.options.IsMoved && m.machineState == recordUnconfirmed && records.AfterMove <= m.history.getLastUsedNumber() {
			records.AfterMove, records.AfterEarlierMove = m.boot.Number, records.AfterMove
		}
	})
}

func (m *Manager) clearStaleStop() {
	m.updateStaleRecords(func(records *staleRecords) { records.AfterStop = 0 })
}

// clearMoveAfterShutdown requires that the last used boot shut down cleanly, so that its machine confirms nothing alone.
func (m *Manager) clearMoveAfterShutdown(stopCount uint32) {
	m.updateStaleRecords(func(records *staleRecords) {
		switch lastUsedNumber := m.history.getLastUsedNumber(); {
		case stopCount == lastUsedNumber:
			records.AfterMove, records.AfterEarlierMove = 0, 0
		case records.AfterMove > lastUsedNumber:
			records.AfterMove, records.AfterEarlierMove = records.AfterEarlierMove, 0
		}
	})
}

// HasQuorumWithoutWitness reports whether this node is a voter among members, and has a quorum with the peers that
// would accept a copy that a stale record confirms. An only voter has no witness to wait for.
func (m *Manager) HasQuorumWithoutWitness(members []keyspace.Replica) bool {
	isLocalVoter := func(member keyspace.Replica) bool {
		return member.NodeID == m.options.NodeID && member.Role != keyspace.RoleLearner
	}
	acceptsCopy := func(member keyspace.Replica) bool {
		peer := m.findPeer(member.NodeID)
		return peer == nil || peer.knownBootNumber.Load() < m.minWitnessedNumber.Load()
	}
	descriptor := keyspace.Descriptor{Replicas: members}
	return slices.ContainsFunc(members, isLocalVoter) && descriptor.HasQuorum(acceptsCopy) && !descriptor.HasQuorum(isLocalVoter)
}
