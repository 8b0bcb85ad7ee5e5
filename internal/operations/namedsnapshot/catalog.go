package namedsnapshot

import (
	"errors"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/snapshotmeta"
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
	// reconcileDelay follows a failure, and the start of the node, whose first requests to the bucket are more urgent.
	reconcileDelay = 5 * time.Second
)

var getLastEpochMethod = kv.Method[keyspace.ClusterID, keyspace.GCEpoch]{Name: "snapshot.get_last_epoch", IsReadOnly: true}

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

// getReconciledState is reconcileCatalog, unless this leader has done that already.
func (s *service) getReconciledState(timeout time.Duration) (*system.State, error) {
	state, period, err := s.getLeaderState()
	if reconciled := s.reconciledAt.Load(); err != nil || reconciled != nil && *reconciled == period {
		return state, err
	}
	return s.reconcileCatalog(timeout)
}

// reconcileCatalog finishes interrupted publications and deletions, and adopts the snapshots that a recovery has left
// out of the system state. timeout bounds each request to the bucket.
func (s *service) reconcileCatalog(timeout time.Duration) (*system.State, error) {
	if !s.catalogPermit.Acquire(1, s.Scheduler.Now().Add(timeout)) {
		return nil, errors.New("another change of the snapshots is waiting for the bucket")
	}
	defer s.catalogPermit.Release(1)
	state, period, err := s.getLeaderState()
	if err != nil {
		return nil, err
	}
	store := s.store
	store.RequestTimeout = timeout
	catalog, err := store.ReadCatalog(state.ListObjectClusters()...)
	if err != nil {
		return nil, err
	}
	commands, err := s.compareCatalog(store, state, catalog)
	for i := 0; err == nil && i < len(commands); i++ {
		state, err = s.commitCommand(state, commands[i])
	}
	if err == nil {
		s.reconciledAt.Store(&period)
	}
	return state, err
}

// compareCatalog stores the missing and damaged publication records, and returns the commands that make state agree with catalog.
func (s *service) compareCatalog(
	store snapshotstore.Store, state *system.State, catalog snapshotstore.Catalog,
) (commands []system.SnapshotCommand, _ error) {
	// An interrupted put can leave a part of a record.
	records, damageErrs, err := store.ReadDescriptors(catalog.Live)
	if err != nil {
		return nil, err
	}
	for _, descriptor := range state.Snapshots.Published {
		location := snapshotstore.GetLocation(descriptor)
		if index := slices.Index(catalog.Live, location); catalog.IsDeleted[location] {
			commands = append(commands, system.SnapshotCommand{Remove: descriptor.ID})
		} else if index < 0 || damageErrs[index] != nil {
			if err := s.renewOwnership(); err != nil {
				return nil, err
			}
			if err := store.PublishSnapshot(descriptor); err != nil {
				return nil, err
			}
		}
	}
	for index, location := range catalog.Live {
		switch _, isFound := state.Snapshots.FindByID(location.ID); {
		case isFound:
		case damageErrs[index] != nil:
			s.Logger.Warn("a snapshot keeps its objects, but its publication record is damaged", "error", damageErrs[index])
		default:
			commands = append(commands, system.SnapshotCommand{Adopt: &records[index]})
		}
	}
	return commands, nil
}

// serveList also answers during an outage of the bucket.
func (s *service) serveList(state *system.State, _ kv.Empty) (snapshotapi.Catalog, error) {
	if reconciled, err := s.getReconciledState(lookupTimeout); err == nil {
		state = reconciled
	}
	isCreating := state.Snapshots.AttemptID != 0 || s.isCreating.Load()
	return snapshotapi.Catalog{SystemVersion: uint64(state.Version), Snapshots: state.Snapshots.Published, IsCreating: isCreating}, nil
}

// serveGet needs the bucket's catalog, since a recovered state may list a deleted snapshot or lack a live one.
func (s *service) serveGet(_ *system.State, name string) (snapshotapi.Handle, error) {
	state, err := s.getReconciledState(requestTimeout)
	if err != nil {
		return snapshotapi.Handle{}, kv.NewError(kv.StatusRetry, "%v", err)
	}
	descriptor, isFound := state.Snapshots.FindByName(name)
	if !isFound {
		return snapshotapi.Handle{}, kv.NewError(kv.StatusInvalid, "no snapshot is named %.200q", name)
	}
	return snapshotapi.Handle{Descriptor: descriptor, SystemVersion: uint64(state.Version)}, nil
}

func (s *service) serveDelete(_ *system.State, reference snapshotapi.Reference) (kv.Empty, error) {
	return kv.Empty{}, s.deleteSnapshot(reference.ID)
}

// deleteSnapshot stores the deletion record first, so that no leader adopts the snapshot again.
func (s *service) deleteSnapshot(id snapshotmeta.ID) error {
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
	}
	if err = s.store.MarkDeleted(snapshotstore.GetLocation(descriptor)); err == nil {
		_, err = s.commitCommand(s.Host.GetSystemState(), system.SnapshotCommand{Remove: id})
	}
	if err != nil {
		s.reconciledAt.Store(nil)
		return kv.NewError(kv.StatusUnknown, "delete snapshot %q: %v", descriptor.Name, err)
	}
	s.Logger.Info("deleted a snapshot", "name", descriptor.Name, "id", id)
	return nil
}

// maintainCatalog works while the node leads the system range.
func (s *service) maintainCatalog() {
	s.Scheduler.Sleep(reconcileDelay)
	for reconcileTime := s.Scheduler.Now(); ; s.Scheduler.Sleep(maintenanceInterval) {
		if _, _, err := s.getLeaderState(); err != nil {
			continue
		}
		if now := s.Scheduler.Now(); now.Sub(reconcileTime).Abs() >= reconcileInterval {
			s.reconciledAt.Store(nil)
			reconcileTime = now
		}
		s.endAbandonedAttempt()
		state, err := s.getReconciledState(requestTimeout)
		if err == nil {
			err = s.expireSnapshots(state)
		}
		if err != nil {
			s.Logger.Debug("the maintenance of the snapshots failed", "error", err)
			s.Scheduler.Sleep(reconcileDelay)
		}
	}
}

// endAbandonedAttempt ends an attempt that this node does not coordinate.
func (s *service) endAbandonedAttempt() {
	if state := s.Host.GetSystemState(); state.Snapshots.AttemptID != 0 && s.attemptPermit.TryAcquire(1) {
		defer s.attemptPermit.Release(1)
		_, _ = s.commitCommand(state, system.SnapshotCommand{SetAttempt: new(snapshotmeta.ID)})
	}
}

func (s *service) expireSnapshots(state *system.State) error {
	for _, descriptor := range state.Snapshots.Published {
		if descriptor.ExpireTime < s.Scheduler.Now().UnixNano() && descriptor.ExpireTime < s.readClocks().Earliest {
			if err := s.deleteSnapshot(descriptor.ID); err != nil {
				return err
			}
		}
	}
	return nil
}
