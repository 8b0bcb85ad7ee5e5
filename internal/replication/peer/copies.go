package peer

import (
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// IsResponding reports whether a node is echoing heartbeats. Unlike IsAlive, it is false for one that is not sent any.
func (m *Manager) IsResponding(id keyspace.NodeID) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	peer := m.findPeer(id)
	return peer != nil && m.isEchoing(peer)
}

// WasConfirmed reports whether this boot's disk has been confirmed, even if the node has retired since.
func (m *Manager) WasConfirmed() bool { return m.isConfirmed.Load() }

// isEchoing requires mutex.
func (m *Manager) isEchoing(peer *peerState) bool {
	return peer.echoedTick > 0 && !peer.isDisconnected && m.tick-peer.lastEchoTick < m.getTimeoutTicks(peer)
}

// isFromCopy reports whether a heartbeat comes from a second process with a peer's ID, which must have no effect (I14).
// That is an unadopted boot at another address, if the adopted one still responds,
// or if it knows another history of this node although this node is confirmed.
func (m *Manager) isFromCopy(header frameHeader, message *heartbeat) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	peer := m.findPeer(header.from)
	if peer != nil && header.position.Boot == peer.witnessed.Boot || message.Address == m.GetAddress(header.from) {
		return false
	}
	return peer != nil && m.isEchoing(peer) ||
		m.isConfirmed.Load() && m.history.verifyPosition(message.Witnessed, "") != nil
}

// FindReplacedBoot describes a peer's boot that saved, a value of Options.Save, records, and in whose place another copy
// of that peer has served the owner (I14). It returns "" if there is none. listSuffixes lists the names after a prefix.
func FindReplacedBoot(
	saved []byte, clusterID keyspace.ClusterID,
	isCopiedMember func(keyspace.NodeID) (bool, error), listSuffixes func(prefix string) ([]string, error),
) (string, error) {
	// Start reports a damaged value.
	state, _ := decodeSavedState(saved)
	for _, peer := range state.Peers {
		seen := peer.Witnessed.Boot
		if seen.Number == 0 || peer.IsSettled {
			continue
		}
		if isCopied, err := isCopiedMember(peer.ID); err != nil {
			return "", err
		} else if !isCopied {
			continue
		}
		prefix := formatNodePrefix(clusterID, peer.ID) + fmt.Sprintf(bootNumberFormat, seen.Number)
		bootIDs, err := listSuffixes(prefix)
		if err != nil {
			return "", err
		} else if len(bootIDs) > 0 && !slices.Contains(bootIDs, fmt.Sprintf("%016x", seen.ID)) {
			return fmt.Sprintf("it has run with a boot of node %d that another boot has replaced, as object %q records", peer.ID, prefix+bootIDs[0]), nil
		}
	}
	return "", nil
}

// waitUntilOwner keeps the records of a copy out of the bucket, where they would be evidence against its original.
func (m *Manager) waitUntilOwner() {
	for m.options.IsOwner != nil && !m.options.IsOwner() {
		m.options.Scheduler.Sleep(m.options.HeartbeatInterval)
	}
}

// EncodePosition returns the disk's position, or nil while the disk is unconfirmed and so may be a copy.
func (m *Manager) EncodePosition() []byte {
	if !m.IsConfirmed(nil) {
		return nil
	}
	return appendPosition(nil, m.getPosition())
}

// VerifyPosition fails unless this disk descends from encoded, a result of EncodePosition that witness has stored.
func (m *Manager) VerifyPosition(encoded []byte, witness string) error {
	reader := codec.NewReader(encoded)
	// nil yields the zero position, which every disk has.
	return m.history.verifyPosition(readPosition(&reader), witness)
}
