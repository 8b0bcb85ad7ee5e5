package multiraft

import (
	"errors"
	"slices"
	"sort"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/hotlist"
	"github.com/curlew-grid/tierkv/internal/replication/replicarecord"
	"github.com/curlew-grid/tierkv/internal/storage/diskbudget"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

// Only an upload frees a full disk, and an upload needs a majority to commit. A full voter that this majority needs therefore keeps hot tables
// in the bucket instead: those of a snapshot that does not fit, or its own until the leader's entries fit. It stays a complete replica (I2, I6).

// A snapshot into the bucket takes permits, which bound the tables in memory and the senders' permits that an outage can occupy.
// One of a single object mostly waits for its requests, so it takes one permit while the bucket works.
const (
	overflowPermitCount      = 6
	largeOverflowPermitCount = 3
)

// overflowMovePercent is the share of the disk limit that one move frees. It covers a leader's entries in flight.
const overflowMovePercent = 10

// receiveIntoOverflow installs the tables of hot without storing them on the disk.
func (s *hostedReplica) receiveIntoOverflow(offer *raftSnapshotOffer, hot replicarecord.Hot) error {
	m := s.worker.manager
	permitCount := int64(largeOverflowPermitCount)
	if sumTableSizes(hot.References) <= m.Overflow.GetTargetFileSize() && m.IsBucketHealthy != nil && m.IsBucketHealthy() {
		permitCount = 1
	}
	if !m.overflowPermits.TryAcquire(permitCount) {
		return errors.New("the node has no disk space, and is storing other snapshots in the bucket")
	}
	defer m.overflowPermits.Release(permitCount)
	// No further offer renews the refusal while this one waits for the bucket, and the leader must keep refusing writes that it cannot commit.
	finished := m.Scheduler.NewSignal()
	defer finished.Notify()
	m.Scheduler.Go(func() {
		for !finished.Wait(m.getDeadline(m.Tuning.MaintenanceInterval)) {
			m.disk.ReportShortage(diskbudget.AtLimit)
		}
	})
	startTime := m.Scheduler.Now()
	// The snapshot rate does not apply: the tables do not reach the disk, and the range commits nothing meanwhile.
	err := s.importSnapshot(offer, hot, m.engine.NewOverflowWriter(), func(int) {})
	if err == nil {
		m.Logger.Warn("stored a snapshot in the bucket for lack of disk space", "range", s.rangeID,
			"references", len(hot.References), "bytes", sumTableSizes(hot.References), "duration", m.Scheduler.Now().Sub(startTime))
		m.metrics.overflowBytes.Add(float64(sumTableSizes(hot.References)))
	}
	return err
}

// waitsForBucket reports whether the sender reads whole overflow objects for the offer. A snapshot that is not required fails instead
// if the bucket is slow, which frees the sender's permit, since an upload will replace those tables.
func (o *raftSnapshotOffer) waitsForBucket() bool {
	return o.IsRequired && engine.HasOverflowTable(o.Hot.References)
}

func (o *raftSnapshotOffer) getChunkTimeout() time.Duration {
	if o.waitsForBucket() {
		return requiredIdleTimeout / 2
	}
	return snapshotIdleTimeout / 4
}

// AdmitInherited implements replica.Host.
func (s *hostedReplica) AdmitInherited(byteCount int64) bool {
	return s.worker.manager.budget.getMemoryState() != memoryExhausted &&
		s.worker.admitter.AdmitInherited(byteCount, s.replica.GetUnappliedBytes() > 0)
}

// ReportStalledAppend implements replica.Host.
func (s *hostedReplica) ReportStalledAppend(isCommitted bool) {
	m := s.worker.manager
	if m.budget.getMemoryState() == memoryExhausted {
		return
	}
	// Reservations end by themselves, and a node that is already full must not prolong that state.
	if usage := m.disk.MeasureUsage(); usage.ReservedBytes == 0 && usage.GetState() < diskbudget.Full {
		m.disk.ReportShortage(diskbudget.Full)
	}
	if !isCommitted {
		m.overflowSignal.Notify()
	}
}

// runOverflowMover moves one batch of tables to the bucket for each report that a leader cannot commit for lack of space on this node.
func (m *Manager) runOverflowMover() {
	for {
		m.overflowSignal.Wait(time.Time{})
		if err := m.moveTablesToOverflow(m.selectTableMoves(m.getOverflowMoveSize()), m.relocateTables); err != nil {
			m.Logger.Warn("cannot move hot tables to the bucket", "error", err)
			m.Scheduler.Sleep(m.Tuning.MaintenanceInterval)
		} else {
			// A report from before the move freed its space is obsolete. The leader repeats an entry that still does not fit.
			m.overflowSignal.Wait(m.Scheduler.Now())
		}
	}
}

// tableMove is a local table that is to be moved to the bucket. version holds it.
type tableMove struct {
	source engine.Reference
	// rangeID is zero for a detached copy.
	rangeID keyspace.RangeID
	version *engine.Version
}

// selectTableMoves returns the largest tables on the disk that are not evictable, as many as it takes to reach targetBytes.
// The caller releases their versions.
func (m *Manager) selectTableMoves(targetBytes int64) (moves []tableMove) {
	var selectedBytes int64
	wasSelected := map[engine.TablePosition]bool{}
	m.visitReplicas(func(s *hostedReplica) {
		if s.replica.GetState() == nil || s.replica.IsDamaged() {
			return
		}
		version := s.replica.GetHot().Version
		references := version.GetReferences()
		for _, reference := range references[:len(references)-hotlist.CountEvictable(references, s.replica.GetState())] {
			index := sort.Search(len(moves), func(i int) bool { return moves[i].source.Info.Size < reference.Info.Size })
			if reference.File.IsOverflow() || index == len(moves) && selectedBytes >= targetBytes || wasSelected[reference.GetTablePosition()] {
				continue
			}
			wasSelected[reference.GetTablePosition()] = true
			moves, selectedBytes = slices.Insert(moves, index, tableMove{reference, s.rangeID, version.Acquire()}), selectedBytes+reference.Info.Size
			for last := moves[len(moves)-1]; selectedBytes-last.source.Info.Size >= targetBytes; last = moves[len(moves)-1] {
				last.version.Release()
				moves, selectedBytes = moves[:len(moves)-1], selectedBytes-last.source.Info.Size
			}
		}
	})
	return moves
}

// getOverflowMoveSize is a small share of the disk, since reads of each moved table then need the bucket.
func (m *Manager) getOverflowMoveSize() int64 {
	return min(1+m.disk.GetLimit()*overflowMovePercent/100, m.Overflow.GetTargetFileSize())
}

// moveTablesToOverflow stores one object, and releases the versions of moves.
func (m *Manager) moveTablesToOverflow(moves []tableMove, relocate func(replicarecord.TableCopies)) error {
	if len(moves) == 0 {
		return nil
	}
	for _, move := range moves {
		defer move.version.Release()
	}
	writer := m.engine.NewOverflowWriter()
	defer writer.Close()
	copies := replicarecord.TableCopies{}
	for _, move := range moves {
		copied, err := writer.CopyTable(move.source)
		if err != nil {
			m.ReportHotError(move.rangeID, err)
			return err
		}
		copies[move.source.GetTablePosition()] = copied
	}
	if err := writer.Finish(); err != nil {
		return err
	}
	relocate(copies)
	for _, move := range moves {
		m.Logger.Warn("moved a hot table to the bucket for lack of disk space", "range", move.rangeID, "bytes", move.source.Info.Size)
		m.metrics.overflowBytes.Add(float64(move.source.Info.Size))
	}
	return nil
}

// relocateTables switches all replicas that share a table to its copy, since the space is free only after the last one.
func (m *Manager) relocateTables(copies replicarecord.TableCopies) {
	hasCopy := func(reference engine.Reference) bool {
		_, isFound := copies[reference.GetTablePosition()]
		return isFound
	}
	var hostedReplicas []*hostedReplica
	m.visitReplicas(func(s *hostedReplica) {
		if slices.ContainsFunc(s.replica.GetHot().Version.GetReferences(), hasCopy) {
			hostedReplicas = append(hostedReplicas, s)
		}
	})
	m.waitUntil(stepTimeout, func() bool {
		hostedReplicas = m.editHotLists(hostedReplicas, func(_ *hostedReplica, record *replicarecord.Hot) bool { return record.RelocateTables(copies) })
		return len(hostedReplicas) == 0
	})
}
