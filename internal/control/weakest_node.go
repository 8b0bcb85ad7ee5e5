package control

import (
	"cmp"
	"fmt"

	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/placement"
)

// nodeDeficit is why a node that is up could not stand in for a peer that stops.
type nodeDeficit struct {
	cutLinkCount, laggingRangeCount int
}

func (d nodeDeficit) compareSeverity(other nodeDeficit) int {
	return cmp.Or(cmp.Compare(d.cutLinkCount, other.cutLinkCount), cmp.Compare(d.laggingRangeCount, other.laggingRangeCount))
}

// findWeakestNode requires the mutex. It returns the voting node with the worst deficit, and a description, or zero.
// One failing probe halts a rolling restart, whereas more could empty a load balancer under overload.
func (c *coordinator) findWeakestNode(cluster *placement.Cluster, isVoting map[keyspace.NodeID]bool) (weakestID keyspace.NodeID, obstacle string) {
	// An earlier report of the witness may describe the node's start, which its own probe covers.
	isWitness := func(witnessID, id keyspace.NodeID) bool {
		return isVoting[witnessID] && isVoting[id] && c.nodes[witnessID].lastReport > c.nodes[id].firstVotingReport
	}
	laggingCounts := map[keyspace.NodeID]int{}
	for i := range cluster.Ranges {
		r := &cluster.Ranges[i]
		// A leader that finds most members behind is itself impaired.
		if 2*len(r.Stats.LaggingNodes) > len(r.Descriptor.Replicas) {
			continue
		}
		for _, id := range r.Stats.LaggingNodes {
			if member, isMember := r.Descriptor.FindReplicaOnNode(id); isMember && member.Role != keyspace.RoleLearner && isWitness(r.Leader, id) {
				laggingCounts[id]++
			}
		}
	}
	var worst nodeDeficit
	for _, node := range cluster.Nodes {
		deficit := nodeDeficit{laggingRangeCount: laggingCounts[node.ID]}
		for _, peerID := range c.nodes[node.ID].load.UnreachablePeers {
			if isWitness(peerID, node.ID) && c.isLinkCut(node.ID, peerID) {
				deficit.cutLinkCount++
			}
		}
		if deficit.compareSeverity(worst) > 0 {
			weakestID, worst = node.ID, deficit
		}
	}
	switch {
	case worst.cutLinkCount > 0:
		obstacle = fmt.Sprintf("the node cannot reach %d running nodes that share its ranges", worst.cutLinkCount)
	case worst.laggingRangeCount > 0:
		obstacle = fmt.Sprintf("the node is behind in %d ranges", worst.laggingRangeCount)
	}
	return weakestID, obstacle
}
