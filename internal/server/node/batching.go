package node

import "time"

// GetPeerWriteInterval returns the least mean time between two writes to a peer's connection, or zero for no limit.
func (n *Node) GetPeerWriteInterval() time.Duration {
	if m := n.member.Load(); m != nil {
		return m.GetPeers().GetBatchInterval()
	}
	return 0
}
