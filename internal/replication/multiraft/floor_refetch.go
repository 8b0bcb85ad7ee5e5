package multiraft

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/votebound"
)

// An answer that votebound.ListStaleWitnesses names is requested again, for as long as a floor depends on it or may do so.
// Only a witness's first answer makes others stale, so a range costs at most one further call to each of its voters.

// maxRefetchBackoffShift limits the delay before a repeated call to 32 times remainingVotersPollInterval.
const maxRefetchBackoffShift = 5

// refetchStaleAnswers requires floors.mutex.
func (m *Manager) refetchStaleAnswers() {
	keeper := &m.floors
	var nodeIDs []keyspace.NodeID
	for _, rangeID := range m.listRangesInEvidence() {
		w := m.getWorker(rangeID)
		w.runLocked(func() {
			s := w.hostedReplicas.findReplica(rangeID)
			if mayGetFloor := !m.peers.IsConfirmed(nil) && (s == nil || !s.replica.IsConfirmed()); mayGetFloor || w.hasUnknownFloor(rangeID) {
				nodeIDs = append(nodeIDs, keeper.answers.GetBound(rangeID, getLocalDescriptor(s)).StaleWitnesses...)
			}
		})
	}
	// A peer's answer counts only after it has recorded this boot.
	hasNoBootRecord := func(nodeID keyspace.NodeID) bool {
		return !m.peers.IsConfirmedBy(nodeID) && !slices.Contains(*keeper.respondingNodes.Load(), nodeID)
	}
	for _, nodeID := range append(nodeIDs, slices.DeleteFunc(m.listStaleWitnessesOfChildren(), hasNoBootRecord)...) {
		m.startRefetch(nodeID)
	}
}

// listStaleWitnessesOfChildren returns the voters whose answers would be missing or stale for the child of a split that this node misses.
// Until ForgetReboot such a child counts as erased, and it needs this node's vote only when some voters can no longer answer.
// It requires floors.mutex.
func (m *Manager) listStaleWitnessesOfChildren() (nodeIDs []keyspace.NodeID) {
	if !m.MayHaveErasedReplicas() {
		return nil
	}
	respondingNodes := *m.floors.respondingNodes.Load()
	m.visitReplicas(func(s *hostedReplica) {
		members := getLocalDescriptor(s).Replicas
		if !votebound.MayShareRollback(m.NodeID, members, keyspace.RoleOutgoing) && !votebound.MayShareRollback(m.NodeID, members, keyspace.RoleIncoming) {
			return
		}
		var witnesses, staleWitnesses []keyspace.NodeID
		for _, member := range members {
			switch {
			case member.NodeID == m.NodeID || member.Role == keyspace.RoleLearner:
			case slices.Contains(respondingNodes, member.NodeID):
				witnesses = append(witnesses, member.NodeID)
			default:
				staleWitnesses = append(staleWitnesses, member.NodeID)
			}
		}
		// A further first answer would make the repeated ones stale again.
		if len(staleWitnesses) == 0 {
			staleWitnesses = votebound.ListStaleWitnesses(m.NodeID, members, m.floors.answers.ListAnswers(), witnesses, nil)
		}
		nodeIDs = append(nodeIDs, staleWitnesses...)
	})
	return nodeIDs
}

// refetchAnswerOfEarlierBoot replaces, if a child would need it, an answer that a restart has discarded. The peer has recorded this boot.
func (m *Manager) refetchAnswerOfEarlierBoot(peerID keyspace.NodeID) {
	if !m.MayHaveErasedReplicas() {
		return
	}
	m.floors.mutex.Lock()
	defer m.floors.mutex.Unlock()
	if slices.Contains(m.listStaleWitnessesOfChildren(), peerID) {
		m.startRefetch(peerID)
	}
}

// startRefetch requires floors.mutex.
func (m *Manager) startRefetch(nodeID keyspace.NodeID) {
	keeper := &m.floors
	if slices.Contains(keeper.refetchingNodes, nodeID) {
		return
	}
	keeper.refetchingNodes = append(keeper.refetchingNodes, nodeID)
	backoffShift := min(keeper.refetchCounts[nodeID], maxRefetchBackoffShift)
	keeper.refetchCounts[nodeID]++
	m.Scheduler.Go(func() {
		// The delay paces retries, and lets one call serve the ranges of all witnesses that start meanwhile.
		m.Scheduler.Sleep(remainingVotersPollInterval << backoffShift)
		m.refetchAnswer(nodeID)
	})
}

func (m *Manager) refetchAnswer(nodeID keyspace.NodeID) {
	answer, err := m.requestEvidence(nodeID)
	keeper := &m.floors
	keeper.mutex.Lock()
	defer keeper.mutex.Unlock()
	keeper.refetchingNodes = slices.DeleteFunc(keeper.refetchingNodes, func(id keyspace.NodeID) bool { return id == nodeID })
	if err == nil {
		keeper.storeAnswer(answer)
		m.replaceUnknownFloors()
	}
	m.refetchStaleAnswers()
}

// replaceUnknownFloors sets the floors for which the answers have become sufficient. It requires floors.mutex.
func (m *Manager) replaceUnknownFloors() {
	isChanged := false
	for _, kept := range m.listUnreachedFloors() {
		if kept.Floor.Last != consensus.UnknownPosition {
			continue
		}
		w := m.getWorker(kept.RangeID)
		w.runLocked(func() {
			local := getLocalDescriptor(w.hostedReplicas.findReplica(kept.RangeID))
			if bound := m.floors.answers.GetBound(kept.RangeID, local); bound.IsSufficient {
				w.setFloor(kept.RangeID, bound.Floor)
				isChanged = true
			}
		})
	}
	if isChanged {
		m.saveFloors()
	}
}
