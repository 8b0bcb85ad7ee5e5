package multiraft

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/consensus"
	"github.com/curlew-grid/tierkv/internal/keyspace"
)

// The peers that confirm a disk are those that the disk itself names. A rollback can have erased a whole replica whose
// voters are none of them. So after such a confirmation, every further node is asked for its evidence at the first
// contact, and until then gets no vote from a replica without data (I11).

// floorWitnessesKey is the checkpoint record of the result of listFloorWitnesses.
const floorWitnessesKey = "floor_witnesses"

// listFloorWitnesses returns the nodes that have answered since the last reboot that may have followed a rollback.
// It is empty if there was no such reboot. It requires floors.mutex.
func (m *Manager) listFloorWitnesses() []keyspace.NodeID {
	keeper := &m.floors
	witnesses := slices.Clone(keeper.answeredNodes)
	if !keeper.hasRequiredAnswer || m.peers.IsDiskComplete() {
		if len(keeper.inheritedWitnesses) == 0 {
			return nil
		}
		witnesses = append(witnesses, keeper.inheritedWitnesses...)
	}
	slices.Sort(witnesses)
	return slices.Compact(witnesses)
}

// isEvidenceMissing reports whether the node may know of a replica that a rollback has erased here.
func (k *floorKeeper) isEvidenceMissing(nodeID keyspace.NodeID) bool {
	witnesses := *k.savedWitnesses.Load()
	return len(witnesses) > 0 && !slices.Contains(witnesses, nodeID)
}

// isVoteWithheld reports whether message asks a replica without data for a vote that its floor may not bound yet.
func (s *slot) isVoteWithheld(from keyspace.NodeID, message *consensus.Message) bool {
	isVoteRequest := message.Kind == consensus.MessagePreVote || message.Kind == consensus.MessageVote
	return isVoteRequest && s.replica.GetState() == nil && s.worker.manager.floors.isEvidenceMissing(from)
}

// adoptErasedReplicaFloor gives a floor to a member that answer places on this node, if that member has neither data nor a floor.
// The slot may be nil. It requires floors.mutex and the worker's mutex.
func (w *worker) adoptErasedReplicaFloor(rangeID keyspace.RangeID, s *slot, answer peerEvidence) {
	m, keeper := w.manager, &w.manager.floors
	descriptor := keyspace.Descriptor{Replicas: answer.Replicas[rangeID].Members}
	member, isMember := descriptor.FindReplicaOnNode(m.NodeID)
	hasData := s != nil && s.replica.GetState() != nil && s.replica.GetID() >= member.ID
	if !isMember || member.ID < w.tombstones[rangeID] || hasData || w.floors[rangeID].Last != (consensus.Position{}) {
		return
	}
	// The earlier answers left no floor, so those that are discarded had no evidence for this member.
	answers := slices.Clone(keeper.answers)
	for _, nodeID := range m.listFloorWitnesses() {
		if !slices.ContainsFunc(answers, func(kept peerEvidence) bool { return kept.NodeID == nodeID }) {
			answers = append(answers, peerEvidence{NodeID: nodeID})
		}
	}
	floor, _ := computeFloor(w.manager.NodeID, rangeID, keyspace.Descriptor{}, answers)
	w.setFloor(rangeID, floor.Merge(w.floors[rangeID]))
	if len(keeper.inheritedWitnesses) > 0 {
		// A clean shutdown of a later boot does not disprove the rollback.
		keeper.inherited[rangeID] = w.floors[rangeID]
	}
}
