package multiraft

import (
	"errors"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/engine"
	"github.com/curlew-grid/tierkv/internal/replica"
)

// Only an upload frees a full disk, and an upload needs a majority to commit. A full voter that this majority needs therefore keeps hot tables
// in the bucket instead: those of a snapshot that does not fit, or its own until the leader's entries fit. It stays a complete replica (I2, I6).

// maxOverflowSnapshotCount bounds the tables in memory, and the senders' permits that an outage of the bucket can occupy.
const maxOverflowSnapshotCount = 2

// receiveIntoOverflow installs the tables of hot without storing them on the disk.
func (s *slot) receiveIntoOverflow(offer *snapshotOffer, hot hotRecord) error {
	m := s.worker.manager
	if !m.overflowPermits.TryAcquire(1) {
		return errors.New("the node has no disk space, and is storing other snapshots in the bucket")
	}
	defer m.overflowPermits.Release(1)
	// The snapshot rate does not apply: the tables do not reach the disk, and the range commits nothing meanwhile.
	err := s.importSnapshot(offer, hot, m.engine.NewOverflowWriter(), func(int) {})
	if err == nil {
		m.Logger.Warn("stored a snapshot in the bucket for lack of disk space", "range", s.rangeID)
		m.metrics.overflowBytes.Add(float64(sumTableSizes(hot.References)))
	}
	return err
}

// ReportStalledAppend implements replica.Host.
func (s *slot) ReportStalledAppend(isCommitted bool) {
	m := s.worker.manager
	if m.budget.getMemoryState() == memoryExhausted {
		return
	}
	// Reservations end by themselves, and a node that is already full must not prolong that state.
	if m.budget.reservedBytes.Load() == 0 && m.getHeadroom(m.NodeID) != replica.HeadroomNone {
		m.budget.stalledAppend.markNow()
	}
	if !isCommitted {
		m.overflowSignal.Notify()
	}
}

// runOverflowMover moves one table to the bucket for each report that a leader cannot commit for lack of space on this node.
func (m *Manager) runOverflowMover() {
	for {
		m.overflowSignal.Wait(time.Time{})
		if err := m.moveTableToOverflow(); err != nil {
			m.Logger.Warn("cannot move a hot table to the bucket", "error", err)
			m.Scheduler.Sleep(m.Tuning.MaintenanceInterval)
		}
	}
}

// moveTableToOverflow takes the largest table on the disk that is not evictable.
func (m *Manager) moveTableToOverflow() error {
	var source engine.Reference
	var owner *slot
	var version *engine.Version
	m.visitSlots(func(s *slot) {
		if s.replica.GetState() == nil || s.replica.IsDamaged() {
			return
		}
		references := s.replica.GetHot().Version.GetReferences()
		for _, reference := range references[:len(references)-engine.CountEvictable(references, s.replica.GetState())] {
			if !reference.File.IsOverflow() && reference.Info.Size > source.Info.Size {
				if version != nil {
					version.Release()
				}
				source, owner, version = reference, s, s.replica.GetHot().Version.Acquire()
			}
		}
	})
	if version == nil {
		return nil
	}
	defer version.Release()
	writer := m.engine.NewOverflowWriter()
	defer writer.Close()
	copied, err := writer.CopyTable(source)
	if err != nil {
		m.ReportHotError(owner.rangeID, err)
		return err
	}
	m.relocateTable(source, copied)
	m.Logger.Warn("moved a hot table to the bucket for lack of disk space", "range", owner.rangeID, "bytes", source.Info.Size)
	m.metrics.overflowBytes.Add(float64(source.Info.Size))
	return nil
}

// relocateTable switches all replicas that share the table of source to its copy, since the space is free only after the last one.
func (m *Manager) relocateTable(source, copied engine.Reference) {
	var slots []*slot
	m.visitSlots(func(s *slot) {
		if slices.ContainsFunc(s.replica.GetHot().Version.GetReferences(), source.HasSameTable) {
			slots = append(slots, s)
		}
	})
	m.waitUntil(stepTimeout, func() bool {
		slots = m.editHotLists(slots, func(_ *slot, record *hotRecord) (isFound bool) {
			record.References, isFound = engine.RelocateTable(record.References, source, copied)
			return isFound
		})
		return len(slots) == 0
	})
}
