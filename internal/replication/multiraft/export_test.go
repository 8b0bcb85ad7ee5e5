package multiraft

import (
	"cmp"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/replication/replicarecord"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

// EstimateRecordCount adds up the deduplication records of all replicas.
func (m *Manager) EstimateRecordCount() (count int) {
	m.visitReplicas(func(s *hostedReplica) { count += s.replica.EstimateRecordCount() })
	return count
}

// WrapWorkerSignals replaces the signal on which each worker waits. It requires a simulated scheduler.
func (m *Manager) WrapWorkerSignals(wrap func(sched.Signal) sched.Signal) {
	for _, w := range m.workers {
		w.signal = wrap(w.signal)
	}
}

// GetManager returns the Manager that a node's host embeds.
func (m *Manager) GetManager() *Manager { return m }

// WriteEarlierHotList stores the range's hot list as release 0.4 did, without the references that isOmitted selects.
// The caller restarts the node before the list changes again.
func (m *Manager) WriteEarlierHotList(rangeID keyspace.RangeID, isOmitted func(engine.Reference) bool) {
	s := m.findReplica(rangeID)
	m.haltOnError("flush", m.flushReplicas(m.Scheduler.NewYielder(), s))
	var record replicarecord.Hot
	s.runWithReplica(func(r *replica.Replica) { record = newHotRecord(r, r.GetDurableHot()) })
	record.References, record.HasUnverifiedField = slices.DeleteFunc(slices.Clone(record.References), isOmitted), false
	m.commitCheckpoints(nil, replicarecord.NewChange(replicarecord.HotPrefix, rangeID, &record))
}

// SumCallBytes adds up the memory of the calls that replicas hold.
func (m *Manager) SumCallBytes() (byteCount int64) {
	for _, w := range m.workers {
		w.runLocked(func() { byteCount += w.callBytes })
	}
	return byteCount
}

// AddCallBytes changes what the node's budget counts for calls.
func (m *Manager) AddCallBytes(delta int64) { m.budget.callBytes.Add(delta) }

// FlushRange checkpoints the range's replica.
func (m *Manager) FlushRange(rangeID keyspace.RangeID) error {
	return m.flushReplicas(m.Scheduler.NewYielder(), m.findReplica(rangeID))
}

// AddLearner makes the range's leader add a learner, which it removes again after Tuning.LearnerTimeout.
func (m *Manager) AddLearner(rangeID keyspace.RangeID, nodeID keyspace.NodeID) error {
	s := m.findReplica(rangeID)
	descriptor := s.getState().Descriptor
	learner := keyspace.Replica{ID: descriptor.NextReplicaID, NodeID: nodeID, Role: keyspace.RoleLearner}
	_, err := s.commitCommand(rangestate.Command{ChangeReplicas: &rangestate.ChangeReplicas{
		ConfigVersion: descriptor.ConfigVersion, Replicas: append(slices.Clone(descriptor.Replicas), learner),
	}})
	return err
}

// BeginHotCompaction checkpoints the range, and plans a rewrite of its largest hot table, which the result executes.
func (m *Manager) BeginHotCompaction(rangeID keyspace.RangeID) (finishCompaction func() error) {
	s := m.findReplica(rangeID)
	m.haltOnError("flush", m.flushReplicas(m.Scheduler.NewYielder(), s))
	var job *hotCompaction
	s.runWithReplica(func(r *replica.Replica) {
		version := r.GetDurableHot().Version.Acquire()
		largest := slices.MaxFunc(version.GetReferences(), func(a, b engine.Reference) int { return cmp.Compare(a.Bytes, b.Bytes) })
		job = s.newHotCompaction(version, []engine.Reference{largest})
	})
	return func() error {
		defer job.version.Release()
		m.haltOnError("flush", m.flushReplicas(m.Scheduler.NewYielder(), s))
		return m.compactHotTables([]*hotCompaction{job}, admission.Flush, stepTimeout)
	}
}

// MisnumberHotTables does what a hot compaction of release 0.5 did if it overlapped a snapshot: it gives the range's
// uploaded tables a deletion number that exceeds the list's last by excess.
func (m *Manager) MisnumberHotTables(rangeID keyspace.RangeID, excess deletion.Number) {
	s := m.findReplica(rangeID)
	m.haltOnError("flush", m.flushReplicas(m.Scheduler.NewYielder(), s))
	var record replicarecord.Hot
	s.runWithReplica(func(r *replica.Replica) {
		record = newHotRecord(r, r.GetDurableHot())
		record.References = slices.Clone(record.References)
		for index := range record.References {
			if reference := &record.References[index]; s.durableState.IsUploaded(reference.Generation, reference.Span) {
				reference.LastDeletion = record.Deletions.GetLast() + excess
			}
		}
		r.InstallHot(m.newHotTier(record), 0)
	})
	m.commitCheckpoints(nil, replicarecord.NewChange(replicarecord.HotPrefix, rangeID, &record))
}
