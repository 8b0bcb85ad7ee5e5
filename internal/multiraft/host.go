package multiraft

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/admission"
	"github.com/curlew-grid/tierkv/internal/diskbudget"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/nodeapi"
	"github.com/curlew-grid/tierkv/internal/rangestate"
	"github.com/curlew-grid/tierkv/internal/replica"
	"github.com/curlew-grid/tierkv/internal/sched"
)

// runWithData calls action under the worker's mutex if the node has a replica of the range with data, and reports whether it did.
func (m *Manager) runWithData(rangeID keyspace.RangeID, action func(s *slot)) (hasRun bool) {
	w := m.getWorker(rangeID)
	w.runLocked(func() {
		s := w.slots.findSlot(rangeID)
		if hasRun = s != nil && s.replica.GetState() != nil; hasRun {
			action(s)
		}
	})
	return hasRun
}

// GetReplica implements nodeapi.Host.
func (m *Manager) GetReplica(rangeID keyspace.RangeID) (status nodeapi.ReplicaStatus, isFound bool) {
	isFound = m.runWithData(rangeID, func(s *slot) { status = s.measureStatus() })
	status.HasDiskPressure = hasDiskPressure(&status, m.listPressuredNodes())
	return status, isFound
}

// Propose implements nodeapi.Host.
func (m *Manager) Propose(rangeID keyspace.RangeID, command *rangestate.Command) *sched.Future[rangestate.Result] {
	if s := m.findSlot(rangeID); s != nil {
		return s.propose(command)
	}
	future := sched.NewFuture[rangestate.Result](m.Scheduler)
	future.Resolve(rangestate.Result{}, newNotLeaderError(rangeID))
	return future
}

// CommitWithView implements nodeapi.Host.
func (m *Manager) CommitWithView(rangeID keyspace.RangeID, command *rangestate.Command, deadline time.Time) (nodeapi.View, error) {
	s := m.findSlot(rangeID)
	if s == nil {
		return nodeapi.View{}, newNotLeaderError(rangeID)
	}
	var view nodeapi.View
	// The entry and the deadline race for isDecided, so that exactly one side owns the view.
	var isDecided atomic.Bool
	_, err := s.proposeWithHook(command, func(r *replica.Replica) {
		if view = r.AcquireView(); isDecided.Swap(true) {
			view.Release()
		}
	}).Wait(deadline)
	if !isDecided.Swap(true) {
		return nodeapi.View{}, err
	}
	return view, nil
}

func (s *slot) propose(command *rangestate.Command) *sched.Future[rangestate.Result] {
	return s.proposeWithHook(command, nil)
}

// proposeWithHook calls onApplied, unless it is nil, after the command has taken effect and before the next entry does.
func (s *slot) proposeWithHook(command *rangestate.Command, onApplied func(*replica.Replica)) *sched.Future[rangestate.Result] {
	future := sched.NewFuture[rangestate.Result](s.worker.manager.Scheduler)
	isPresent := s.run(func(r *replica.Replica) {
		if command.ExpireData != nil && s.expiryHoldCount > 0 {
			future.Resolve(rangestate.Result{}, kv.NewError(kv.StatusRetry, "range %d is being exported for a backup", s.rangeID))
			return
		}
		r.ProposeCommand(command, func(result rangestate.Result, err error) {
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
func (s *slot) updateBoundaryHold(err error) {
	if errors.Is(err, rangestate.ErrStaleEpoch) || errors.Is(err, rangestate.ErrFrozen) {
		s.boundaryHoldUntil = s.worker.now.Add(2 * s.worker.manager.Tuning.MaintenanceInterval)
	} else if err == nil {
		s.boundaryHoldUntil = s.worker.now
	}
}

// AcquireSealed implements nodeapi.Host.
func (m *Manager) AcquireSealed(rangeIDs []keyspace.RangeID) ([]nodeapi.View, error) {
	views := make([]nodeapi.View, len(rangeIDs))
	for {
		var unflushed []*slot
		for i, rangeID := range rangeIDs {
			if views[i].State != nil {
				continue
			}
			m.runWithData(rangeID, func(s *slot) {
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
	m.runWithData(rangeID, func(s *slot) { keys = s.replica.TakeSampleKeys() })
	return keys
}

// AcquireView implements nodeapi.Host.
func (m *Manager) AcquireView(rangeID keyspace.RangeID) (view nodeapi.View, isFound bool) {
	isFound = m.runWithData(rangeID, func(s *slot) { view = s.replica.AcquireView() })
	return view, isFound
}

func (m *Manager) isAbstentionBlocking() (isBlocking bool) {
	if m.peers.MayHaveStaleRecord() {
		m.visitSlots(func(s *slot) { isBlocking = isBlocking || s.replica.IsAbstentionBlocking() })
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
		IsCatchingUp:  m.isCatchingUp(), IsRolledBack: m.peers.GetObjection() != nil,
		Degradation: health.Report.Verdict, UnreachablePeers: m.peers.ListUnreachablePeers(),
		IsFreeingSpace:       health.IsFreeingSpace,
		UploadCount:          m.disk.GetUploadCount(),
		HasErasedCheckpoints: m.Checkpoints.IsErased(),
	}
	load.ReplicaCount, load.LeaderCount = m.countReplicas()
	return load
}
