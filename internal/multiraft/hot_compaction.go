package multiraft

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/admission"
	"github.com/curlew-grid/tierkv/internal/engine"
	"github.com/curlew-grid/tierkv/internal/nodeapi"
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
		hasFailed := len(jobs) > 0 && m.checkTableWrite("compact hot tables", m.compactHotTables(jobs)) != nil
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
		inputLists := version.PickCompactions(m.Tuning.CompactionInputCount)
		s.mayNeedCompaction = inputLists != nil
		if inputLists == nil && s.replica.HasUnsavedDeletions() &&
			s.replica.GetHot().Version.PickCompactions(m.Tuning.CompactionInputCount) != nil {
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

func (m *Manager) compactHotTables(jobs []*hotCompaction) error {
	writer, err := m.engine.NewFileWriter()
	if err != nil {
		return err
	}
	defer writer.Close()
	writer.SetYielder(m.Admission.NewPacer(admission.Compaction))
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
	m.editHotLists(slots, func(s *slot, record *hotRecord) (isChanged bool) {
		for _, job := range jobsBySlot[s] {
			references, isReplaced := engine.ReplaceReferences(record.References, job.inputs, job.output)
			record.References, isChanged = references, isChanged || isReplaced
		}
		return isChanged
	})
	return nil
}
