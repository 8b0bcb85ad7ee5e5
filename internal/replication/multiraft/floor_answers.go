package multiraft

import (
	"slices"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/votebound"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	// remainingVotersTimeout covers the voters' syncs on slow disks, and the period for objections to the record of a clean shutdown.
	remainingVotersTimeout      = 2 * time.Second
	remainingVotersPollInterval = 50 * time.Millisecond
)

// getEvidenceMethod returns the receiver's evidence for the floors of other nodes.
var getEvidenceMethod = kv.NewQuery[votebound.Request, votebound.PeerEvidence](
	"node.get_evidence", kv.ForNodes,
	kv.OwnMemoryLimit("the bytes are one compact entry for each replica that two nodes share"), kv.Urgent)

// readyAnswer is an answer that waits for no other.
type readyAnswer struct {
	votebound.PeerEvidence
	isRequired, mayRevealReplicas bool
}

// evidenceScan is the result of one pass over the replicas. It answers all requests that had arrived when it began.
type evidenceScan struct {
	getPacked         func() votebound.PeerEvidence
	areMembersCurrent bool
}

func (m *Manager) getEvidence(votebound.Request) (votebound.PeerEvidence, error) {
	var scan evidenceScan
	// A node that has just started is still applying its logs.
	m.waitUntil(stepTimeout/2, func() bool {
		scan, _ = m.floors.scans.GetResult()
		return scan.areMembersCurrent
	})
	answer := scan.getPacked()
	// No candidate could reach a floor whose entries a crash of this node had erased.
	return answer, m.log.WaitSynced(m.log.GetLastSequence())
}

// scanEvidence never fails.
func (m *Manager) scanEvidence() (evidenceScan, error) {
	answer, areMembersCurrent := votebound.PeerEvidence{NodeID: m.NodeID, Replicas: map[keyspace.RangeID]votebound.ReplicaEvidence{}}, true
	m.visitReplicas(func(s *hostedReplica) {
		evidence := votebound.ReplicaEvidence{Floor: s.replica.GetFloorForPeers()}
		if state := s.replica.GetState(); state != nil {
			evidence.ConfigVersion, evidence.Members = state.Descriptor.ConfigVersion, state.Descriptor.Replicas
			evidence.PendingJointVersion, evidence.MaxDemotedID = s.replica.GetPendingJointVersion(), state.MaxDemotedID
			if !s.replica.HasUnappliedMembers() {
				evidence.LastVote = new(s.replica.GetLastVote())
			}
			evidence.IsComplete = (s.replica.IsConfirmed() || m.peers.IsConfirmed(nil)) && !s.replica.IsBelowFloor()
		}
		answer.Replicas[s.rangeID], areMembersCurrent = evidence, areMembersCurrent && !s.replica.HasUnappliedMembers()
	})
	answer.Tombstones = m.CopyTombstones()
	getPacked := sync.OnceValue(func() votebound.PeerEvidence { return votebound.PackEvidence(answer) })
	return evidenceScan{getPacked: getPacked, areMembersCurrent: areMembersCurrent}, nil
}

// adoptFloors implements peer.Options.AdoptFloors. An answer that is not required can still lower a floor, or reveal an erased replica.
func (m *Manager) adoptFloors(peerID keyspace.NodeID, isRequired bool) error {
	if !isRequired && !m.floors.isEvidenceMissing(peerID) && len(m.listUnreachedFloors()) == 0 {
		m.refetchAnswerOfEarlierBoot(peerID)
	} else if err := m.fetchEvidence(peerID, isRequired); err != nil {
		return err
	}
	m.floors.adoptedNodes.Store(peerID, true)
	return nil
}

func (m *Manager) requestEvidence(peerID keyspace.NodeID) (votebound.PeerEvidence, error) {
	precedingNodes := *m.floors.respondingNodes.Load()
	// The peer waits for its sync in progress and the next, and would do so again for a retry.
	deadline := m.getDeadline(stepTimeout + 2*m.getSyncLatency(peerID))
	answer, err := router.CallNode(m.Router, getEvidenceMethod, peerID, votebound.Request{AcceptsPacked: true}, deadline)
	if err == nil {
		answer, err = votebound.UnpackEvidence(answer)
	}
	answer.PrecedingNodes = precedingNodes
	return answer, err
}

// fetchEvidence updates the floors with a peer's answer, which replaces any earlier one. It returns once they are durable.
func (m *Manager) fetchEvidence(peerID keyspace.NodeID, isRequired bool) error {
	answer, err := m.requestEvidence(peerID)
	if err != nil {
		return err
	}
	keeper := &m.floors
	keeper.mutex.Lock()
	defer keeper.mutex.Unlock()
	if isRequired {
		m.waitForRemainingVoters(answer)
	}
	keeper.readyAnswers = append(keeper.readyAnswers, readyAnswer{PeerEvidence: answer, isRequired: isRequired})
	keeper.yieldMutex()
	m.applyReadyAnswers()
	return nil
}

// yieldMutex lets the tasks that wait for mutex go first, so that their answers join the caller's batch.
func (k *floorKeeper) yieldMutex() {
	k.mutex.Unlock()
	k.mutex.Lock()
}

// applyReadyAnswers applies all of readyAnswers in one pass over the ranges, with one save. It requires floors.mutex.
func (m *Manager) applyReadyAnswers() {
	keeper, answers := &m.floors, m.floors.readyAnswers
	if keeper.readyAnswers = nil; len(answers) == 0 {
		return
	}
	for index := range answers {
		m.recordAnswer(&answers[index])
	}
	for _, rangeID := range m.listRangesInEvidence() {
		w := m.getWorker(rangeID)
		w.runLocked(func() {
			for index := range answers {
				w.applyAnswer(rangeID, &answers[index])
			}
		})
	}
	m.saveFloors()
	keeper.signal.Notify()
	m.refetchStaleAnswers()
}

// recordAnswer stores an answer and updates its flags. It requires floors.mutex.
func (m *Manager) recordAnswer(answer *readyAnswer) {
	keeper := &m.floors
	// Other evidence may have come first.
	answer.isRequired = answer.isRequired && !m.peers.IsConfirmed(nil)
	// The floors of a required answer end if this boot followed a clean shutdown, which says nothing about an earlier rollback.
	isMissingSinceEarlierBoot := len(keeper.inheritedWitnesses) > 0 && !slices.Contains(keeper.inheritedWitnesses, answer.NodeID)
	// The witnesses of the batch's earlier answers are not saved yet.
	mayHaveErasedReplicas := m.MayHaveErasedReplicas() || len(m.listFloorWitnesses()) > 0
	answer.mayRevealReplicas = isMissingSinceEarlierBoot || !answer.isRequired && mayHaveErasedReplicas
	keeper.storeAnswer(answer.PeerEvidence)
	if !slices.Contains(keeper.answeredNodes, answer.NodeID) {
		keeper.answeredNodes = append(keeper.answeredNodes, answer.NodeID)
	}
	keeper.hasRequiredAnswer = keeper.hasRequiredAnswer || answer.isRequired
}

// applyAnswer updates the floor of one range. It requires floors.mutex and the worker's mutex.
func (w *worker) applyAnswer(rangeID keyspace.RangeID, answer *readyAnswer) {
	keeper, s := &w.manager.floors, w.hostedReplicas.findReplica(rangeID)
	if answer.mayRevealReplicas {
		w.adoptErasedReplicaFloor(rangeID, s, answer.PeerEvidence)
	}
	bound := keeper.answers.GetBound(rangeID, getLocalDescriptor(s))
	_, hasFloor := w.floors[rangeID]
	if isNeeded := answer.isRequired && (s == nil || !s.replica.IsConfirmed()); bound.IsSufficient && (isNeeded || hasFloor) {
		w.setFloor(rangeID, bound.Floor)
	} else if isNeeded {
		w.setFloor(rangeID, bound.Floor.Merge(keeper.inherited[rangeID]))
	}
	// A deposed leader can also answer after the confirmation, or in a later boot.
	if w.hasUnknownFloor(rangeID) && (s == nil || s.replica.IsBelowUnknownFloor()) {
		w.setFloor(rangeID, w.floors[rangeID].Merge(votebound.ComputeUnknownBound(w.manager.NodeID, rangeID, []votebound.PeerEvidence{answer.PeerEvidence})))
	}
}

// storeAnswer keeps an answer of the same node that was requested later. It requires mutex.
func (k *floorKeeper) storeAnswer(answer votebound.PeerEvidence) {
	if nodeIDs := *k.respondingNodes.Load(); !slices.Contains(nodeIDs, answer.NodeID) {
		k.respondingNodes.Store(new(append(nodeIDs, answer.NodeID)))
	}
	k.answers.StoreAnswer(answer)
	k.isElectionRuledOut = false
}

// waitForRemainingVoters delays an answer that would force an election, which a further answer or the record of a clean
// shutdown usually makes unnecessary. Meanwhile its sender confirms no replica. It requires floors.mutex, and releases it while it sleeps.
func (m *Manager) waitForRemainingVoters(answer votebound.PeerEvidence) {
	keeper, deadline := &m.floors, m.getDeadline(remainingVotersTimeout)
	keeper.storeAnswer(answer)
	keeper.yieldMutex()
	for isFirst := true; !m.peers.IsConfirmed(nil) && m.Scheduler.Now().Before(deadline) && m.wouldForceAnyElection(); isFirst = false {
		if isFirst {
			m.refetchStaleAnswers()
		}
		keeper.mutex.Unlock()
		m.Scheduler.Sleep(remainingVotersPollInterval)
		keeper.mutex.Lock()
	}
}

// wouldForceAnyElection requires floors.mutex.
func (m *Manager) wouldForceAnyElection() bool {
	keeper := &m.floors
	keeper.isElectionRuledOut = keeper.isElectionRuledOut || !slices.ContainsFunc(m.listRangesInEvidence(), m.wouldForceElection)
	return !keeper.isElectionRuledOut
}

// wouldForceElection reports whether the answers give an unconfirmed replica a floor in a term after all of theirs. It requires floors.mutex.
func (m *Manager) wouldForceElection(rangeID keyspace.RangeID) bool {
	var local keyspace.Descriptor
	w, isConfirmed := m.getWorker(rangeID), false
	w.runLocked(func() {
		s := w.hostedReplicas.findReplica(rangeID)
		local, isConfirmed = getLocalDescriptor(s), s != nil && s.replica.IsConfirmed()
	})
	return !isConfirmed && m.floors.answers.GetBound(rangeID, local).ForcesElection
}
