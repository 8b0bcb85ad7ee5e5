package recovery

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/tiering/recoverypoint"
)

// A recovery point can be hours old. So the system leader also stores the system state in the bucket after each change
// that a recovery must not miss: of the users, of the members, or of a restore. This state record has two slots, since a
// truncated put destroys one. They lie beside the nodes' records, which a return to snapshots of all disks deletes.
const (
	stateSlotCount    = 2
	statePollInterval = time.Second
	// stateStoreTimeout bounds one attempt.
	stateStoreTimeout = 10 * time.Second
)

var (
	// storeState is routed by keyspace.SystemKey.
	storeState = kv.NewCommand[kv.Empty, kv.Empty](
		"recovery.store_state", kv.ForClusterAdmin, kv.AuditName,
		kv.NoFence("it stores the state that is current when it runs"), kv.MetadataMemory)
	// readStateRecord is a node method.
	readStateRecord = kv.NewQuery[keyspace.ClusterID, stateRecord](
		"recovery.read_state_record", kv.ForClusterAdmin, kv.MetadataMemory)
)

type stateRecord struct {
	// State is nil if none was stored.
	State *system.State `cbor:"1,keyasint,omitempty"`
	// NodeIDs lists the nodes that have records in the bucket, in order.
	NodeIDs []keyspace.NodeID `cbor:"2,keyasint,omitempty"`
}

type stateSlot struct {
	name    string
	version objstore.Version
	// state is nil if the object is absent or damaged.
	state *system.State
}

// StoreUsers returns nil once the bucket has the current users, so that no recovery undoes a revocation.
// After a failure, the system leader keeps trying.
func StoreUsers(r *router.Router, deadline time.Time) error {
	_, err := router.CallRange(r, storeState, keyspace.SystemKey, kv.Empty{}, deadline)
	return err
}

func getNodesPrefix(clusterID keyspace.ClusterID) string { return "nodes/" + clusterID.String() + "/" }

// encodeRecordedParts returns the parts of state whose changes are stored.
func encodeRecordedParts(state *system.State) []byte {
	return codec.Marshal(system.State{Users: state.Users, Revocations: state.Revocations, Nodes: state.Nodes, Restore: state.Restore})
}

// runStateRecorder keeps the record current while this node leads the system range.
func (s *service) runStateRecorder() {
	var term keyspace.Term
	var checked *system.State
	for ; ; s.Scheduler.Sleep(statePollInterval) {
		replica, _ := s.Host.GetReplica(keyspace.SystemRangeID)
		if !replica.IsLeader {
			continue
		}
		state := replica.State.System
		isCurrent := replica.Term == term &&
			(state.Version == checked.Version || bytes.Equal(encodeRecordedParts(state), encodeRecordedParts(checked)))
		if isCurrent || s.storeStateRecord() == nil {
			term, checked = replica.Term, state
		}
	}
}

func (s *service) serveStoreState(nodeapi.RangeTarget, kv.Empty) (kv.Empty, error) {
	err := s.storeStateRecord()
	if errors.Is(err, objstore.ErrConflict) {
		return kv.Empty{}, kv.NewError(kv.StatusRetry, "%v", err)
	} else if err != nil {
		return kv.Empty{}, kv.NewError(kv.StatusFailed, "%v", err)
	}
	return kv.Empty{}, nil
}

// storeStateRecord returns nil once both slots have the recorded parts of a state from after the call.
func (s *service) storeStateRecord() error {
	deadline := s.Scheduler.Now().Add(stateStoreTimeout)
	if !s.options.IsOwner() {
		return errors.New("the cluster has not confirmed that it owns the bucket's objects")
	} else if s.Objects.IsUnavailable() {
		return errors.New("the bucket is unavailable")
	} else if !s.statePermit.Acquire(1, deadline) {
		return errors.New("an earlier put of the system state has not ended")
	}
	defer s.statePermit.Release(1)
	slots, err := s.readStateSlots(s.ClusterID, deadline)
	if err != nil {
		return err
	}
	// The state is read after the slots, whose versions are the conditions of the puts. So no slot returns to an older state.
	state, err := admin.GetSystemState(s.Router, deadline)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(slots, func(slot stateSlot) bool {
		return slot.state != nil && slot.state.CountRebuilds() > state.CountRebuilds()
	}) {
		return errors.New("a recovery has replaced this system range")
	}
	for _, slot := range slots {
		if slot.state == nil || slot.state.Version > state.Version || !bytes.Equal(encodeRecordedParts(slot.state), encodeRecordedParts(state)) {
			if err := s.putStateSlot(slot, recoverypoint.EncodeRecord(state), deadline); err != nil {
				return err
			}
		}
	}
	return nil
}

// putStateSlot wraps objstore.ErrConflict if the slot has another content afterwards.
func (s *service) putStateSlot(slot stateSlot, data []byte, deadline time.Time) error {
	if err := s.Objects.CheckLabel(objstore.PriorityUpload, deadline); err != nil {
		return err
	}
	if err := s.Objects.PutIfVersion(objstore.PriorityUpload, slot.name, data, slot.version, deadline); err != nil {
		return err
	}
	stored, err := recoverypoint.ReadRecord(s.Objects, objstore.PriorityUpload, slot.name, 0, -1, deadline)
	if objstore.IsDamage(err) || err == nil && !bytes.Equal(stored, data) {
		err = fmt.Errorf("%w: object %q differs from the %d bytes that were put", objstore.ErrConflict, slot.name, len(data))
	}
	return err
}

// readStateSlots returns the slots with the oldest state first, so that the newest is replaced last.
func (s *service) readStateSlots(clusterID keyspace.ClusterID, deadline time.Time) ([]stateSlot, error) {
	slots := make([]stateSlot, stateSlotCount)
	for index := range slots {
		slot := &slots[index]
		slot.name = fmt.Sprint(getNodesPrefix(clusterID), "state-", index)
		attributes, err := s.Objects.GetAttributes(objstore.PriorityUpload, slot.name, deadline)
		var data []byte
		if slot.version = attributes.Version; err == nil {
			data, err = recoverypoint.ReadRecord(s.Objects, objstore.PriorityUpload, slot.name, 0, -1, deadline)
		}
		if err == nil {
			slot.state = new(system.State)
			err = recoverypoint.DecodeRecord(data, slot.state)
		} else if objstore.IsDamage(err) {
			err = nil
		}
		if err != nil {
			return nil, err
		}
	}
	if first, last := slots[0].state, slots[1].state; first != nil && (last == nil || last.Version < first.Version) {
		slices.Reverse(slots)
	}
	return slots, nil
}

func (s *service) serveReadStateRecord(clusterID keyspace.ClusterID) (record stateRecord, _ error) {
	slots, err := s.readStateSlots(clusterID, s.getDeadline())
	if err != nil {
		return record, err
	}
	prefix := getNodesPrefix(clusterID)
	// A truncated put damages only one slot.
	if !slices.ContainsFunc(slots, func(slot stateSlot) bool { return slot.state != nil || slot.version == objstore.VersionAbsent }) {
		return record, kv.NewError(kv.StatusFailed, "the objects %sstate-* are damaged; restore them, or delete them to recover "+
			"the users of the newest point", prefix)
	}
	err = s.Objects.VisitObjects(objstore.PriorityRead, prefix, s.getDeadline, func(object objstore.ObjectInfo) {
		var nodeID keyspace.NodeID
		if _, err := fmt.Sscanf(object.Name, prefix+"%d/", &nodeID); err == nil {
			record.NodeIDs = append(record.NodeIDs, nodeID)
		}
	})
	slices.Sort(record.NodeIDs)
	return stateRecord{State: slots[len(slots)-1].state, NodeIDs: slices.Compact(record.NodeIDs)}, err
}

func (c Client) readStateRecord(clusterID keyspace.ClusterID) (stateRecord, error) {
	record, err := router.CallNode(c.Router, readStateRecord, c.nodeID, clusterID, c.Deadline)
	if err != nil {
		return record, fmt.Errorf("read the stored system state of cluster %s: %w", clusterID, err)
	}
	return record, nil
}
