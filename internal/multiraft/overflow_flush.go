package multiraft

import (
	"maps"
	"slices"
	"sync"

	"github.com/curlew-grid/tierkv/internal/admission"
	"github.com/curlew-grid/tierkv/internal/engine"
	"github.com/curlew-grid/tierkv/internal/replica"
)

// A split, a merge, an upload and the eviction after it each need a flush. If the disk has no space for it, one task
// flushes into overflow objects instead. It holds no lease and no table while it waits for the bucket, so the callers,
// which repeat their own flush, succeed as soon as either the disk or the bucket accepts the tables (I5).

// overflowFlushQueue holds the replicas that wait for that task. The zero value is ready for use.
type overflowFlushQueue struct {
	mutex sync.Mutex
	// slots is not nil exactly while the task runs.
	slots map[*slot]struct{}
}

// requestOverflowFlush never blocks. A request can fail, so the caller repeats it after each failed flush.
func (m *Manager) requestOverflowFlush(slots ...*slot) {
	q := &m.overflowFlushes
	q.mutex.Lock()
	needsTask := q.slots == nil && len(slots) > 0
	if needsTask {
		q.slots = map[*slot]struct{}{}
	}
	for _, s := range slots {
		q.slots[s] = struct{}{}
	}
	q.mutex.Unlock()
	if needsTask {
		m.Scheduler.Go(m.runOverflowFlushes)
	}
}

// takeSlots empties the queue. An empty result ends the task.
func (q *overflowFlushQueue) takeSlots() []*slot {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	slots := slices.SortedFunc(maps.Keys(q.slots), compareSlots)
	if clear(q.slots); len(slots) == 0 {
		q.slots = nil
	}
	return slots
}

func (m *Manager) runOverflowFlushes() {
	for slots := m.overflowFlushes.takeSlots(); len(slots) > 0; slots = m.overflowFlushes.takeSlots() {
		candidates := make([]flushCandidate, len(slots))
		runOnSlots(slots, func(index int, s *slot) { candidates[index] = newFlushCandidate(s) })
		candidates = slices.DeleteFunc(candidates, func(candidate flushCandidate) bool { return candidate.memtableBytes == 0 })
		for _, batch := range groupCandidates(candidates) {
			// The disk may have space again.
			leased, _ := tryAcquireLeases(batch)
			if m.flushLeased(leased, m.Admission.NewPacer(admission.Flush)) == nil {
				continue
			}
			if err := m.flushIntoOverflow(leased); err != nil {
				m.Logger.Warn("cannot flush memtables to the bucket", "error", err)
				m.Scheduler.Sleep(m.Tuning.MaintenanceInterval)
				break
			}
		}
	}
}

// overflowTables is the memtables of one replica, and their tables in overflow objects.
type overflowTables struct {
	// view has no hot tables.
	view replica.View
	// references is newest first, and omits the memtables without a visible entry.
	references []engine.Reference
}

// flushIntoOverflow checkpoints each replica whose memtables do not change while their tables are stored.
func (m *Manager) flushIntoOverflow(slots []*slot) error {
	tablesBySlot := map[*slot]*overflowTables{}
	runOnSlots(slots, func(_ int, s *slot) {
		if s.memtableBytes > 0 {
			view := s.replica.AcquireView()
			view.Hot.Release()
			view.Hot = m.engine.NewVersion(nil)
			tablesBySlot[s] = &overflowTables{view: view}
		}
	})
	slots = slices.DeleteFunc(slices.Clone(slots), func(s *slot) bool { return tablesBySlot[s] == nil })
	for _, s := range slots {
		defer tablesBySlot[s].view.Release()
	}
	writer, yielder := m.engine.NewOverflowWriter(), m.Admission.NewPacer(admission.Flush)
	defer writer.Close()
	for _, s := range slots {
		tables := tablesBySlot[s]
		for _, memtable := range tables.view.Memtables {
			reference, isEmpty, err := writer.AddMemtable(memtable, tables.view.State.Descriptor.Span, yielder)
			if err != nil {
				return err
			} else if !isEmpty {
				tables.references = append(tables.references, reference)
			}
		}
	}
	if err := writer.Finish(); err != nil {
		return err
	}
	m.waitUntil(stepTimeout, func() bool {
		var leased []*slot
		leased, slots = tryAcquireLeases(slots)
		m.commitOverflowTables(leased, tablesBySlot)
		return len(slots) == 0
	})
	return nil
}

// commitOverflowTables is flushLeased with tables that are already durable. It skips a replica that they no longer match.
func (m *Manager) commitOverflowTables(leased []*slot, tablesBySlot map[*slot]*overflowTables) {
	var matching []*checkpointJob
	for _, s := range leased {
		defer s.releaseLease()
	}
	for _, job := range beginCheckpoints(leased) {
		defer job.releaseJob()
		tables := tablesBySlot[job.slot]
		if !slices.EqualFunc(job.view.Memtables, tables.view.Memtables, engine.MemtableSnapshot.HasSameEntries) ||
			job.view.State.Descriptor.Span != tables.view.State.Descriptor.Span {
			continue
		}
		references := slices.Concat(tables.references, job.hot.References)
		for index := range tables.references {
			references[index].LastDeletion = job.hot.Deletions.GetLast()
		}
		// Eviction starts at the old end, and must reach an overflow table as soon as it is uploaded.
		for index := range references {
			references[index].OldestWriteAt, references[index].CreatedAt = references[index].GetOldestWriteTime(), 0
		}
		job.setReferences(references)
		matching = append(matching, job)
		byteCount := sumTableSizes(tables.references)
		m.Logger.Warn("flushed memtables to the bucket for lack of disk space", "range", job.slot.rangeID, "bytes", byteCount)
		m.metrics.overflowBytes.Add(float64(byteCount))
	}
	m.finishCheckpoints(matching)
}

// selectUploadedReplicas returns the replicas without a backlog. The others keep their memtables, which reads can use
// without the bucket, until their next upload.
func selectUploadedReplicas(slots []*slot) (uploaded []*slot) {
	runOnSlots(slots, func(_ int, s *slot) {
		if s.refreshUsage(); s.usage.backlogBytes == 0 {
			uploaded = append(uploaded, s)
		}
	})
	return uploaded
}
