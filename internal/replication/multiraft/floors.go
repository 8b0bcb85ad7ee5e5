package multiraft

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/replicarecord"
	"github.com/curlew-grid/tierkv/internal/replication/votebound"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/checkpoint"
)

// A peer's record of this node's position lags behind the node's acknowledgements, so a disk that was rolled back by a
// few writes can match it. The peer's logs do not lag. They become the floors of this node's replicas (I11).

// floorsKey is the checkpoint record of the floors that are not reached yet. After a crash, the machine confirms the disk without the peers.
const floorsKey = "floors"

const (
	// remainingVotersTimeout covers the voters' syncs on slow disks, and the period for objections to the record of a clean shutdown.
	remainingVotersTimeout      = 2 * time.Second
	remainingVotersPollInterval = 50 * time.Millisecond
)

type rangeFloor struct {
	RangeID keyspace.RangeID         `cbor:"1,keyasint"`
	Floor   consensus.VoteLowerBound `cbor:"2,keyasint"`
}

// getEvidenceMethod returns the receiver's evidence for the floors of other nodes.
var getEvidenceMethod = kv.Method[kv.Empty, votebound.PeerEvidence]{Name: "node.get_evidence", IsReadOnly: true, IsUrgent: true}

// floorKeeper coordinates the changes of the workers' floors.
type floorKeeper struct {
	signal sched.Signal
	// isWaiting is set while a floor may be what keeps a range without a leader.
	isWaiting atomic.Bool
	// isAskingAgain is set during a repeated call for a candidate's evidence.
	isAskingAgain atomic.Bool
	// savedWitnesses is the durable value of floorWitnessesKey.
	savedWitnesses atomic.Pointer[[]keyspace.NodeID]
	// respondingNodes lists the senders of this boot's answers, which may still be waiting to take effect. It changes under mutex.
	respondingNodes atomic.Pointer[[]keyspace.NodeID]
	// adoptedNodes has the IDs of the peers for which adoptFloors has succeeded.
	adoptedNodes sync.Map

	// mutex guards the rest, and orders each change of a floor with the write of floorsKey.
	mutex   *sched.Mutex
	answers []votebound.PeerEvidence
	// inherited holds the floors that earlier boots left.
	inherited map[keyspace.RangeID]consensus.VoteLowerBound
	// answeredNodes have answered in this boot, and inheritedWitnesses is the value of floorWitnessesKey at its start.
	answeredNodes, inheritedWitnesses []keyspace.NodeID
	// hasRequiredAnswer is set if this boot was unconfirmed when it took an answer.
	hasRequiredAnswer bool
	// refetchingNodes have a call of refetchAnswer pending, and refetchCounts counts those calls.
	refetchingNodes []keyspace.NodeID
	refetchCounts   map[keyspace.NodeID]int
}

func (m *Manager) getEvidence(kv.Empty) (votebound.PeerEvidence, error) {
	answer := votebound.PeerEvidence{NodeID: m.NodeID, Replicas: map[keyspace.RangeID]votebound.ReplicaEvidence{}}
	// A node that has just started is still applying its logs.
	m.waitUntil(stepTimeout/2, func() bool {
		areMembersCurrent := true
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
		return areMembersCurrent
	})
	answer.Tombstones = m.CopyTombstones()
	// No candidate could reach a floor whose entries a crash of this node had erased.
	return answer, m.log.WaitSynced(m.log.GetLastSequence())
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
	answer, err := router.CallNode(m.Router, getEvidenceMethod, peerID, kv.Empty{}, deadline)
	answer.PrecedingNodes = precedingNodes
	return answer, err
}

// fetchEvidence updates the floors with a peer's answer, which replaces any earlier one.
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
	// Other evidence may have come first.
	isRequired = isRequired && !m.peers.IsConfirmed(nil)
	// The floors of a required answer end if this boot followed a clean shutdown, which says nothing about an earlier rollback.
	isMissingSinceEarlierBoot := len(keeper.inheritedWitnesses) > 0 && !slices.Contains(keeper.inheritedWitnesses, peerID)
	mayRevealReplicas := isMissingSinceEarlierBoot || !isRequired && m.MayHaveErasedReplicas()
	keeper.storeAnswer(answer)
	if !slices.Contains(keeper.answeredNodes, peerID) {
		keeper.answeredNodes = append(keeper.answeredNodes, peerID)
	}
	keeper.hasRequiredAnswer = keeper.hasRequiredAnswer || isRequired
	for _, rangeID := range m.listRangesInEvidence() {
		w := m.getWorker(rangeID)
		w.runLocked(func() {
			s := w.hostedReplicas.findReplica(rangeID)
			if mayRevealReplicas {
				w.adoptErasedReplicaFloor(rangeID, s, answer)
			}
			floor, isSufficient, _ := votebound.ComputeBound(m.NodeID, rangeID, getLocalDescriptor(s), keeper.answers)
			_, hasFloor := w.floors[rangeID]
			if isNeeded := isRequired && (s == nil || !s.replica.IsConfirmed()); isSufficient && (isNeeded || hasFloor) {
				w.setFloor(rangeID, floor)
			} else if isNeeded {
				w.setFloor(rangeID, floor.Merge(keeper.inherited[rangeID]))
			}
			// A deposed leader can also answer after the confirmation, or in a later boot.
			if w.hasUnknownFloor(rangeID) && (s == nil || s.replica.IsBelowUnknownFloor()) {
				w.setFloor(rangeID, w.floors[rangeID].Merge(votebound.ComputeUnknownBound(m.NodeID, rangeID, []votebound.PeerEvidence{answer})))
			}
		})
	}
	m.saveFloors()
	keeper.signal.Notify()
	m.refetchStaleAnswers()
	return nil
}

// getLocalDescriptor returns the empty descriptor if s is nil or has no data. It requires the worker's mutex.
func getLocalDescriptor(s *hostedReplica) keyspace.Descriptor {
	if s == nil || s.replica.GetState() == nil {
		return keyspace.Descriptor{}
	}
	return s.replica.GetState().Descriptor
}

// storeAnswer keeps an answer of the same node that was requested later. It requires mutex.
func (k *floorKeeper) storeAnswer(answer votebound.PeerEvidence) {
	if nodeIDs := *k.respondingNodes.Load(); !slices.Contains(nodeIDs, answer.NodeID) {
		k.respondingNodes.Store(new(append(nodeIDs, answer.NodeID)))
	}
	isLater := func(kept votebound.PeerEvidence) bool {
		return kept.NodeID == answer.NodeID && len(kept.PrecedingNodes) > len(answer.PrecedingNodes)
	}
	if slices.ContainsFunc(k.answers, isLater) {
		return
	}
	k.answers = append(slices.DeleteFunc(k.answers, func(kept votebound.PeerEvidence) bool { return kept.NodeID == answer.NodeID }), answer)
}

// waitForRemainingVoters delays an answer that would force an election, which a further answer or the record of a clean
// shutdown usually makes unnecessary. Meanwhile its sender confirms no replica. It requires floors.mutex, and releases it while it sleeps.
func (m *Manager) waitForRemainingVoters(answer votebound.PeerEvidence) {
	keeper, deadline := &m.floors, m.getDeadline(remainingVotersTimeout)
	keeper.storeAnswer(answer)
	m.refetchStaleAnswers()
	for !m.peers.IsConfirmed(nil) && m.Scheduler.Now().Before(deadline) && slices.ContainsFunc(m.listRangesInEvidence(), m.wouldForceElection) {
		keeper.mutex.Unlock()
		m.Scheduler.Sleep(remainingVotersPollInterval)
		keeper.mutex.Lock()
	}
}

// wouldForceElection reports whether the answers give an unconfirmed replica a floor in a term after all of theirs. It requires floors.mutex.
func (m *Manager) wouldForceElection(rangeID keyspace.RangeID) bool {
	var local keyspace.Descriptor
	w, isConfirmed := m.getWorker(rangeID), false
	w.runLocked(func() {
		s := w.hostedReplicas.findReplica(rangeID)
		local, isConfirmed = getLocalDescriptor(s), s != nil && s.replica.IsConfirmed()
	})
	floor, _, _ := votebound.ComputeBound(m.NodeID, rangeID, local, m.floors.answers)
	return !isConfirmed && !slices.ContainsFunc(m.floors.answers, func(answer votebound.PeerEvidence) bool { return answer.Replicas[rangeID].Floor.Term >= floor.Term })
}

// listRangesInEvidence adds to the local ranges those in which an answer has a member on this node or may have one.
// A rollback can have erased a whole replica, which a vote request would create again. It requires floors.mutex.
func (m *Manager) listRangesInEvidence() (rangeIDs []keyspace.RangeID) {
	m.visitReplicaFields(func(s *hostedReplica) { rangeIDs = append(rangeIDs, s.rangeID) })
	for _, answer := range m.floors.answers {
		for rangeID, evidence := range answer.Replicas {
			if evidence.Members == nil || evidence.HasMemberOnNode(m.NodeID) {
				rangeIDs = append(rangeIDs, rangeID)
			}
		}
	}
	slices.Sort(rangeIDs)
	return slices.Compact(rangeIDs)
}

// setFloor requires the worker's mutex.
func (w *worker) setFloor(rangeID keyspace.RangeID, floor consensus.VoteLowerBound) {
	if w.floors[rangeID] = floor; floor == (consensus.VoteLowerBound{}) {
		delete(w.floors, rangeID)
	}
	if s := w.hostedReplicas.findReplica(rangeID); s != nil {
		s.replica.SetFloor(floor)
	}
}

// hasUnknownFloor requires the worker's mutex.
func (w *worker) hasUnknownFloor(rangeID keyspace.RangeID) bool {
	return w.floors[rangeID].Last == consensus.UnknownPosition
}

func (m *Manager) listUnreachedFloors() (floors []rangeFloor) {
	for _, w := range m.workers {
		w.runLocked(func() {
			for rangeID, floor := range w.floors {
				floors = append(floors, rangeFloor{RangeID: rangeID, Floor: floor})
			}
		})
	}
	slices.SortFunc(floors, func(a, b rangeFloor) int { return cmp.Compare(a.RangeID, b.RangeID) })
	return floors
}

// saveFloors requires floors.mutex.
func (m *Manager) saveFloors() {
	value, witnesses := codec.Marshal(m.listUnreachedFloors()), m.listFloorWitnesses()
	// The entries and terms by which replicas have reached the omitted floors must be durable first.
	m.haltOnError("sync the WAL", m.log.WaitSynced(m.log.GetLastSequence()))
	m.commitCheckpoints(nil, checkpoint.Change{Key: floorsKey, Value: value}, checkpoint.Change{Key: floorWitnessesKey, Value: codec.Marshal(witnesses)})
	m.advanceWitnessedSequence()
	m.floors.savedWitnesses.Store(&witnesses)
}

// loadFloors precedes the creation of replicas.
func (m *Manager) loadFloors(records map[string][]byte) error {
	var floors []rangeFloor
	if value, isStored := records[floorsKey]; isStored {
		if err := codec.Unmarshal(value, &floors); err != nil {
			return fmt.Errorf("checkpoint record %q: %w", floorsKey, err)
		}
	}
	var witnesses []keyspace.NodeID
	if value, isStored := records[floorWitnessesKey]; isStored {
		if err := codec.Unmarshal(value, &witnesses); err != nil {
			return fmt.Errorf("checkpoint record %q: %w", floorWitnessesKey, err)
		}
	}
	m.floors.inheritedWitnesses, m.floors.refetchCounts = witnesses, map[keyspace.NodeID]int{}
	m.floors.respondingNodes.Store(new([]keyspace.NodeID))
	m.floors.savedWitnesses.Store(&witnesses)
	for _, stored := range floors {
		m.getWorker(stored.RangeID).floors[stored.RangeID], m.floors.inherited[stored.RangeID] = stored.Floor, stored.Floor
	}
	return nil
}

// dropFloors ends the floors for which shouldDrop holds, and returns the number of the others.
// shouldDrop runs under the worker's mutex; its hosted replica is nil if the node has no replica of the range.
func (m *Manager) dropFloors(shouldDrop func(keyspace.RangeID, *hostedReplica) bool) (keptCount int) {
	m.floors.mutex.Lock()
	defer m.floors.mutex.Unlock()
	floors := m.listUnreachedFloors()
	for _, kept := range floors {
		w := m.getWorker(kept.RangeID)
		w.runLocked(func() {
			if shouldDrop(kept.RangeID, w.hostedReplicas.findReplica(kept.RangeID)) {
				w.setFloor(kept.RangeID, consensus.VoteLowerBound{})
				delete(m.floors.inherited, kept.RangeID)
			} else {
				keptCount++
			}
		})
	}
	if keptCount < len(floors) || !slices.Equal(m.listFloorWitnesses(), *m.floors.savedWitnesses.Load()) {
		m.saveFloors()
	}
	if keptCount == 0 && m.peers.IsConfirmed(nil) && !m.MayHaveErasedReplicas() {
		m.floors.answers = nil
	}
	return keptCount
}

// DiscardFloors follows an operator's statement that the disk was not rolled back.
func (m *Manager) DiscardFloors() {
	m.floors.mutex.Lock()
	m.floors.inheritedWitnesses = nil
	m.floors.mutex.Unlock()
	m.dropFloors(func(keyspace.RangeID, *hostedReplica) bool { return true })
	m.floors.isWaiting.Store(false)
}

// runFloorKeeper forgets the floors that replicas have reached, and notices ranges that wait for an absent voter's log.
func (m *Manager) runFloorKeeper() {
	for {
		m.Scheduler.Sleep(m.Tuning.MaintenanceInterval)
		isWaiting, isDiskExact := false, m.peers.IsDiskComplete()
		keptCount := m.dropFloors(func(rangeID keyspace.RangeID, s *hostedReplica) bool {
			if _, isInherited := m.floors.inherited[rangeID]; isDiskExact && !isInherited {
				return true
			} else if s == nil {
				return m.getWorker(rangeID).minReplicaIDs[rangeID] == replicarecord.MergedTombstone
			}
			isBelowFloor := s.replica.IsBelowFloor()
			isWaiting = isWaiting || isBelowFloor && s.replica.MayBeNeededForElection() && s.replica.GetLeaderlessDuration() > orphanAge
			mayPassToChild := s.replica.MayHaveUnappliedCommands()
			// A dirty replica has not handed the floor's term to the WAL yet.
			return !isBelowFloor && !s.isDirty && !mayPassToChild
		})
		if m.floors.isWaiting.Store(isWaiting); keptCount == 0 && m.peers.IsConfirmed(nil) {
			m.floors.signal.Wait(time.Time{})
		}
	}
}
