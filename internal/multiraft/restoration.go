package multiraft

import (
	"errors"
	"time"

	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/sched"
)

// tableCheckInterval bounds the time for which a deleted table file exists only as an open descriptor.
const tableCheckInterval = 2 * time.Second

// RestoreFiles precedes a shutdown. It returns once the disk again holds what another process has deleted or emptied, as far as
// this process still has it. It has no timeout, since an exit would lose that data.
func (m *Manager) RestoreFiles() error {
	err := errors.Join(m.log.RestoreFiles(), m.Checkpoints.RestoreFiles())
	for ; err == nil && m.log.HasErasedSegment(); err = m.log.RestoreFiles() {
		m.flushSignal.Notify()
		m.Scheduler.Sleep(m.Tuning.TickInterval)
	}
	return errors.Join(err, m.restoreTableFiles())
}

func (m *Manager) monitorTableFiles() {
	for m.reportDamagedTables(); ; {
		sched.SleepUntilTick(m.Scheduler, tableCheckInterval)
		if err := m.restoreTableFiles(); err != nil {
			m.Logger.Error("cannot restore the deleted files of hot tables", "error", err)
		}
	}
}

func (m *Manager) restoreTableFiles() error {
	hasNewDamage, err := m.engine.RestoreFiles(m.log.RestoreFiles)
	if hasNewDamage {
		m.reportDamagedTables()
	}
	return err
}

// reportDamagedTables starts the repair of the replicas that lack a file, while other members still have the data.
func (m *Manager) reportDamagedTables() {
	var rangeIDs []keyspace.RangeID
	var errs []error
	m.visitSlots(func(s *slot) {
		if err := m.engine.CheckReferences(s.replica.GetHot().Version.GetReferences()); err != nil {
			rangeIDs, errs = append(rangeIDs, s.rangeID), append(errs, err)
		}
	})
	for i, rangeID := range rangeIDs {
		m.ReportHotError(rangeID, errs[i])
	}
}
