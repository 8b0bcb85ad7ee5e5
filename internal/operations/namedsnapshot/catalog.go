package namedsnapshot

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/snapshotmeta"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/routing/snapshotapi"
	"github.com/curlew-grid/tierkv/internal/tiering/snapshotstore"
)

const (
	// lookupTimeout bounds the wait of a list or lookup for the bucket's catalog.
	lookupTimeout = 2 * time.Second
	// reconcileInterval is how soon a record is noticed that landed after its request had failed.
	reconcileInterval = time.Hour
	// recordRetryInterval replaces it while a record is unreadable.
	recordRetryInterval = time.Minute
	// reconcileDelay follows a failure, and the start of the node, whose first requests to the bucket are more urgent.
	reconcileDelay = 5 * time.Second
)

var getLastEpochMethod = kv.NewQuery[keyspace.ClusterID, keyspace.GCEpoch](
	"snapshot.get_last_epoch", kv.ForClusterAdmin, kv.MetadataMemory)

// GetLastEpoch returns the highest GC epoch of the objects that the live snapshots of a cluster name, or zero.
func GetLastEpoch(r *router.Router, clusterID keyspace.ClusterID, deadline time.Time) (keyspace.GCEpoch, error) {
	return router.CallNode(r, getLastEpochMethod, 0, clusterID, deadline)
}

func (s *service) serveGetLastEpoch(clusterID keyspace.ClusterID) (epoch keyspace.GCEpoch, _ error) {
	descriptors, err := s.store.ListSnapshots(clusterID)
	for _, descriptor := range descriptors {
		epoch = max(epoch, descriptor.GCEpoch)
	}
	return epoch, err
}

// catalogPeriod changes whenever another node, history or cluster may have changed the bucket's catalog.
type catalogPeriod struct {
	term            keyspace.Term
	restoreSequence uint64
	ancestorCount   int
}

// getLeaderState returns the state of the local leader of the system range.
func (s *service) getLeaderState() (*system.State, catalogPeriod, error) {
	replica, _ := s.Host.GetReplica(keyspace.SystemRangeID)
	if !replica.IsLeader {
		return nil, catalogPeriod{}, kv.NewError(kv.StatusRetry, "node %d no longer leads the system range", s.NodeID)
	}
	state := replica.State.System
	return state, catalogPeriod{replica.Term, state.Restore.Sequence, len(state.Recovery.Ancestors)}, nil
}

// reconciliation is the result of comparing the system state with the bucket's catalog.
type reconciliation struct {
	period catalogPeriod
	// unreadErr is set if the state lacks a live snapshot whose record is unreadable, and which may have any name.
	unreadErr error
}

// getReconciledState is reconcileCatalog, unless this leader has done that already.
func (s *service) getReconciledState(timeout time.Duration) (*system.State, error) {
	state, period, err := s.getLeaderState()
	if reconciled := s.reconciled.Load(); err != nil || reconciled != nil && reconciled.period == period {
		return state, err
	}
	state, _, err = s.reconcileCatalog(timeout, lookupTimeout)
	return state, err
}

// reconcileCatalog finishes interrupted publications and deletions, and adopts the snapshots that a recovery has left
// out of the system state. recordTimeout bounds the read of each of their records, and timeout every other request.
func (s *service) reconcileCatalog(timeout, recordTimeout time.Duration) (_ *system.State, result reconciliation, _ error) {
	if !s.catalogPermit.Acquire(1, s.Scheduler.Now().Add(timeout)) {
		return nil, result, errors.New("another change of the snapshots is waiting for the bucket")
	}
	defer s.catalogPermit.Release(1)
	state, period, err := s.getLeaderState()
	if err != nil {
		return nil, result, err
	}
	catalog, err := s.newStore(timeout).ReadCatalog(state.ListObjectClusters()...)
	if err != nil {
		return nil, result, err
	}
	commands, unreadErr := s.planAdoptions(state, catalog, recordTimeout)
	for _, descriptor := range state.Snapshots.Published {
		if location := snapshotstore.GetLocation(descriptor); catalog.IsDeleted[location] {
			commands = slices.Insert(commands, 0, system.SnapshotCommand{Remove: descriptor.ID})
		} else if !slices.Contains(catalog.Live, location) {
			if err := s.republishSnapshot(descriptor, timeout); err != nil {
				s.Logger.Warn("cannot store the publication record of a snapshot", "name", descriptor.Name, "error", err)
			}
		}
	}
	for i := 0; err == nil && i < len(commands); i++ {
		state, err = s.commitCommand(state, commands[i])
	}
	if result = (reconciliation{period, unreadErr}); err == nil {
		s.reconciled.Store(new(result))
	}
	return state, result, err
}

func (s *service) newStore(timeout time.Duration) snapshotstore.Store {
	store := s.store
	store.RequestTimeout = timeout
	return store
}

func (s *service) republishSnapshot(descriptor snapshotmeta.Descriptor, timeout time.Duration) error {
	if err := s.renewOwnership(); err != nil {
		return err
	}
	return s.newStore(timeout).PublishSnapshot(descriptor)
}

// planAdoptions reads only the records of the live snapshots that state lacks.
func (s *service) planAdoptions(
	state *system.State, catalog snapshotstore.Catalog, timeout time.Duration,
) (commands []system.SnapshotCommand, unreadErr error) {
	unknown := slices.DeleteFunc(slices.Clone(catalog.Live), func(location snapshotstore.Location) bool {
		_, isFound := state.Snapshots.FindByID(location.ID)
		return isFound
	})
	for _, record := range s.newStore(timeout).SampleRecords(unknown) {
		switch {
		case record.Err == nil:
			commands = append(commands, system.SnapshotCommand{Adopt: &record.Descriptor})
		case objstore.IsDamage(record.Err):
			s.Logger.Warn("a snapshot keeps its objects, but its publication record is damaged", "error", record.Err)
		case unreadErr == nil:
			unreadErr = fmt.Errorf("snapshot %s may have that name, but its record is unreadable: %w", record.Location.ID, record.Err)
		}
	}
	return commands, unreadErr
}

// repairRecords stores the missing and damaged publication records again. An interrupted put can leave a part of one.
func (s *service) repairRecords(state *system.State) (err error) {
	var locations []snapshotstore.Location
	for _, descriptor := range state.Snapshots.Published {
		locations = append(locations, snapshotstore.GetLocation(descriptor))
	}
	for index, record := range s.newStore(requestTimeout).ReadRecords(locations) {
		if objstore.IsDamage(record.Err) {
			record.Err = s.republishSnapshot(state.Snapshots.Published[index], requestTimeout)
		}
		err = cmp.Or(err, record.Err)
	}
	return err
}

// serveList also answers during an outage of the bucket.
func (s *service) serveList(target nodeapi.RangeTarget, _ kv.Empty) (snapshotapi.Catalog, error) {
	state := target.State.System
	if reconciled, err := s.getReconciledState(lookupTimeout); err == nil {
		state = reconciled
	}
	isCreating := state.Snapshots.AttemptID != 0 || s.isCreating.Load()
	return snapshotapi.Catalog{SystemVersion: uint64(state.Version), Snapshots: state.Snapshots.Published, IsCreating: isCreating}, nil
}

// serveGet needs the bucket's catalog, since a recovered state may list a deleted snapshot or lack a live one.
func (s *service) serveGet(_ nodeapi.RangeTarget, name string) (snapshotapi.Handle, error) {
	state, err := s.getReconciledState(requestTimeout)
	if err != nil {
		return snapshotapi.Handle{}, kv.NewError(kv.StatusRetry, "%v", err)
	}
	descriptor, isFound := state.Snapshots.FindByName(name)
	if reconciled := s.reconciled.Load(); !isFound && (reconciled == nil || reconciled.unreadErr != nil) {
		var result reconciliation
		if state, result, err = s.reconcileCatalog(requestTimeout, requestTimeout); err == nil {
			if descriptor, isFound = state.Snapshots.FindByName(name); !isFound {
				err = result.unreadErr
			}
		}
		if err != nil {
			return snapshotapi.Handle{}, kv.NewError(kv.StatusRetry, "%v", err)
		}
	}
	if !isFound {
		return snapshotapi.Handle{}, kv.NewError(kv.StatusInvalid, "no snapshot is named %.200q", name)
	}
	return snapshotapi.Handle{Descriptor: descriptor, SystemVersion: uint64(state.Version)}, nil
}

func (s *service) serveDelete(target nodeapi.RangeTarget, reference snapshotapi.Reference) (kv.Empty, error) {
	return kv.Empty{}, s.deleteSnapshot(target, reference.ID)
}

// deleteSnapshot stores the deletion record first, so that no leader adopts the snapshot again.
func (s *service) deleteSnapshot(caller nodeapi.RangeTarget, id snapshotmeta.ID) error {
	if err := s.renewOwnership(); err != nil {
		return kv.NewError(kv.StatusRetry, "%v", err)
	}
	s.catalogPermit.Acquire(1, time.Time{})
	defer s.catalogPermit.Release(1)
	state, _, err := s.getLeaderState()
	if err != nil {
		return err
	}
	descriptor, isFound := state.Snapshots.FindByID(id)
	if !isFound {
		return nil
	} else if state.IsSnapshotPinned(descriptor) {
		return fmt.Errorf("snapshot %q stays, since all nodes have moved or rebooted; unless this is a copy whose original "+
			"still needs its data, run `tierkv gc unpin` and repeat this command", descriptor.Name)
	} else if err := caller.Reauthorize(); err != nil {
		return err
	}
	if err = s.store.MarkDeleted(snapshotstore.GetLocation(descriptor)); err == nil {
		_, err = s.commitCommand(s.Host.GetSystemState(), system.SnapshotCommand{Remove: id})
	}
	if err != nil {
		s.reconciled.Store(nil)
		return kv.NewError(kv.StatusUnknown, "delete snapshot %q: %v", descriptor.Name, err)
	}
	s.Logger.Info("deleted a snapshot", "name", descriptor.Name, "id", id)
	return nil
}

// maintainCatalog works while the node leads the system range.
func (s *service) maintainCatalog() {
	s.Scheduler.Sleep(reconcileDelay)
	var checked *reconciliation
	for reconcileTime := s.Scheduler.Now(); ; s.Scheduler.Sleep(maintenanceInterval) {
		if _, _, err := s.getLeaderState(); err != nil {
			continue
		}
		interval := reconcileInterval
		if s.hasUnreadRecord.Load() {
			interval = recordRetryInterval
		}
		if now := s.Scheduler.Now(); now.Sub(reconcileTime).Abs() >= interval && !s.isCheckingRecords.Load() {
			s.reconciled.Store(nil)
			reconcileTime = now
		}
		s.endAbandonedAttempt()
		state, err := s.getReconciledState(requestTimeout)
		if err == nil {
			if current := s.reconciled.Load(); current != nil && current != checked && !s.isCheckingRecords.Swap(true) {
				checked = current
				s.Scheduler.Go(func() { s.checkRecords(state, current.unreadErr) })
			}
			err = s.expireSnapshots(state)
		}
		if err != nil {
			s.Logger.Debug("the maintenance of the snapshots failed", "error", err)
			s.Scheduler.Sleep(reconcileDelay)
		}
	}
}

// checkRecords has a task of its own, since nothing waits for the record of a snapshot that the state has.
func (s *service) checkRecords(state *system.State, unreadErr error) {
	defer s.isCheckingRecords.Store(false)
	err := cmp.Or(s.repairRecords(state), unreadErr)
	if s.hasUnreadRecord.Store(err != nil); err != nil {
		s.Logger.Warn("cannot read or repair the publication record of a snapshot", "error", err)
	}
}

// endAbandonedAttempt ends an attempt that this node does not coordinate.
func (s *service) endAbandonedAttempt() {
	if state := s.Host.GetSystemState(); state.Snapshots.AttemptID != 0 && s.attemptPermit.TryAcquire(1) {
		defer s.attemptPermit.Release(1)
		_, _ = s.commitCommand(state, system.SnapshotCommand{SetAttempt: new(snapshotmeta.ID)})
	}
}

// expireSnapshots continues after a failure, which may concern one record.
func (s *service) expireSnapshots(state *system.State) (err error) {
	for _, descriptor := range state.Snapshots.Published {
		if state.HasSnapshotExpired(descriptor, s.Scheduler.Now().UnixNano()) && !state.IsSnapshotPinned(descriptor) &&
			state.HasSnapshotExpired(descriptor, s.readClocks().Earliest) {
			err = cmp.Or(s.deleteSnapshot(nodeapi.RangeTarget{}, descriptor.ID), err)
		}
	}
	return err
}
