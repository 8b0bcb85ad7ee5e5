package multiraft

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/storage/diskbudget"
)

// runWithData calls action under the worker's mutex if the node has a replica of the range with data, and reports whether it did.
func (m *Manager) runWithData(rangeID keyspace.RangeID, action func(s *hostedReplica)) (hasRun bool) {
	w := m.getWorker(rangeID)
	w.runLocked(func() {
		s := w.hostedReplicas.findReplica(rangeID)
		if hasRun = s != nil && s.replica.GetState() != nil; hasRun {
			action(s)
		}
	})
	return hasRun
}

// GetReplica implements nodeapi.Host.
func (m *Manager) GetReplica(rangeID keyspace.RangeID) (status nodeapi.ReplicaStatus, isFound bool) {
	isFound = m.runWithData(rangeID, func(s *hostedReplica) { status = s.measureStatus() })
	status.HasDiskPressure = leadsWithMemberOn(&status, m.listPressuredNodes())
	return status, isFound
}

// Propose implements nodeapi.Host.
func (m *Manager) Propose(rangeID keyspace.RangeID, command *rangestate.Command) *sched.Future[rangestate.Result] {
	return m.ProposeIf(rangeID, command, nil)
}

// ProposeIf implements nodeapi.Host.
func (m *Manager) ProposeIf(rangeID keyspace.RangeID, command *rangestate.Command, check func() error) *sched.Future[rangestate.Result] {
	if s := m.findReplica(rangeID); s != nil {
		return s.proposeWithHooks(command, check, nil)
	}
	future := sched.NewFuture[rangestate.Result](m.Scheduler)
	future.Resolve(rangestate.Result{}, newNotLeaderError(rangeID))
	return future
}

// CommitWithView implements nodeapi.Host.
func (m *Manager) CommitWithView(rangeID keyspace.RangeID, command *rangestate.Command, deadline time.Time) (nodeapi.View, error) {
	s := m.findReplica(rangeID)
	if s == nil {
		return nodeapi.View{}, newNotLeaderError(rangeID)
	}
	var view nodeapi.View
	// The entry and the deadline race for isDecided, so that exactly one side owns the view.
	var isDecided atomic.Bool
	_, err := s.proposeWithHooks(command, nil, func(r *replica.Replica) {
		if view = r.AcquireView(); isDecided.Swap(true) {
			view.Release()
		}
	}).Wait(deadline)
	if !isDecided.Swap(true) {
		return nodeapi.View{}, err
	}
	return view, nil
}

func (s *hostedReplica) propose(command *rangestate.Command) *sched.Future[rangestate.Result] {
	return s.proposeWithHooks(command, nil, nil)
}

// proposeWithHooks calls check right before the command is logged, and onApplied after it has taken effect and before the
// next entry does. Either may be nil.
func (s *hostedReplica) proposeWithHooks(
	command *rangestate.Command, check func() error, onApplied func(*replica.Replica),
) *sched.Future[rangestate.Result] {
	future := sched.NewFuture[rangestate.Result](s.worker.manager.Scheduler)
	isPresent := s.runWithReplica(func(r *replica.Replica) {
		if check != nil {
			if err := check(); err != nil {
				future.Resolve(rangestate.Result{}, err)
				return
			}
		}
		if (command.ExpireData != nil || command.CommitImport != nil) && s.expiryHoldCount > 0 {
			future.Resolve(rangestate.Result{}, kv.NewError(kv.StatusRetry, "range %d is being exported for a backup or a recovery point", s.rangeID))
			return
		}
		isBoundaryChange := command.Split != nil || command.PrepareMerge != nil
		if isBoundaryChange {
			if err := s.worker.manager.checkChangesAllowed(); err != nil {
				future.Resolve(rangestate.Result{}, err)
				return
			}
			s.proposedChangeCount++
		}
		r.ProposeCommand(command, func(result rangestate.Result, err error) {
			if isBoundaryChange {
				s.proposedChangeCount--
			}
			if command.CommitUpload != nil || command.CommitCompaction != nil {
				s.updateBoundaryHold(err)
			}
			if onApplied != nil && err == nil {
				onApplied(r)
			}
			future.Resolve(result, err)
		})
	})
	if !isPresent {
		future.Resolve(rangestate.Result{}, newNotLeaderError(s.rangeID))
	}
	return future
}

// updateBoundaryHold follows the outcome of a manifest edit. After a boundary change has invalidated one, the next gets time to commit (I4).
func (s *hostedReplica) updateBoundaryHold(err error) {
	if errors.Is(err, rangestate.ErrStaleEpoch) || errors.Is(err, rangestate.ErrFrozen) {
		s.boundaryHoldUntil = s.worker.now.Add(2 * s.worker.manager.Tuning.MaintenanceInterval)
	} else if err == nil {
		s.boundaryHoldUntil = s.worker.now
	}
}

// HoldBoundaries implements nodeapi.Host.
func (m *Manager) HoldBoundaries(rangeID keyspace.RangeID) (release func()) {
	release = func() {}
	m.runWithData(rangeID, func(s *hostedReplica) {
		s.boundaryHoldCount++
		release = func() { s.runWithReplica(func(*replica.Replica) { s.boundaryHoldCount-- }) }
	})
	return release
}

// isBoundaryHeld requires the worker's mutex.
func (s *hostedReplica) isBoundaryHeld() bool {
	m := s.worker.manager
	return s.worker.now.Before(s.boundaryHoldUntil) || s.boundaryHoldCount > 0 && m.IsBucketHealthy != nil && m.IsBucketHealthy()
}

// AcquireSealed implements nodeapi.Host.
func (m *Manager) AcquireSealed(rangeIDs []keyspace.RangeID) ([]nodeapi.View, error) {
	views := make([]nodeapi.View, len(rangeIDs))
	for {
		var unflushed []*hostedReplica
		for i, rangeID := range rangeIDs {
			if views[i].State != nil {
				continue
			}
			m.runWithData(rangeID, func(s *hostedReplica) {
				if s.replica.HasSealedMemtable() {
					unflushed = append(unflushed, s)
				} else {
					views[i] = s.replica.AcquireTables()
				}
			})
		}
		err := m.flushReplicas(m.Admission.NewPacer(admission.Flush), unflushed...)
		if err != nil {
			m.requestOverflowFlush(unflushed...)
		}
		if err != nil || len(unflushed) == 0 {
			return slices.DeleteFunc(views, func(view nodeapi.View) bool { return view.State == nil }), err
		}
	}
}

// SetDigestHandler implements nodeapi.Host. It must be called before Start.
func (m *Manager) SetDigestHandler(handle func(id rangestate.DigestID, view nodeapi.View)) {
	m.handleDigest = handle
}

// SampleKeys implements nodeapi.Host.
func (m *Manager) SampleKeys(rangeID keyspace.RangeID) (keys []keyspace.Key) {
	m.runWithData(rangeID, func(s *hostedReplica) { keys = s.replica.TakeSampleKeys() })
	return keys
}

// AcquireView implements nodeapi.Host.
func (m *Manager) AcquireView(rangeID keyspace.RangeID) (view nodeapi.View, isFound bool) {
	isFound = m.runWithData(rangeID, func(s *hostedReplica) { view = s.replica.AcquireView() })
	return view, isFound
}

func (m *Manager) isAbstentionBlocking() (isBlocking bool) {
	if isFiltering := m.peers.MayBeOldCopy(); isFiltering || m.peers.MayHaveStaleRecord() {
		m.visitReplicas(func(s *hostedReplica) {
			isBlocking = isBlocking || s.replica.IsAbstentionBlocking(m.peers.MayBothHaveStaleRecords) ||
				isFiltering && s.oldCopyFilter.isBlocking && s.replica.GetLeaderNode() == 0
		})
	}
	return isBlocking
}

// GetNodeLoad implements nodeapi.Host.
func (m *Manager) GetNodeLoad() nodeapi.NodeLoad {
	usage, health := m.disk.MeasureUsage(), m.getHealth()
	load := nodeapi.NodeLoad{
		DiskLimit: usage.Limit, DiskBytes: m.getAllocatedBytes(), BacklogBytes: usage.BacklogBytes, BacklogLimit: usage.GetBacklogLimit(),
		IsAtDiskLimit: m.disk.GetState() >= diskbudget.AtLimit, IsDiskStalled: health.IsDiskStalled, IsLeaving: health.IsLeaving,
		IsUnconfirmed: !m.peers.IsConfirmed(nil) || m.floors.isWaiting.Load() || m.isAbstentionBlocking(),
		IsCatchingUp:  m.isCatchingUp(), IsRolledBack: m.peers.GetRollbackError() != nil,
		Degradation: health.Report.Verdict, UnreachablePeers: m.peers.ListUnreachablePeers(), OverloadedPeers: m.peers.ListOverloadedPeers(),
		IsFreeingSpace:       health.IsFreeingSpace,
		HasErasedCheckpoints: m.Checkpoints.IsErased(),
	}
	m.lastCopies.AddToLoad(&load)
	load.ReplicaCount, load.LeaderCount = m.countReplicas()
	return load
}
