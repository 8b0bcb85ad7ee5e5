package admin

import (
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/replication/degradation"
)

const maxDegradedNodeCount = 3

func (s *Status) checkDegradation(problems *problemList) {
	isDegraded := func(node *NodeInfo) bool { return node.Load.Degradation.State == degradation.StateDegraded }
	degraded := s.selectNodes(isDegraded)
	for _, id := range degraded[:min(len(degraded), maxDegradedNodeCount)] {
		load := &s.findNode(id).Load
		problems.addProblem("node_degraded", SeverityWarning,
			fmt.Sprintf("Node %d is degraded, %s. It leads %s.", id, load.Degradation.Finding, formatCount(load.LeaderCount, "range")),
			fmt.Sprintf("Check its machine. Leaders return after it recovers; to remove it, run `tierkv node decommission %d`.", id))
	}
	isRecovering := func(node *NodeInfo) bool { return !isDegraded(node) && node.Load.Degradation.WithheldShare > 0 }
	if nodes := s.selectNodes(isRecovering); len(nodes) > 0 {
		cause := s.findNode(nodes[0]).Load.Degradation.Finding.Cause
		problems.addProblem("nodes_recovering", SeverityNotice,
			fmt.Sprintf("Leaders are still withheld from %s. Node %d was degraded by %s.", formatIDs("node", nodes), nodes[0], cause),
			"None: they return gradually, and later after each relapse.")
	}
	if links := s.listCutLinks(); len(links) > 0 {
		problems.addProblem("links_cut", SeverityWarning,
			"Running nodes cannot reach each other on "+formatIDs("link", links)+".",
			"Check the routes and firewalls between those nodes. Meanwhile other nodes relay their requests.")
	}
}

// listCutLinks returns names such as "2-3" for the pairs of nodes that answer, and report each other as unreachable.
func (s *Status) listCutLinks() (links []string) {
	for i := range s.Nodes {
		node := &s.Nodes[i]
		for j := i + 1; j < len(s.Nodes) && len(node.Load.UnreachablePeers) > 0; j++ {
			other := &s.Nodes[j]
			if slices.Contains(node.Load.UnreachablePeers, other.ID) && slices.Contains(other.Load.UnreachablePeers, node.ID) {
				links = append(links, fmt.Sprintf("%d-%d", node.ID, other.ID))
			}
		}
	}
	return links
}
