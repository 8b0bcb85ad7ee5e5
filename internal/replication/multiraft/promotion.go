package multiraft

import (
	"fmt"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// findLeavingNodeMethod is served by the system range. It returns the first of the given nodes that may keep no replicas, or zero.
var findLeavingNodeMethod = kv.NewQuery[[]keyspace.NodeID, keyspace.NodeID](
	"range.find_leaving_node", kv.ForNodes, kv.MetadataMemory)

func findLeavingNode(target nodeapi.RangeTarget, nodeIDs []keyspace.NodeID) (keyspace.NodeID, error) {
	if target.State.System == nil {
		return 0, kv.NewError(kv.StatusInvalid, "range %d is not the system range", target.State.Descriptor.ID)
	}
	for _, id := range nodeIDs {
		if node, isMember := target.State.System.FindNode(id); !isMember || !node.State.KeepsReplicas() {
			return id, nil
		}
	}
	return 0, nil
}

// checkPromotion fails if a learner of the committed descriptor is on a node that is leaving the cluster.
// The read is linearizable, so the removal of a node that begins to leave later finds the learner, and waits for it.
func (s *hostedReplica) checkPromotion(descriptor *keyspace.Descriptor) error {
	var nodeIDs []keyspace.NodeID
	for _, member := range descriptor.Replicas {
		if member.Role == keyspace.RoleLearner {
			nodeIDs = append(nodeIDs, member.NodeID)
		}
	}
	if len(nodeIDs) == 0 {
		return nil
	}
	m := s.worker.manager
	leavingID, err := router.CallRange(m.Router, findLeavingNodeMethod, keyspace.SystemKey, nodeIDs, m.getDeadline(stepTimeout))
	if err != nil {
		return kv.NewError(kv.StatusRetry, "the system range has not confirmed nodes %v as members: %v", nodeIDs, err)
	}
	if leavingID != 0 {
		s.runWithReplica(func(*replica.Replica) { s.learnerDeadline = s.worker.now })
		return fmt.Errorf("node %d is leaving the cluster", leavingID)
	}
	return nil
}
