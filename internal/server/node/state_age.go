package node

import "time"

// GetSystemStateAge is statesync.Service.GetAge. The age is unknown until the node has joined a cluster.
func (n *Node) GetSystemStateAge() (age time.Duration, isKnown bool) {
	if m := n.member.Load(); m != nil {
		return m.stateSync.GetAge()
	}
	return 0, false
}
