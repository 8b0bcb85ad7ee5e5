package multiraft

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/votebound"
)

// passFloorToChild precedes the checkpoint of a split. A parent's floor is unknown if an absent voter may count an earlier boot.
// That boot may have applied the split too, and acknowledged writes of a child that no witness had (I11).
// The caller calls finish once the child has its data, from which later answers give it a floor of its own.
func (m *Manager) passFloorToChild(parent, child *hostedReplica, descriptor keyspace.Descriptor) (finish func()) {
	keeper := &m.floors
	keeper.mutex.Lock()
	var floor consensus.VoteLowerBound
	parent.worker.runLocked(func() { floor.Last = parent.worker.floors[parent.rangeID].Last })
	mayHaveMoved := m.mayChildHaveMoved(parent.rangeID, descriptor)
	if mayHaveMoved {
		floor = votebound.ComputeUnknownBound(m.NodeID, child.rangeID, keeper.answers.ListAnswers())
	}
	if floor.Last == consensus.UnknownPosition {
		m.addChildFloor(parent.rangeID, child, floor)
	}
	// Until the disk is confirmed, an answer can give the parent a floor. An answer that ends the child's floor needs its descriptor.
	if !m.peers.IsConfirmed(nil) || mayHaveMoved {
		return keeper.mutex.Unlock
	}
	keeper.mutex.Unlock()
	return func() {}
}

// mayChildHaveMoved reports whether an earlier boot may have served child with voters that have not answered.
// A witness that the child has left has only its tombstone, which names no member. It requires floors.mutex.
func (m *Manager) mayChildHaveMoved(parentID keyspace.RangeID, child keyspace.Descriptor) bool {
	answers := m.floors.answers.ListAnswers()
	if _, isSufficient, _ := votebound.ComputeBound(m.NodeID, child.ID, child, answers); isSufficient || !m.MayHaveErasedReplicas() {
		return false
	}
	// A restart discards the answers from which an inherited floor was computed.
	_, isInherited := m.floors.inherited[parentID]
	return slices.ContainsFunc(child.Replicas, func(member keyspace.Replica) bool {
		index := slices.IndexFunc(answers, func(answer votebound.PeerEvidence) bool { return answer.NodeID == member.NodeID })
		if index < 0 {
			return isInherited && member.NodeID != m.NodeID
		}
		return member.ID < answers[index].Tombstones[child.ID]
	})
}

// addChildFloor requires floors.mutex.
func (m *Manager) addChildFloor(parentID keyspace.RangeID, child *hostedReplica, floor consensus.VoteLowerBound) {
	w := child.worker
	w.runLocked(func() { w.setFloor(child.rangeID, floor.Merge(w.floors[child.rangeID])) })
	if _, isInherited := m.floors.inherited[parentID]; isInherited {
		m.floors.inherited[child.rangeID] = floor.Merge(m.floors.inherited[child.rangeID])
	}
	m.saveFloors()
	m.floors.signal.Notify()
}
