package admin

import (
	"fmt"

	"github.com/curlew-grid/tierkv/internal/replication/system"
)

// isAwaited reports whether the node is down, and no decommission of it has begun.
func isAwaited(node *NodeInfo) bool { return isDown(node) && node.State != system.NodeDecommissioning }

func (s *Status) getDownNodeAction() string {
	nodeIDs := s.selectNodes(isAwaited)
	if len(nodeIDs) == 0 && s.State.HasDamagedObjects() {
		return "Start the process: its disk may hold the last copies of lost objects. If that disk is lost too, " +
			"repeat `tierkv node decommission` with --accept-data-loss."
	} else if len(nodeIDs) == 0 {
		return "None: the decommission is in progress, and needs no answer."
	}
	return "Start the process. If the machine is permanently lost, run `tierkv node decommission " + formatArguments(nodeIDs) + "`."
}

func (s *Status) checkDecommissions(problems *problemList) {
	nodeIDs := s.selectNodes(func(node *NodeInfo) bool { return node.State == system.NodeDecommissioning })
	if len(nodeIDs) == 0 {
		return
	}
	// A node that is down reports no count of its own.
	ranges, isComplete := s.ListAllRanges()
	replicaCount := 0
	for i := range ranges {
		replicaCount += len(intersectNodes(ranges[i].Descriptor.ListNodes(), nodeIDs))
	}
	remainder := formatCount(replicaCount, "replica")
	if !isComplete {
		remainder = "at least " + remainder
	}
	problems.addProblem("nodes_decommissioning", SeverityNotice, fmt.Sprintf("Replicas are leaving %s: %s left.", formatIDs("node", nodeIDs), remainder),
		"None while that number falls. Otherwise, repeat the command to see what it waits for.")
}
