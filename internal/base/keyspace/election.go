package keyspace

// GetElectionRank orders self and the other live voters for their first campaigns, from zero. The order rotates with the range ID,
// which spreads a failed node's leaderships evenly, and lets a client predict the next leader.
func (d *Descriptor) GetElectionRank(self ReplicaID, isAlive func(NodeID) bool) int {
	liveCount, index := 0, 0
	for _, member := range d.Replicas {
		if member.ID == self {
			index = liveCount
		} else if member.Role == RoleLearner || !isAlive(member.NodeID) {
			continue
		}
		liveCount++
	}
	return (index + int(d.ID%60)) % max(liveCount, 1)
}

// PredictSuccessor returns the node that campaigns first if only the node leader fails, or zero.
func (d *Descriptor) PredictSuccessor(leader NodeID) NodeID {
	for _, member := range d.Replicas {
		if member.NodeID != leader && member.Role != RoleLearner && d.GetElectionRank(member.ID, func(nodeID NodeID) bool { return nodeID != leader }) == 0 {
			return member.NodeID
		}
	}
	return 0
}
