package peer

import (
	"fmt"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// A record is provisional while the witness and the recorded boot have both moved, and neither has held a lease since.
// The move may be abandoned, and the node may then continue on another directory, so the record retires no node (I14).
// That boot may have voted, so the record still blocks the confirmation of a disk that lacks it, while the witness runs.
//
// A record is settled once the recorded boot has held a lease, or has met the witness outside such a move of the witness.
// Whatever replaces that boot is then a rollback, so the record is no sign that the witness is an abandoned copy.

// isProvisional reports whether this boot belongs to a move that may still be abandoned.
func (m *Manager) isProvisional() bool {
	return m.options.IsProvisional != nil && m.options.IsProvisional()
}

func (m *Manager) hasLease() bool { return m.options.HasLease != nil && m.options.HasLease() }

// handleProvisionalConflict takes a heartbeat with a provisional record that this disk lacks. The peer adopts no boot
// of this disk, so the two exchange no messages.
func (m *Manager) handleProvisionalConflict(header frameHeader, message *heartbeat, conflict error) {
	m.mutex.Lock()
	isConfirmed := m.isConfirmed.Load()
	if current := m.contradiction.Load(); !isConfirmed && (current == nil || current.expiryTick != 0) {
		reason := fmt.Errorf("%w; if node %d runs on a copy from an abandoned move, stop it", conflict, header.from)
		m.contradiction.Store(&contradiction{reason: reason, expiryTick: m.tick + trafficTimeouts*m.timeoutTicks})
	}
	m.mutex.Unlock()
	if isConfirmed && m.hasLease() {
		m.sendFrame(frameHeartbeat, header.from, message.Address, codec.Marshal(heartbeat{Abandoned: message.Witnessed}))
	}
}

// expireContradiction requires mutex.
func (m *Manager) expireContradiction() {
	current := m.contradiction.Load()
	if current == nil || current.expiryTick == 0 || m.tick < current.expiryTick {
		return
	}
	m.contradiction.Store(nil)
	for _, peer := range m.listPeers() {
		m.queueEvent(peer.id, Confirmed)
	}
}

// stopAbandonedCopy silences this node if abandoned is still its provisional record of the reporter.
func (m *Manager) stopAbandonedCopy(reporter keyspace.NodeID, abandoned position) {
	m.mutex.Lock()
	peer := m.findPeer(reporter)
	isAbandoned := peer != nil && peer.isProvisional && peer.witnessed == abandoned && !m.isEchoing(peer)
	m.mutex.Unlock()
	if isAbandoned && !m.isRetired.Swap(true) {
		evidence := fmt.Sprintf("it has run with a copy of node %d from an abandoned move, and that node serves from another directory", reporter)
		m.notifications.Push(func() { m.options.OnAbandoned(evidence) })
	}
}
