package peer

import (
	"errors"
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

// saveIntervalTicks bounds how much of a peer's progress within one boot this node forgets in a crash.
const saveIntervalTicks = 2

// witness is this node's record of one peer's disk.
//
// The record moves to a later boot, which is then adopted, only when that boot reports that it found exactly the current record in its history.
// So a restored copy can never overwrite the evidence against it. Messages of all other boots are discarded,
// so a delayed acknowledgement of an earlier boot cannot count after the peer was confirmed without it.
type witness struct {
	witnessed position
	// isProvisional describes witnessed (provisional.go).
	isProvisional bool
	// isSettled is set if no abandoned move can have caused witnessed (provisional.go).
	isSettled bool
	// savedBoot is the boot of the durable record.
	savedBoot boot
	// published is the record last written to the bucket.
	published position
	// verified is the peer's record of this node, as last found in the local history.
	verified position
}

// recordPosition takes the position in a peer's frame and reports whether its boot is adopted. It requires mutex.
func (m *Manager) recordPosition(peer *peerState, current, verified position) bool {
	previous := peer.witnessed
	switch {
	case current.Boot == previous.Boot:
		peer.witnessed.Sequence = max(previous.Sequence, current.Sequence)
		return true
	case current.Boot.Number <= previous.Boot.Number || verified != previous:
		return false
	}
	peer.witnessed, peer.receivedTick, peer.isRestarting, peer.isProvisional = current, 0, false, false
	peer.isSettled = false
	if previous != (position{}) {
		m.queueEvent(peer.id, Restarted)
	}
	m.saveSignal.Notify()
	return true
}

// verifyWitnessed checks a peer's record of this node. A record ahead of the current boot exposes a process that has
// resumed from a snapshot of a running machine, until that process has synced as many WAL records as it has lost.
func (m *Manager) verifyWitnessed(seen position, witnessID keyspace.NodeID) error {
	if synced := m.options.GetSyncedSequence(); seen.Boot == m.boot && seen.Sequence > synced {
		return newRollbackError(len(m.history), "node %d recorded WAL sequence %d in the current boot, but only %d is synced", witnessID, seen.Sequence, synced)
	}
	return m.history.verifyPosition(seen, fmt.Sprintf("node %d", witnessID))
}

// retireNode silences this node at once.
func (m *Manager) retireNode(reason error) {
	if !m.isRetired.Swap(true) {
		m.notifications.Push(func() { m.options.OnRetired(m.explainRollback(reason)) })
	}
}

// RetireRolledBackDisk retires the node, since the caller has found proof that the disk lacks state that it once reported.
func (m *Manager) RetireRolledBackDisk(proof string) {
	m.retireNode(fmt.Errorf("%w: %s", ErrRolledBack, proof))
}

// explainRollback adds ErrServedAfterRollback if a boot after the rollback was confirmed without the voters.
func (m *Manager) explainRollback(reason error) error {
	proof, isRollback := errors.AsType[rollbackError](reason)
	history := m.captureState().History
	laterBoots := history[min(proof.keptBootCount, len(history)-1):]
	if isRollback && slices.ContainsFunc(laterBoots, func(entry historyEntry) bool { return entry.IsUnwitnessed }) {
		return fmt.Errorf("%w; %w", reason, ErrServedAfterRollback)
	}
	return reason
}

func (m *Manager) captureState() savedState {
	state := savedState{History: slices.Clone(m.history), SyncedSequence: m.options.GetSyncedSequence()}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	state.History[len(state.History)-1].bootOutcome, state.StaleRecords = m.outcome, m.staleRecords
	for _, peer := range m.listPeers() {
		address := m.GetAddress(peer.id)
		state.Peers = append(state.Peers, savedPeer{
			ID: peer.id, Address: address, Witnessed: peer.witnessed, SharesRange: peer.sharesRange, KnownBootNumber: peer.knownBootNumber.Load(),
			IsProvisional: peer.isProvisional, IsSettled: peer.isSettled, PermanentBootNumber: peer.permanentBootNumber.Load(),
		})
	}
	return state
}

// runSaves makes changed records durable: periodically, and at once when a boot is adopted or a peer is suspected.
func (m *Manager) runSaves() {
	var saved savedState
	for {
		m.saveSignal.Wait(sched.AlignTick(m.options.Scheduler.Now().Add((saveIntervalTicks-1)*m.options.HeartbeatInterval), m.options.HeartbeatInterval))
		state := m.captureState()
		if state.SyncedSequence == saved.SyncedSequence && state.StaleRecords == saved.StaleRecords &&
			slices.Equal(state.Peers, saved.Peers) && slices.Equal(state.History, saved.History) {
			continue
		}
		if err := m.options.Save(encodeSavedState(&state)); err != nil {
			m.options.Logger.Error("save peer records", "error", err)
		} else {
			saved = state
			outcome := state.History[len(state.History)-1].bootOutcome
			if m.hasSavedLoss.Store(outcome.AcceptedLossTime != 0); outcome.IsUnused {
				m.unusedSignal.Notify()
			}
			m.sendHeartbeats(m.markSaved(state.Peers)...)
		}
	}
}

// markSaved returns heartbeats for the peers whose boot has just become durable here, since they are waiting to be confirmed.
// A disk that its machine contradicts confirms no peer, since it has lost its later records of them too.
func (m *Manager) markSaved(records []savedPeer) []outgoingHeartbeat {
	if current := m.contradiction.Load(); current != nil && current.expiryTick == 0 {
		return nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var heartbeats []outgoingHeartbeat
	for _, record := range records {
		if peer := m.findPeer(record.ID); peer.savedBoot != record.Witnessed.Boot {
			peer.savedBoot = record.Witnessed.Boot
			heartbeats = append(heartbeats, m.buildHeartbeat(peer, m.GetAddress(peer.id)))
		}
	}
	return heartbeats
}
