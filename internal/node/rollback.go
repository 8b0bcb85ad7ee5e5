package node

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/retirement"
)

// rollbackPollInterval bounds how long status reports a rollback after the operator has deleted its record.
const rollbackPollInterval = 2 * time.Second

// watchRollbackRecord reports that an earlier node in this directory served from an old copy, until that record is deleted.
func (m *member) watchRollbackRecord() {
	for ; ; m.Scheduler.Sleep(rollbackPollInterval) {
		hasRecord, err := retirement.HasRollbackRecord(m.FS)
		if err != nil {
			continue
		}
		if m.hasRollbackRecord.Store(hasRecord); !hasRecord {
			return
		}
	}
}
