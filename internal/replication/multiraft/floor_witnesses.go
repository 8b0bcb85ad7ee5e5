package multiraft

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/replication/votebound"
)

// The peers that confirm a disk are those that the disk itself names. A rollback can have erased a whole replica whose
// voters are none of them. So after such a confirmation, every further node is asked for its evidence at the first
// contact, and until then gets no vote from a replica without data (I11). That ends once a survey finds no such replica.

// floorWitnessesKey is the checkpoint record of the result of listFloorWitnesses.
const floorWitnessesKey = "floor_witnesses"

// listFloorWitnesses returns the nodes that have answered since the last reboot that may have followed a rollback.
// It is empty if there was no such reboot, or after ForgetReboot. It requires floors.mutex.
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

// MayHaveErasedReplicas reports whether a reboot may have followed a rollback that erased a whole replica.
func (m *Manager) MayHaveErasedReplicas() bool { return len(*m.floors.savedWitnesses.Load()) > 0 }

// LacksReplica reports whether descriptor has a member on this node that has no data.
func (m *Manager) LacksReplica(descriptor *keyspace.Descriptor) bool {
	member, lacksData := descriptor.FindReplicaOnNode(m.NodeID)
	if s := m.findReplica(descriptor.ID); s != nil && lacksData {
		s.runWithReplica(func(r *replica.Replica) { lacksData = r.GetState() == nil || r.GetID() < member.ID })
	}
	return lacksData
}

// CountLeaderlessReplicas counts the replicas that know no leader.
func (m *Manager) CountLeaderlessReplicas() (count int) {
	m.visitReplicas(func(s *hostedReplica) {
		if s.replica.GetLeaderNode() == 0 {
			count++
		}
	})
	return count
}

// ForgetReboot ends MayHaveErasedReplicas, but no floor. Since the disk was confirmed, the caller has found
// LacksReplica false for the current descriptor of every range.
func (m *Manager) ForgetReboot() {
	m.floors.mutex.Lock()
	defer m.floors.mutex.Unlock()
	m.floors.inheritedWitnesses, m.floors.hasRequiredAnswer = nil, false
	m.saveFloors()
	m.floors.signal.Notify()
}

// isVoteWithheld reports whether message asks a replica without data for a vote that its floor may not bound yet.
// A candidate whose answer left no floor has learned of the member since, so it is asked again.
func (s *hostedReplica) isVoteWithheld(from keyspace.NodeID, message *consensus.Message) bool {
	m, isVoteRequest := s.worker.manager, message.Kind == consensus.MessagePreVote || message.Kind == consensus.MessageVote
	switch {
	case !isVoteRequest || s.replica.GetState() != nil || !m.MayHaveErasedReplicas():
		return false
	case m.floors.isEvidenceMissing(from):
		return true
	case s.worker.floors[s.rangeID].Last != consensus.Position{}:
		return false
	}
	if !m.floors.isAskingAgain.Swap(true) {
		m.Scheduler.Go(func() {
			defer m.floors.isAskingAgain.Store(false)
			// After a failure, the candidate's next request repeats the call.
			_ = m.fetchEvidence(from, false)
		})
	}
	return true
}

// isLeaderIgnored reports whether message would end an unknown floor, although its sender has not checked this boot's disk and answered.
// Such a leader may be deposed, or still count an acknowledgement that a rollback has erased.
func (s *hostedReplica) isLeaderIgnored(from keyspace.NodeID, message *consensus.Message) bool {
	isOfLeader := message.Kind == consensus.MessageAppend || message.Kind == consensus.MessageHeartbeat
	if !isOfLeader || !s.worker.hasUnknownFloor(s.rangeID) {
		return false
	}
	_, isAdopted := s.worker.manager.floors.adoptedNodes.Load(from)
	return !isAdopted
}

// adoptErasedReplicaFloor gives a floor to a member that answer places on this node, if that member has neither data nor a floor.
// The hosted replica may be nil. It requires floors.mutex and the worker's mutex.
func (w *worker) adoptErasedReplicaFloor(rangeID keyspace.RangeID, s *hostedReplica, answer votebound.PeerEvidence) {
	m, keeper := w.manager, &w.manager.floors
	descriptor := keyspace.Descriptor{Replicas: answer.Replicas[rangeID].Members}
	member, isMember := descriptor.FindReplicaOnNode(m.NodeID)
	hasData := s != nil && s.replica.GetState() != nil && s.replica.GetID() >= member.ID
	if !isMember || member.ID < w.minReplicaIDs[rangeID] || hasData || w.floors[rangeID].Last != (consensus.Position{}) {
		return
	}
	// The earlier answers left no floor, so those that are discarded had no evidence for this member.
	answers := slices.Clone(keeper.answers.ListAnswers())
	for _, nodeID := range m.listFloorWitnesses() {
		if !slices.ContainsFunc(answers, func(kept votebound.PeerEvidence) bool { return kept.NodeID == nodeID }) {
			answers = append(answers, votebound.PeerEvidence{NodeID: nodeID})
		}
	}
	floor, _, _ := votebound.ComputeBound(w.manager.NodeID, rangeID, keyspace.Descriptor{}, answers)
	w.setFloor(rangeID, floor.Merge(w.floors[rangeID]))
	if len(keeper.inheritedWitnesses) > 0 {
		// A clean shutdown of a later boot does not disprove the rollback.
		keeper.inherited[rangeID] = w.floors[rangeID]
	}
}
