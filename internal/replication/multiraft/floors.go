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
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/replicarecord"
	"github.com/curlew-grid/tierkv/internal/replication/votebound"
	"github.com/curlew-grid/tierkv/internal/storage/checkpoint"
)

// A peer's record of this node's position lags behind the node's acknowledgements, so a disk that was rolled back by a
// few writes can match it. The peer's logs do not lag. They become the floors of this node's replicas (I11).

// floorsKey is the checkpoint record of the floors that are not reached yet. After a crash, the machine confirms the disk without the peers.
const floorsKey = "floors"

type rangeFloor struct {
	RangeID keyspace.RangeID         `cbor:"1,keyasint"`
	Floor   consensus.VoteLowerBound `cbor:"2,keyasint"`
}

// floorKeeper coordinates the changes of the workers' floors.
type floorKeeper struct {
	signal sched.Signal
	// scans supplies the answers to other nodes.
	scans *sched.SharedCall[evidenceScan]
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
	answers *votebound.AnswerSet
	// readyAnswers have not taken effect yet.
	readyAnswers []readyAnswer
	// isElectionRuledOut is set once wouldForceElection was false for every range, and until the next answer.
	isElectionRuledOut bool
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

// getLocalDescriptor returns the empty descriptor if s is nil or has no data. It requires the worker's mutex.
func getLocalDescriptor(s *hostedReplica) keyspace.Descriptor {
	if s == nil || s.replica.GetState() == nil {
		return keyspace.Descriptor{}
	}
	return s.replica.GetState().Descriptor
}

// listRangesInEvidence adds to the local ranges those in which an answer has a member on this node or may have one.
// A rollback can have erased a whole replica, which a vote request would create again. It requires floors.mutex.
func (m *Manager) listRangesInEvidence() (rangeIDs []keyspace.RangeID) {
	m.visitReplicaFields(func(s *hostedReplica) { rangeIDs = append(rangeIDs, s.rangeID) })
	rangeIDs = m.floors.answers.AppendMemberRanges(rangeIDs)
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
	m.floors.answers = votebound.NewAnswerSet(m.NodeID)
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
		m.floors.answers = votebound.NewAnswerSet(m.NodeID)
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
