package multiraft

import (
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
		m.releaseDisk(reservedBytes)
		if hasFailed || reservedBytes < maxCompactionBytes {
			m.Scheduler.Sleep(m.Tuning.MaintenanceInterval / 2)
		}
	}
}

func (m *Manager) planHotCompactions() (jobs []*hotCompaction, reservedBytes int64) {
	m.visitSelectedSlots(func(s *slot) bool { return s.mayNeedCompaction && reservedBytes < maxCompactionBytes }, func(s *slot) {
		if reservedBytes >= maxCompactionBytes || s.replica.IsDamaged() {
			return
		}
		version := s.replica.GetHot().Version
		inputs := engine.PickCompaction(version.GetReferences(), m.Tuning.CompactionInputCount)
		if s.mayNeedCompaction = inputs != nil; inputs == nil {
			return
		}
		if byteCount := sumTableSizes(inputs); m.reserveOptionalDisk(byteCount) {
			version.Acquire()
			jobs = append(jobs, &hotCompaction{slot: s, version: version, inputs: inputs})
			reservedBytes += byteCount
		}
	})
	return jobs, reservedBytes
}

func (m *Manager) compactHotTables(jobs []*hotCompaction) error {
	writer, err := m.engine.NewFileWriter()
	if err != nil {
		return err
	}
	defer writer.Close()
	slots, jobsBySlot := make([]*slot, len(jobs)), map[*slot]*hotCompaction{}
	for i, job := range jobs {
		slots[i], jobsBySlot[job.slot] = job.slot, job
		if job.output, _, err = writer.CompactTables(job.inputs); isTableDamage(err) {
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
	m.editHotLists(slots, func(s *slot, record *hotRecord) (isReplaced bool) {
		record.References, isReplaced = engine.ReplaceReferences(record.References, jobsBySlot[s].inputs, jobsBySlot[s].output)
		return isReplaced
	})
	return nil
}
