package multiraft

import (
	"maps"
	"slices"
	"sync"

	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

// A split, a merge, an upload and the eviction after it each need a flush. If the disk has no space for it, one task
// flushes into overflow objects instead. It holds no checkpoint lock and no table while it waits for the bucket, so the callers,
// which repeat their own flush, succeed as soon as either the disk or the bucket accepts the tables (I5).

// overflowFlushQueue holds the replicas that wait for that task. The zero value is ready for use.
type overflowFlushQueue struct {
	mutex sync.Mutex
	// hostedReplicas is not nil exactly while the task runs.
	hostedReplicas map[*hostedReplica]struct{}
}

// requestOverflowFlush never blocks. A request can fail, so the caller repeats it after each failed flush.
func (m *Manager) requestOverflowFlush(hostedReplicas ...*hostedReplica) {
	q := &m.overflowFlushes
	q.mutex.Lock()
	needsTask := q.hostedReplicas == nil && len(hostedReplicas) > 0
	if needsTask {
		q.hostedReplicas = map[*hostedReplica]struct{}{}
	}
	for _, s := range hostedReplicas {
		q.hostedReplicas[s] = struct{}{}
	}
	q.mutex.Unlock()
	if needsTask {
		m.Scheduler.Go(m.runOverflowFlushes)
	}
}

// takeReplicas empties the queue. An empty result ends the task.
func (q *overflowFlushQueue) takeReplicas() []*hostedReplica {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	hostedReplicas := slices.SortedFunc(maps.Keys(q.hostedReplicas), compareReplicas)
	if clear(q.hostedReplicas); len(hostedReplicas) == 0 {
		q.hostedReplicas = nil
	}
	return hostedReplicas
}

func (m *Manager) runOverflowFlushes() {
	for hostedReplicas := m.overflowFlushes.takeReplicas(); len(hostedReplicas) > 0; hostedReplicas = m.overflowFlushes.takeReplicas() {
		candidates := make([]flushCandidate, len(hostedReplicas))
		runOnReplicas(hostedReplicas, func(index int, s *hostedReplica) { candidates[index] = newFlushCandidate(s) })
		candidates = slices.DeleteFunc(candidates, func(candidate flushCandidate) bool { return candidate.memtableBytes == 0 })
		for _, batch := range groupCandidates(candidates) {
			// The disk may have space again.
			locked, _ := tryAcquireCheckpointLocks(batch)
			if m.flushLockedReplicas(locked, m.Admission.NewPacer(admission.Flush)) == nil {
				continue
			}
			if err := m.flushIntoOverflow(locked); err != nil {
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
	changes    []engine.MemtableChanges
}

// flushIntoOverflow checkpoints each replica whose memtables do not change while their tables are stored.
func (m *Manager) flushIntoOverflow(hostedReplicas []*hostedReplica) error {
	tablesByReplica := map[*hostedReplica]*overflowTables{}
	runOnReplicas(hostedReplicas, func(_ int, s *hostedReplica) {
		if s.memtableBytes > 0 {
			view := s.replica.AcquireView()
			changes := view.ListMemtableChanges()
			view.Hot.Release()
			view.Hot = m.engine.NewVersion(nil)
			tablesByReplica[s] = &overflowTables{view: view, changes: changes}
		}
	})
	hostedReplicas = slices.DeleteFunc(slices.Clone(hostedReplicas), func(s *hostedReplica) bool { return tablesByReplica[s] == nil })
	for _, s := range hostedReplicas {
		defer tablesByReplica[s].view.Release()
	}
	writer, yielder := m.engine.NewOverflowWriter(), m.Admission.NewPacer(admission.Flush)
	defer writer.Close()
	for _, s := range hostedReplicas {
		tables := tablesByReplica[s]
		for _, memtable := range tables.view.Memtables {
			reference, isEmpty, err := writer.AddMemtable(memtable, tables.view.State.Descriptor.Span, yielder)
			if err != nil {
				return err
			} else if !isEmpty {
				tables.references = append(tables.references, reference)
			}
		}
		if err := tables.addChangeTables(writer, yielder); err != nil {
			return err
		}
	}
	if err := writer.Finish(); err != nil {
		return err
	}
	m.waitUntil(stepTimeout, func() bool {
		var locked []*hostedReplica
		locked, hostedReplicas = tryAcquireCheckpointLocks(hostedReplicas)
		m.commitOverflowTables(locked, tablesByReplica)
		return len(hostedReplicas) == 0
	})
	return nil
}

// commitOverflowTables is flushLockedReplicas with tables that are already durable. It skips a replica that they no longer match.
func (m *Manager) commitOverflowTables(locked []*hostedReplica, tablesByReplica map[*hostedReplica]*overflowTables) {
	var matching []*checkpointJob
	for _, s := range locked {
		defer s.releaseCheckpointLock()
	}
	for _, job := range beginCheckpoints(locked, m.Scheduler.NewYielder()) {
		defer job.releaseJob()
		tables := tablesByReplica[job.hostedReplica]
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
		m.Logger.Warn("flushed memtables to the bucket for lack of disk space", "range", job.hostedReplica.rangeID, "bytes", byteCount)
		m.metrics.overflowBytes.Add(float64(byteCount))
	}
	m.finishCheckpoints(matching)
}

// selectUploadedReplicas returns the replicas without a backlog. The others keep their memtables, which reads can use
// without the bucket, until their next upload.
func selectUploadedReplicas(hostedReplicas []*hostedReplica) (uploaded []*hostedReplica) {
	runOnReplicas(hostedReplicas, func(_ int, s *hostedReplica) {
		if s.refreshUsage(); s.usage.backlogBytes == 0 {
			uploaded = append(uploaded, s)
		}
	})
	return uploaded
}
