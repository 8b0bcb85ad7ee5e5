package node

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/server/retirement"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/tiering/gc"
)

// rollbackPollInterval bounds how long status reports a rollback after the operator has deleted its record.
const rollbackPollInterval = 2 * time.Second

const manifestWalkTimeout = 10 * time.Minute

// watchRollbackRecord reports that a node has served from an old copy, until the record of that is deleted.
func (m *member) watchRollbackRecord() {
	for m.refreshRollbackRecord() {
		m.Scheduler.Sleep(rollbackPollInterval)
	}
}

// refreshRollbackRecord returns false once the record is known to be absent.
func (m *member) refreshRollbackRecord() bool {
	m.rollbackMutex.Lock()
	defer m.rollbackMutex.Unlock()
	hasRecord, err := retirement.HasRollbackRecord(m.FS)
	if err == nil {
		m.hasRollbackRecord.Store(hasRecord)
	}
	return hasRecord || err != nil
}

// recordLostReplica implements multiraft.Options.RecordLostWrites.
func (m *member) recordLostReplica(proof error, lostState *rangestate.State) error {
	if lostState.System != nil {
		if err := m.guard.RecordLostHistory(lostState.System.Ownership); err != nil {
			return err
		}
	}
	return m.recordLostWrites(proof)
}

// recordLostWrites makes status report writes_lost until the operator deletes the record.
func (m *member) recordLostWrites(proof error) error {
	m.rollbackMutex.Lock()
	defer m.rollbackMutex.Unlock()
	err := retirement.RecordRollback(m.Ballast, proof)
	if err == nil && !m.hasRollbackRecord.Swap(true) {
		m.Scheduler.Go(m.watchRollbackRecord)
	}
	return err
}

// visitManifests implements lastcopy.ColdSource.VisitManifests.
func (m *member) visitManifests(visit func(manifest.Manifest)) error {
	return gc.VisitManifests(m.Router, m.Scheduler.Now().Add(manifestWalkTimeout), func(current gc.RangeManifest) { visit(current.Manifest) })
}
