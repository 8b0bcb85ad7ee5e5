package peer

import (
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
)

// overloadTimeouts is how long a node counts as overloaded after it last said so, in suspicion timeouts.
const overloadTimeouts = 10

// overloadTimer remembers that a node lacks CPU time, which delays the heartbeats that it sends, reads and echoes.
type overloadTimer struct{ untilTick int64 }

// recordQueueDelay requires mutex.
func (m *Manager) recordQueueDelay(timer *overloadTimer, delay admission.DelayRange) {
	if delay.IsOverloaded() {
		timer.untilTick = m.tick + overloadTimeouts*m.timeoutTicks
	}
}

// isSilenceExplained reports whether an overload of either node may be delaying the echo of a peer that is not suspected yet.
// Unlike extendTimeout, it needs no wrong suspicion first. It requires mutex.
func (m *Manager) isSilenceExplained(peer *peerState) bool {
	return !peer.isSuspected.Load() && m.tick < max(m.overload.untilTick, peer.overload.untilTick) &&
		m.tick-peer.progressTick < maxExtendedTimeouts*m.timeoutTicks
}

// ListOverloadedPeers returns the nodes that are alive, and have recently reported an overload.
func (m *Manager) ListOverloadedPeers() (ids []keyspace.NodeID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, peer := range m.listPeers() {
		if !peer.isSuspected.Load() && m.tick < peer.overload.untilTick {
			ids = append(ids, peer.id)
		}
	}
	return ids
}
