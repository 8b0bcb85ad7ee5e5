package peer

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// peerRecordTimeouts is how long after FinishLoading peers and the bucket have to present their records before other evidence
// confirms the disk, in suspicion timeouts.
const peerRecordTimeouts = 2

// bucketTimeouts is how long the machine's record waits for a bucket that has not answered, in suspicion timeouts.
const bucketTimeouts = 4

// The evidence that no rollback can pass.
const (
	evidenceOfPeers  = "all peers"
	evidenceOfVoters = "the voters of each of its ranges"
)

// The evidence that the disk lacks nothing.
const (
	evidenceOfShutdown = "the record of a clean shutdown"
	evidenceOfOperator = "an operator"
)

// evidenceOfMachine also confirms a data directory that a move has left behind.
const evidenceOfMachine = "this machine's record of the previous process"

// contradiction is a record against the disk that does not retire the node by itself: the machine's, since an operator
// may have restored the whole cluster, or a provisional one. It blocks every confirmation but an operator's.
type contradiction struct {
	reason error
	// expiryTick is zero for the machine's record.
	expiryTick int64
}

// GetRollbackError describes the record that blocks the confirmation of the disk, or returns nil.
func (m *Manager) GetRollbackError() error {
	if current := m.contradiction.Load(); current != nil {
		return current.reason
	}
	return nil
}

// IsConfirmed reports whether this node's replica in a range with the given voters may vote, acknowledge appends and
// serve reads. For a joint configuration, call it with each of the two voter sets.
// With no voters it reports whether that holds for every voter set.
func (m *Manager) IsConfirmed(voters []keyspace.NodeID) bool {
	if m.isRetired.Load() || m.contradiction.Load() != nil {
		return false
	}
	if m.isConfirmed.Load() {
		return true
	}
	if !m.hasWitnessesAmong(voters) {
		return false
	}
	// markUnused does the same in the opposite order, so at least one of them sees the other's flag.
	m.hasConfirmedRange.Store(true)
	return !m.isStopping.Load()
}

// hasWitnessesAmong reports whether each majority of one voter set contains a node that has confirmed this disk.
func (m *Manager) hasWitnessesAmong(voters []keyspace.NodeID) bool {
	confirmedCount := 0
	for _, id := range voters {
		if m.IsConfirmedBy(id) {
			confirmedCount++
		}
	}
	// Every majority contains one of the confirming voters if the others, this node included, are fewer than a majority.
	return confirmedCount > 0 && len(voters)-confirmedCount <= len(voters)/2
}

// acceptWitness counts a peer that has recorded this boot. It requires mutex.
func (m *Manager) acceptWitness(peer *peerState) {
	// The machine's record has the exact position.
	isRequired := func() bool { return m.machineState == recordUnconfirmed && !m.isConfirmed.Load() }
	if m.options.AdoptFloors == nil || !isRequired() {
		m.markConfirmedBy(peer)
	}
	if m.options.AdoptFloors == nil || m.options.IsNew {
		return
	}
	m.options.Scheduler.Go(func() {
		for !m.isRetired.Load() && m.options.AdoptFloors(peer.id, isRequired()) != nil {
			m.options.Scheduler.Sleep(m.options.HeartbeatInterval)
		}
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.markConfirmedBy(peer)
	})
}

// markConfirmedBy requires mutex.
func (m *Manager) markConfirmedBy(peer *peerState) {
	if !peer.hasConfirmed.Swap(true) && !m.isConfirmed.Load() {
		m.queueEvent(peer.id, Confirmed)
		m.updateConfirmation()
	}
}

// IsConfirmedBy reports whether the peer has checked this disk against its record, and has recorded this boot.
func (m *Manager) IsConfirmedBy(id keyspace.NodeID) bool {
	peer := m.findPeer(id)
	return peer != nil && peer.hasConfirmed.Load()
}

// HasWitnessInEveryMajority reports whether each majority of a range contains a node that has confirmed this disk.
// Each side of a joint configuration needs that, since the range may have left it for one side alone.
func (m *Manager) HasWitnessInEveryMajority(descriptor *keyspace.Descriptor) bool {
	hasWitness := false
	for _, side := range []keyspace.Role{keyspace.RoleOutgoing, keyspace.RoleIncoming} {
		switch voters := descriptor.ListVoterNodes(side); {
		case m.hasWitnessesAmong(voters):
			hasWitness = true
		// A side whose only voter is this node has no witness to wait for.
		case !slices.Equal(voters, []keyspace.NodeID{m.options.NodeID}):
			return false
		}
	}
	return hasWitness
}

// ConfirmByVoters confirms the disk. The caller has checked HasWitnessInEveryMajority for all its current ranges.
// It keeps the evidence that has confirmed the disk during the caller's survey, which may be stronger.
func (m *Manager) ConfirmByVoters() {
	if !m.isConfirmed.Load() {
		m.addEvidence(evidenceOfVoters)
	}
}

// ConfirmByOperator confirms the disk despite any objection of the machine. Other proof still retires the node.
func (m *Manager) ConfirmByOperator() {
	m.contradiction.Store(nil)
	m.updateStaleRecords(func(records *staleRecords) { *records = staleRecords{} })
	m.addEvidence(evidenceOfOperator)
	m.isConfirmedByMachine.Store(false)
	m.isConfirmedByShutdown.Store(false)
}

// MayBeOldCopy reports whether the record that has confirmed the disk may be stale.
func (m *Manager) MayBeOldCopy() bool {
	return m.isConfirmedByShutdown.Load() || m.MayBeOnFormerMachine()
}

// MayBeOnFormerMachine reports whether only the machine's record has confirmed the disk, and the bucket has not ruled out a move since.
func (m *Manager) MayBeOnFormerMachine() bool {
	if !m.isConfirmedByMachine.Load() {
		return false
	}
	isRevoked := m.machine.isRevoked.Load()
	return isRevoked == nil || *isRevoked
}

// IsDiskComplete reports whether the bucket or an operator has stated that the disk holds all that the last serving boot wrote.
func (m *Manager) IsDiskComplete() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.evidenceSource == evidenceOfShutdown || m.evidenceSource == evidenceOfOperator
}

func (m *Manager) addEvidence(source string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.evidenceSource = source
	m.updateConfirmation()
}

// listSilentPeers returns the peers that have not confirmed the disk, and the count of all. It requires mutex.
func (m *Manager) listSilentPeers() (silentPeers []*peerState, peerCount int) {
	for _, peer := range m.listPeers() {
		if peer.sharesRange || peer.sharedRangeBeforeBoot {
			if peerCount++; !peer.hasConfirmed.Load() {
				silentPeers = append(silentPeers, peer)
			}
		}
	}
	return silentPeers, peerCount
}

// isPeerRecordPending reports whether a running peer may not have presented its record yet. It requires mutex.
func (m *Manager) isPeerRecordPending(silentPeers []*peerState) bool {
	mayObject := func(peer *peerState) bool { return peer.receivedTick == 0 && !peer.isSuspected.Load() }
	isLoading := m.options.IsLoading && !m.hasLoaded
	return isLoading || m.tick <= m.loadedTick+peerRecordTimeouts*m.timeoutTicks || slices.ContainsFunc(silentPeers, mayObject)
}

// FinishLoading starts the time in which peers can present their records.
func (m *Manager) FinishLoading() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hasLoaded, m.loadedTick = true, m.tick
}

// IsUnopposed reports whether neither the machine nor a running peer has a record against the disk.
// That confirms nothing, since an absent peer may have one.
func (m *Manager) IsUnopposed() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	silentPeers, _ := m.listSilentPeers()
	return m.hasPeerList && !m.isPeerRecordPending(silentPeers) && !m.isRetired.Load() && m.contradiction.Load() == nil
}

// HasSilentPeer reports whether a node that shares a range has not checked the disk, and so may still retire it.
func (m *Manager) HasSilentPeer() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	silentPeers, _ := m.listSilentPeers()
	return !m.hasPeerList || slices.ContainsFunc(silentPeers, func(peer *peerState) bool { return peer.sharesRange })
}

// findEvidence names what confirms the disk for all voter sets, or returns the empty string. It requires mutex.
// A missing record, an empty bucket or a timeout is no evidence (I13).
func (m *Manager) findEvidence() string {
	silentPeers, peerCount := m.listSilentPeers()
	switch {
	// Having no peers proves nothing: the disk may be a copy from before other nodes joined.
	case m.hasPeerList && peerCount > 0 && len(silentPeers) == 0:
		return evidenceOfPeers
	case m.isPeerRecordPending(silentPeers):
		return ""
	case m.mayMachineRecordBeRevoked():
		return m.evidenceSource
	case m.machineState == recordCurrent:
		return evidenceOfMachine
	default:
		return m.evidenceSource
	}
}

// mayMachineRecordBeRevoked requires mutex. The machine cannot know that the directory was moved away.
func (m *Manager) mayMachineRecordBeRevoked() bool {
	if isRevoked := m.machine.isRevoked.Load(); isRevoked != nil {
		return *isRevoked
	}
	return m.tick <= bucketTimeouts*m.timeoutTicks
}

// updateConfirmation requires mutex.
func (m *Manager) updateConfirmation() {
	if m.isConfirmed.Load() || m.isRetired.Load() || m.contradiction.Load() != nil || m.outcome.IsUnused {
		return
	}
	if source := m.findEvidence(); source != "" {
		m.isConfirmedByMachine.Store(source == evidenceOfMachine && !m.options.IsNew)
		m.isConfirmedByShutdown.Store(source == evidenceOfShutdown)
		m.isConfirmed.Store(true)
		m.outcome.IsUnwitnessed = source != evidenceOfPeers && source != evidenceOfVoters
		m.saveSignal.Notify()
		m.notifications.Push(func() {
			m.machine.markCurrent()
			m.options.Logger.Info("data directory is confirmed as current", "by", source)
		})
		m.queueEvent(m.options.NodeID, Confirmed)
	}
}
