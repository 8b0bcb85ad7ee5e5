package multiraft

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/checkpoint"
	"github.com/curlew-grid/tierkv/internal/codec"
	"github.com/curlew-grid/tierkv/internal/consensus"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/router"
	"github.com/curlew-grid/tierkv/internal/sched"
)

// A peer's record of this node's position lags behind the node's acknowledgements, so a disk that was rolled back by a
// few writes can match it. The peer's logs do not lag. They become the floors of this node's replicas (I11).

// floorsKey is the checkpoint record of the floors that are not reached yet. After a crash, the machine confirms the disk without the peers.
const floorsKey = "floors"

type rangeFloor struct {
	RangeID keyspace.RangeID `cbor:"1,keyasint"`
	Floor   consensus.Floor  `cbor:"2,keyasint"`
	// IsUnlisted is set if the sender's descriptor has no replica on the node that asked.
	IsUnlisted bool `cbor:"3,keyasint,omitempty"`
}

// listFloorsMethod returns the receiver's evidence for the replicas of the given node.
var listFloorsMethod = kv.Method[keyspace.NodeID, []rangeFloor]{Name: "node.list_floors", IsReadOnly: true, IsUrgent: true}

// floorKeeper coordinates the changes of the workers' floors.
type floorKeeper struct {
	// mutex orders each change with the write of floorsKey.
	mutex  *sched.Mutex
	signal sched.Signal
	// isWaiting is set while a floor may be what keeps a range without a leader.
	isWaiting atomic.Bool
}

func (m *Manager) listFloors(nodeID keyspace.NodeID) (floors []rangeFloor, _ error) {
	m.visitSlots(func(s *slot) {
		floor, mayBeMember := s.replica.GetFloorForNode(nodeID)
		floors = append(floors, rangeFloor{RangeID: s.rangeID, Floor: floor, IsUnlisted: !mayBeMember})
	})
	// No candidate could reach a floor whose entries a crash of this node had erased.
	return floors, m.log.WaitSynced(m.log.GetLastSequence())
}

// adoptFloors must succeed before a peer counts as a witness of this disk.
func (m *Manager) adoptFloors(peerID keyspace.NodeID) error {
	floors, err := router.CallNode(m.Router, listFloorsMethod, peerID, m.NodeID, m.getDeadline(stepTimeout))
	if err != nil {
		return err
	}
	m.floors.mutex.Lock()
	defer m.floors.mutex.Unlock()
	if m.peers.IsConfirmed(nil) {
		// Other evidence came first.
		return nil
	}
	for _, received := range floors {
		w := m.getWorker(received.RangeID)
		w.runLocked(func() {
			// A rollback can also have erased a whole replica, which a vote request would create again.
			if s := w.slots.findSlot(received.RangeID); s == nil && !received.IsUnlisted || s != nil && !s.replica.IsConfirmed() {
				w.setFloor(received.RangeID, w.floors[received.RangeID].Merge(received.Floor))
			}
		})
	}
	m.saveFloors()
	m.floors.signal.Notify()
	return nil
}

// setFloor requires the worker's mutex.
func (w *worker) setFloor(rangeID keyspace.RangeID, floor consensus.Floor) {
	if w.floors[rangeID] = floor; floor == (consensus.Floor{}) {
		delete(w.floors, rangeID)
	}
	if s := w.slots.findSlot(rangeID); s != nil {
		s.replica.SetFloor(floor)
	}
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
	value := codec.Marshal(m.listUnreachedFloors())
	// The entries and terms by which replicas have reached the omitted floors must be durable first.
	m.haltOnError("sync the WAL", m.log.WaitSynced(m.log.GetLastSequence()))
	m.commitCheckpoints(nil, checkpoint.Change{Key: floorsKey, Value: value})
	m.advanceWitnessedSequence()
}

// loadFloors precedes the creation of replicas.
func (m *Manager) loadFloors(records map[string][]byte) error {
	var floors []rangeFloor
	if value, isStored := records[floorsKey]; isStored {
		if err := codec.Unmarshal(value, &floors); err != nil {
			return err
		}
	}
	for _, stored := range floors {
		m.getWorker(stored.RangeID).floors[stored.RangeID] = stored.Floor
	}
	return nil
}

// dropFloors ends the floors for which shouldDrop holds, and returns the number of the others.
// shouldDrop runs under the worker's mutex; its slot is nil if the node has no replica of the range.
func (m *Manager) dropFloors(shouldDrop func(keyspace.RangeID, *slot) bool) (keptCount int) {
	m.floors.mutex.Lock()
	defer m.floors.mutex.Unlock()
	floors := m.listUnreachedFloors()
	for _, kept := range floors {
		w := m.getWorker(kept.RangeID)
		w.runLocked(func() {
			if shouldDrop(kept.RangeID, w.slots.findSlot(kept.RangeID)) {
				w.setFloor(kept.RangeID, consensus.Floor{})
			} else {
				keptCount++
			}
		})
	}
	if keptCount < len(floors) {
		m.saveFloors()
	}
	return keptCount
}

// DiscardFloors follows an operator's statement that the disk was not rolled back.
func (m *Manager) DiscardFloors() {
	m.dropFloors(func(keyspace.RangeID, *slot) bool { return true })
	m.floors.isWaiting.Store(false)
}

// runFloorKeeper forgets the floors that replicas have reached, and notices ranges that wait for an absent voter's log.
func (m *Manager) runFloorKeeper() {
	for {
		m.Scheduler.Sleep(m.Tuning.MaintenanceInterval)
		isWaiting := false
		keptCount := m.dropFloors(func(rangeID keyspace.RangeID, s *slot) bool {
			if s == nil {
				return m.getWorker(rangeID).tombstones[rangeID] == mergedTombstone
			}
			isBelowFloor := s.replica.IsBelowFloor()
			isWaiting = isWaiting || isBelowFloor && s.replica.GetState() != nil && s.replica.GetLeaderlessDuration() > orphanAge
			// A dirty replica has not handed the floor's term to the WAL yet.
			return !isBelowFloor && !s.isDirty
		})
		if m.floors.isWaiting.Store(isWaiting); keptCount == 0 {
			m.floors.signal.Wait(time.Time{})
		}
	}
}
