package multiraft

import (
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// selectNonWitnessesMethod returns the other nodes among the given ones that would accept an old copy of the callee's disk.
var selectNonWitnessesMethod = kv.NewQuery[[]keyspace.NodeID, []keyspace.NodeID](
	"node.select_non_witnesses", kv.ForNodes, kv.MetadataMemory)

func (m *Manager) selectNonWitnesses(nodeIDs []keyspace.NodeID) ([]keyspace.NodeID, error) {
	return slices.DeleteFunc(nodeIDs, func(id keyspace.NodeID) bool { return id == m.NodeID || m.peers.IsWitness(id) }), nil
}

// checkIncomingWitnesses fails if an incoming voter of joint would abstain until a voter that is down returns.
// The range would then stop, although its current voters have a majority.
func (s *hostedReplica) checkIncomingWitnesses(joint *keyspace.Descriptor) error {
	m := s.worker.manager
	final := keyspace.Descriptor{Replicas: rangestate.ListVotersAfterJoint(joint.Replicas)}
	for _, incoming := range joint.Replicas {
		if incoming.Role != keyspace.RoleIncoming {
			continue
		}
		var nonWitnessIDs []keyspace.NodeID
		wouldAbstain := func() bool {
			return len(nonWitnessIDs) > 0 && final.HasQuorum(func(member keyspace.Replica) bool {
				return member.ID == incoming.ID || slices.Contains(nonWitnessIDs, member.NodeID)
			})
		}
		// Within this time, a voter becomes a witness or, if it has just failed, is suspected.
		m.waitUntil(stepTimeout, func() bool {
			// Safety does not depend on the answer.
			nonWitnessIDs, _ = router.CallNode(m.Router, selectNonWitnessesMethod, incoming.NodeID, final.ListNodes(), m.getDeadline(stepTimeout))
			return !wouldAbstain() || !slices.ContainsFunc(nonWitnessIDs, m.IsNodeAlive)
		})
		if nonWitnessIDs = slices.DeleteFunc(nonWitnessIDs, m.IsNodeAlive); wouldAbstain() {
			s.runWithReplica(func(*replica.Replica) { s.learnerDeadline = s.worker.now })
			return fmt.Errorf("node %d could not vote in range %d, since nodes %v are down and have not checked its disk; start or replace them first",
				incoming.NodeID, s.rangeID, nonWitnessIDs)
		}
	}
	return nil
}
