package peer

import "slices"

// A connection that a stale DNS record or a proxy has led to the wrong host stays open, and only an echo proves that
// it has reached the right one. These are the silences after which it is replaced, in suspicion timeouts.
const (
	// oneWayRedialTimeouts applies while the peer's heartbeats arrive, so that only this node's connection can be at fault.
	oneWayRedialTimeouts = 2
	// redialTimeouts is longer, so that a working connection is rarely replaced while the peer repairs its own.
	redialTimeouts = 6
)

// listUnansweredAddresses returns the addresses whose connections are due for replacement at this tick.
// It omits those of peers that echo, which also get the heartbeats that search for a third node.
func (m *Manager) listUnansweredAddresses() (addresses []string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, peer := range m.listPeers() {
		if m.isRedialDue(peer) {
			peer.redialTick, addresses = m.tick, append(addresses, m.listAddresses(peer)...)
		}
	}
	for _, peer := range m.listPeers() {
		if len(addresses) > 0 && peer.echoedTick > 0 && m.tick-peer.lastEchoTick < m.getTimeoutTicks(peer) {
			addresses = slices.DeleteFunc(addresses, func(address string) bool { return address == m.GetAddress(peer.id) })
		}
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// isRedialDue requires mutex.
func (m *Manager) isRedialDue(peer *peerState) bool {
	dueTicks := redialTimeouts * m.timeoutTicks
	if m.tick-peer.arrivalTick < m.timeoutTicks {
		dueTicks = oneWayRedialTimeouts * m.timeoutTicks
	}
	return peer.isSuspected.Load() && m.tick-max(peer.progressTick, peer.redialTick) >= dueTicks
}
