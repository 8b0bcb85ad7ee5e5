package admin

import (
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// markOutdatedNodes compares the nodes with each other, since this program may be of any release.
func (s *Status) markOutdatedNodes() {
	newest := 0
	for _, node := range s.Nodes {
		newest = max(newest, node.ClusterVersion)
	}
	for i, node := range s.Nodes {
		s.Nodes[i].IsOutdated = node.IsLive && max(node.ClusterVersion, node.NewestClusterVersion) < newest
	}
}

func (s *Status) checkBuilds(problems *problemList) {
	if nodeIDs := s.selectNodes(func(node *NodeInfo) bool { return node.IsOutdated }); len(nodeIDs) > 0 {
		problems.addProblem("nodes_outdated", SeverityWarning,
			"An older cluster version runs on "+formatIDs("node", nodeIDs)+", which cannot replicate with the others.",
			"Start the same release on all nodes. `tierkv version --nodes` shows them.")
	}
	if nodeIDs := s.selectNodes(func(node *NodeInfo) bool { return node.Load.DifferingReplicaCount > 0 }); len(nodeIDs) > 0 {
		problems.addProblem("hot_copies_differ", SeverityWarning,
			"Hot data from an earlier release on "+formatIDs("node", nodeIDs)+" differs from the bucket. Reads skip it, but that release may have served it.",
			"Run `tierkv verify`, and check the spans that it names against your source or a backup. Then run `tierkv range tier --evict`.")
	}
	var rangeIDs []keyspace.RangeID
	var nodeIDs []keyspace.NodeID
	for _, divergence := range s.Divergences {
		rangeIDs, nodeIDs = append(rangeIDs, divergence.RangeID), append(nodeIDs, divergence.ListMinority()...)
	}
	slices.Sort(rangeIDs)
	if slices.Sort(nodeIDs); rangeIDs != nil {
		problems.addProblem("replicas_diverged", SeverityCritical,
			fmt.Sprintf("The state of %s on %s differs from that of the other replicas.",
				formatIDs("range", rangeIDs), formatIDs("node", slices.Compact(nodeIDs))),
			"One node at a time: stop it, move its --data-dir aside, start it and run `tierkv node wait-ready`.")
	}
}
