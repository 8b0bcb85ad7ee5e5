package multiraft

import (
	"errors"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/replicarecord"
)

// tableCheckInterval bounds the time for which a deleted table file exists only as an open descriptor.
const tableCheckInterval = 2 * time.Second

// RestoreFiles precedes a shutdown. It returns once the disk again holds what another process has deleted, emptied or overwritten, as far as
// this process still has it. It has no timeout, since an exit would lose that data.
func (m *Manager) RestoreFiles() error {
	_, verifyErr := m.VerifyLogs()
	err := errors.Join(m.log.RestoreFiles(), m.Checkpoints.RestoreFiles())
	for ; err == nil && m.log.HasErasedSegment(); err = m.log.RestoreFiles() {
		m.flushSignal.Notify()
		m.Scheduler.Sleep(m.Tuning.TickInterval)
	}
	if err == nil {
		err = m.Checkpoints.ReplaceErasedSegments(m.rewriteReplicaRecords)
	}
	return errors.Join(verifyErr, err, m.engine.RestoreFiles(m.log.RestoreFiles))
}

// ShouldRetainCheckpoint is checkpoint.Options.ShouldRetain. It rejects the records that rewriteReplicaRecords encodes again.
func ShouldRetainCheckpoint(key string) bool {
	return !strings.HasPrefix(key, replicarecord.RaftPrefix) && !strings.HasPrefix(key, replicarecord.StatePrefix) &&
		!strings.HasPrefix(key, replicarecord.HotPrefix)
}

// rewriteReplicaRecords flushes each replica that has a checkpoint.
func (m *Manager) rewriteReplicaRecords() error {
	var hostedReplicas []*hostedReplica
	m.visitReplicaFields(func(s *hostedReplica) {
		if m.hasRecord(replicarecord.RaftPrefix, s.rangeID) {
			hostedReplicas = append(hostedReplicas, s)
		}
	})
	return m.flushReplicas(m.Scheduler.NewYielder(), hostedReplicas...)
}

// includeUnchangedRecords makes the jobs of a flush replace all records of their replicas while a checkpoint segment is erased.
func (m *Manager) includeUnchangedRecords(jobs []*checkpointJob) {
	if !m.Checkpoints.IsErased() {
		return
	}
	for _, job := range jobs {
		job.previousState = nil
		job.hasNewHot = job.hasNewHot || m.hasRecord(replicarecord.HotPrefix, job.checkpoint.RangeID)
	}
}

func (m *Manager) hasRecord(prefix string, rangeID keyspace.RangeID) bool {
	return m.Checkpoints.HasKey(replicarecord.NewChange(prefix, rangeID, nil).Key)
}

// VerifyLogs reads the WAL and the checkpoints, and describes each that is damaged. The flusher replaces a damaged WAL from memory.
func (m *Manager) VerifyLogs() (damages []string, _ error) {
	isLogIntact, logErr := m.log.VerifySegments()
	if logErr == nil && !isLogIntact {
		m.flushSignal.Notify()
		damages = append(damages, "the WAL is damaged, so the node stores its content again from memory")
	}
	areCheckpointsIntact, checkpointErr := m.Checkpoints.VerifyFiles()
	if checkpointErr == nil && !areCheckpointsIntact {
		damages = append(damages, "the checkpoints are damaged; see `tierkv status`")
	}
	return damages, errors.Join(logErr, checkpointErr)
}

func (m *Manager) monitorTableFiles() {
	for {
		sched.SleepUntilTick(m.Scheduler, tableCheckInterval)
		if err := m.engine.RestoreFiles(m.log.RestoreFiles); err != nil {
			m.Logger.Error("cannot restore the deleted files of hot tables", "error", err)
		}
		m.isRepairingTables.Store(m.reportDamagedTables())
	}
}

// reportDamagedTables starts the repair of the replicas that lack a file, while other members still have the data.
// It is repeated, since a split or merge passes references on to other replicas. It reports whether one of them has a leader.
func (m *Manager) reportDamagedTables() (isRepairing bool) {
	if !m.engine.HasDamagedFiles() {
		return false
	}
	var rangeIDs []keyspace.RangeID
	var errs []error
	m.visitReplicas(func(s *hostedReplica) {
		if err := m.engine.CheckReferences(s.replica.GetHot().Version.GetReferences()); err != nil {
			rangeIDs, errs = append(rangeIDs, s.rangeID), append(errs, err)
			isRepairing = isRepairing || s.replica.GetLeaderlessDuration() <= orphanAge
		}
	})
	for i, rangeID := range rangeIDs {
		m.ReportHotError(rangeID, errs[i])
	}
	return isRepairing
}
