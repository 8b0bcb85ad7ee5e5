package multiraft

import (
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/admission"
	"github.com/curlew-grid/tierkv/internal/engine"
	"github.com/curlew-grid/tierkv/internal/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replica"
)

// maxCompactionBytes ends a file of hot compaction outputs.
const maxCompactionBytes = 32 << 20

// hotCompaction joins adjacent hot tables of one replica. It runs without the lease, and is discarded if its inputs changed meanwhile.
type hotCompaction struct {
	slot    *slot
	version *engine.Version
	inputs  []engine.Reference
	output  engine.Reference
}

func (m *Manager) runHotCompactor() {
	var idle nodeapi.ScanPacer
	for {
		for idle.ShouldSkip(m) {
			m.Scheduler.Sleep(m.Tuning.MaintenanceInterval)
		}
		m.dropEmptyReferences()
		jobs, reservedBytes := m.planHotCompactions()
		hasFailed := len(jobs) > 0 && m.checkTableWrite("compact hot tables", m.compactHotTables(jobs, admission.Compaction, 0)) != nil
		for _, job := range jobs {
			job.version.Release()
		}
		m.disk.ReleaseSpace(reservedBytes)
		if hasFailed || reservedBytes < maxCompactionBytes {
			m.Scheduler.Sleep(m.Tuning.MaintenanceInterval / 2)
		}
	}
}

func (m *Manager) planHotCompactions() (jobs []*hotCompaction, reservedBytes int64) {
	var unsaved []*slot
	m.visitSelectedSlots(func(s *slot) bool { return s.mayNeedCompaction && reservedBytes < maxCompactionBytes }, func(s *slot) {
		if reservedBytes >= maxCompactionBytes || s.replica.IsDamaged() {
			return
		}
		version := s.replica.GetDurableHot().Version
		inputLists := version.PickCompactions(m.Tuning.CompactionInputCount, m.exceedsRewriteThreshold(version.GetDeletions()))
		s.mayNeedCompaction = inputLists != nil
		current := s.replica.GetHot().Version
		if s.replica.IsDeletionCheckpointDue() || inputLists == nil && s.replica.HasUnsavedDeletions() &&
			(m.exceedsRewriteThreshold(current.GetDeletions()) || current.PickCompactions(m.Tuning.CompactionInputCount, false) != nil) {
			unsaved, s.mayNeedCompaction = append(unsaved, s), true
		}
		for _, inputs := range inputLists {
			byteCount := sumTableSizes(inputs)
			if len(inputs) == 1 && inputs[0].IsDeletedBy(version.GetDeletions()) {
				byteCount = 0
			} else if reservedBytes >= maxCompactionBytes || !m.disk.ReserveOptional(byteCount) {
				continue
			}
			jobs = append(jobs, &hotCompaction{slot: s, version: version.Acquire(), inputs: inputs})
			reservedBytes += byteCount
		}
	})
	m.saveDeletions(unsaved)
	return jobs, reservedBytes
}

// saveDeletions checkpoints the replicas that are not busy, so that their tables may be rewritten without deleted keys.
func (m *Manager) saveDeletions(slots []*slot) {
	for chunk := range slices.Chunk(slots, maxFlushReplicaCount) {
		m.tryFlush(chunk)
	}
}

// trimSharedTables rewrites the tables of which the replica references only a part, as after a split.
// A snapshot copies whole tables, so it would otherwise send the parent's data once for each child.
func (s *slot) trimSharedTables() {
	m := s.worker.manager
	var version *engine.Version
	if !s.run(func(r *replica.Replica) { version = r.GetDurableHot().Version.Acquire() }) {
		return
	}
	defer version.Release()
	shared := slices.DeleteFunc(slices.Clone(version.GetReferences()), func(reference engine.Reference) bool {
		return reference.Bytes >= reference.Info.Size || reference.File.IsOverflow()
	})
	// Bytes is only an estimate, so the reservation covers the whole tables.
	byteCount := sumTableSizes(shared)
	if byteCount <= min(initialChunkSize, m.Tuning.SnapshotChunkSize) || !m.reserveTrimSpace(byteCount) {
		return
	}
	defer m.outgoingSnapshots.trimCount.Add(-1)
	defer m.disk.ReleaseSpace(byteCount)
	jobs := make([]*hotCompaction, len(shared))
	for i := range shared {
		jobs[i] = &hotCompaction{slot: s, version: version, inputs: shared[i : i+1]}
	}
	// After a failure, the snapshot sends the whole tables.
	_ = m.checkTableWrite("trim hot tables", m.compactHotTables(jobs, admission.Flush, stepTimeout))
}

// reserveTrimSpace waits while other trims hold reservations, which far exceed what they write. On success it raises trimCount.
func (m *Manager) reserveTrimSpace(byteCount int64) (isReserved bool) {
	trimCount := &m.outgoingSnapshots.trimCount
	m.waitUntil(maxOutgoingSnapshotCount*stepTimeout, func() bool {
		// The count is raised first, so that it includes every trim whose reservation can cause a refusal.
		hasOtherTrims := trimCount.Add(1) > 1
		if isReserved = m.disk.ReserveOptional(byteCount); !isReserved {
			hasOtherTrims = trimCount.Add(-1) > 0 || hasOtherTrims
		}
		return isReserved || !hasOtherTrims
	})
	return isReserved
}

// compactHotTables discards the outputs of a replica whose lease is not free within leaseTimeout.
func (m *Manager) compactHotTables(jobs []*hotCompaction, class admission.Class, leaseTimeout time.Duration) error {
	writer, err := m.engine.NewFileWriter()
	if err != nil {
		return err
	}
	defer writer.Close()
	writer.SetYielder(m.Admission.NewPacer(class))
	var slots []*slot
	jobsBySlot := map[*slot][]*hotCompaction{}
	for _, job := range jobs {
		if jobsBySlot[job.slot] = append(jobsBySlot[job.slot], job); len(jobsBySlot[job.slot]) == 1 {
			slots = append(slots, job.slot)
		}
		if job.output, _, err = writer.CompactTables(job.inputs, job.version.GetDeletions()); isTableDamage(err) {
			m.ReportHotError(job.slot.rangeID, err)
			return nil
		} else if err != nil {
			return err
		}
		m.metrics.hotCompactionBytes.Add(float64(job.output.Bytes))
	}
	if err := writer.Finish(); err != nil {
		return err
	}
	replaceInputs := func(s *slot, record *hotRecord) (isChanged bool) {
		for _, job := range jobsBySlot[s] {
			references, isReplaced := engine.ReplaceReferences(record.References, job.inputs, job.output)
			record.References, isChanged = references, isChanged || isReplaced
		}
		return isChanged
	}
	m.waitUntil(leaseTimeout, func() bool {
		slots = m.editHotLists(slots, replaceInputs)
		return len(slots) == 0 || leaseTimeout == 0
	})
	return nil
}
