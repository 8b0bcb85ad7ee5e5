package peer

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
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
		m.afterStopNumber.Store(m.staleRecords.AfterStop)
		m.saveSignal.Notify()
	}
}

// assumedMoveNumber is the AfterMove of a state from before release 0.3: the first boot that can follow a move.
// Release 0.3 stored assumedMoveNumber-1, both there and as the KnownBootNumber of the peers that it assumed to be witnesses.
const assumedMoveNumber = 2

// migrateStaleRecords assumes a move in the state of a release before 0.3, which saved neither moves nor witnesses.
// Only a peer that has recorded a boot of release 0.3 or later is a witness of that move.
func (s *savedState) migrateStaleRecords() {
	hasMetPeer := slices.ContainsFunc(s.Peers, func(peer savedPeer) bool { return peer.SharesRange && peer.Witnessed != (position{}) })
	hasWitness := slices.ContainsFunc(s.Peers, func(peer savedPeer) bool { return peer.KnownBootNumber != 0 })
	records := &s.StaleRecords
	if records.AfterMove != 0 || len(s.History) >= assumedMoveNumber && hasMetPeer && !hasWitness {
		records.AfterMove = max(records.AfterMove, assumedMoveNumber)
	}
	if records.AfterEarlierMove != 0 {
		records.AfterEarlierMove = max(records.AfterEarlierMove, assumedMoveNumber)
	}
}

// initializeStaleRecords requires machineState.
func (m *Manager) initializeStaleRecords(inherited staleRecords) {
	m.keepWitnessesOfFirstBoot(inherited)
	m.updateStaleRecords(func(records *staleRecords) {
		// A stop object is stored after the last save, so only the machine can rule one out.
		if *records = inherited; m.machineState != recordCurrent && m.options.ObjectStore != nil {
			records.AfterStop = m.boot.Number
		}
		// A move that keeps the address, host name and path has the same inputs as a power loss.
		if m.machineState == recordUnconfirmed && records.AfterMove <= m.history.getLastUsedNumber() {
			records.AfterMove, records.AfterEarlierMove = m.boot.Number, records.AfterMove
		}
	})
}

// keepWitnessesOfFirstBoot undoes the effect of migrateStaleRecords on an AfterMove that boot 1 has set itself, which it does
// unless it is new. Its witnesses count for boot 2 as well if that follows a crash, and so adds no stale record.
func (m *Manager) keepWitnessesOfFirstBoot(inherited staleRecords) {
	if m.boot.Number == assumedMoveNumber && m.machineState == recordCurrent && inherited.AfterMove != 0 {
		for _, peer := range m.listPeers() {
			peer.knownBootNumber.CompareAndSwap(assumedMoveNumber-1, assumedMoveNumber)
		}
	}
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

// isWitnessOfMove also holds if there was no move. It requires mutex.
func (m *Manager) isWitnessOfMove(peer *peerState) bool {
	return peer.knownBootNumber.Load() >= m.staleRecords.AfterMove
}

// recordWitness takes a heartbeat of a peer that has durably recorded this boot. It requires mutex.
//
// If neither node is a witness of the other's move yet, their old directories accept each other. Both then keep
// knownBootNumber, which preserves that state across restarts, until all peers of one of them have seen its move.
func (m *Manager) recordWitness(peer *peerState, message *heartbeat) {
	if !message.MayHaveStopObject {
		peer.permanentBootNumber.Store(m.boot.Number)
	}
	hasMissedMove := func(other *peerState) bool {
		return other != peer && other.sharesRange && !other.hasSavedBoot && !m.isWitnessOfMove(other)
	}
	if message.MayHaveFormerMachine && !m.isWitnessOfMove(peer) && (!m.hasPeerList || slices.ContainsFunc(m.listPeers(), hasMissedMove)) {
		peer.hasMovedConcurrently.Store(true)
	} else {
		peer.knownBootNumber.Store(m.boot.Number)
	}
}

// HasQuorumWithoutWitness reports whether this node is a voter among members, and has a quorum with the peers that
// would accept a copy that a stale record confirms. An only voter has no witness to wait for.
// Once it is false for some members, it stays false during this boot.
func (m *Manager) HasQuorumWithoutWitness(members []keyspace.Replica) bool {
	isLocalVoter := func(member keyspace.Replica) bool {
		return member.NodeID == m.options.NodeID && member.Role != keyspace.RoleLearner
	}
	descriptor := keyspace.Descriptor{Replicas: members}
	if !slices.ContainsFunc(members, isLocalVoter) || descriptor.HasQuorum(isLocalVoter) {
		return false
	}
	return descriptor.HasQuorum(m.acceptsStaleCopy) || slices.ContainsFunc(members, func(witness keyspace.Replica) bool {
		return m.hasQuorumWithCopyOf(witness.NodeID, &descriptor)
	})
}

// IsWitness reports whether the peer rejects every copy of this disk that a stale record confirms.
func (m *Manager) IsWitness(peerID keyspace.NodeID) bool {
	return !m.MayHaveStaleRecord() || !m.acceptsStaleCopy(keyspace.Replica{NodeID: peerID})
}

// acceptsStaleCopy holds for this node, and for a peer that has recorded no boot after the stale records.
func (m *Manager) acceptsStaleCopy(member keyspace.Replica) bool {
	peer := m.findPeer(member.NodeID)
	return peer == nil || peer.knownBootNumber.Load() < m.minWitnessedNumber.Load() && !peer.hasMovedConcurrently.Load()
}

// MayBothHaveStaleRecords reports whether stop objects or former machines may confirm an earlier copy of this disk,
// and a copy of the peer's that lacks its record of a later boot.
func (m *Manager) MayBothHaveStaleRecords(peerID keyspace.NodeID) bool {
	peer := m.findPeer(peerID)
	return peer != nil && (peer.permanentBootNumber.Load() < m.afterStopNumber.Load() ||
		peer.hasMovedConcurrently.Load() && peer.knownBootNumber.Load() < m.boot.Number)
}

// hasQuorumWithCopyOf discounts a witness that may be restored together with this node.
// The fault model allows both rollbacks only if the other voters are a majority.
func (m *Manager) hasQuorumWithCopyOf(witnessID keyspace.NodeID, descriptor *keyspace.Descriptor) bool {
	if !m.MayBothHaveStaleRecords(witnessID) {
		return false
	}
	isRestored := func(id keyspace.NodeID) bool { return id == m.options.NodeID || id == witnessID }
	isMinorityOf := func(side keyspace.Role) bool {
		voters := descriptor.ListVoterNodes(side)
		return 2*len(slices.DeleteFunc(slices.Clone(voters), isRestored)) > len(voters)
	}
	return isMinorityOf(keyspace.RoleOutgoing) && isMinorityOf(keyspace.RoleIncoming) &&
		descriptor.HasQuorum(func(member keyspace.Replica) bool { return isRestored(member.NodeID) || m.acceptsStaleCopy(member) })
}
