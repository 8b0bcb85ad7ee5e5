package multiraft

import (
	"bytes"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/invariant"
	"github.com/curlew-grid/tierkv/internal/replication/hotlist"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/replication/replicarecord"
	"github.com/curlew-grid/tierkv/internal/storage/checkpoint"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

// editHotLists durably replaces the hot lists of the replicas whose checkpoint locks are free, and returns the others.
// edit runs under the worker's mutex and reports whether it changed the record. Tables are freed only after the commit (I2).
func (m *Manager) editHotLists(hostedReplicas []*hostedReplica, edit func(s *hostedReplica, record *replicarecord.Hot) bool) (allBusy []*hostedReplica) {
	buffer := changeBuffers.Get().(*bytes.Buffer)
	defer recycleChangeBuffer(buffer)
	for chunk := range slices.Chunk(hostedReplicas, maxFlushReplicaCount) {
		buffer.Reset()
		locked, busy := tryAcquireCheckpointLocks(chunk)
		allBusy = append(allBusy, busy...)
		var changes []checkpoint.Change
		records, previous := make([]*replicarecord.Hot, len(locked)), make([]*engine.Version, len(locked))
		runOnReplicas(locked, func(index int, s *hostedReplica) {
			hot := s.replica.GetDurableHot()
			record := newHotRecord(s.replica, hot)
			before := record.GetList()
			if edit(s, &record) {
				hotlist.RequireValidEdit(before, record.GetList(), s.durableState)
				if record.UnjudgedDropCount != 0 {
					invariant.Fail("I15", "range %d drops %d tables without a decision", s.rangeID, record.UnjudgedDropCount)
				}
				// Creating and releasing a Version costs cache misses for each table, so both happen outside the worker's mutex.
				records[index], previous[index] = &record, hot.Version.Acquire()
			}
		})
		yielder := m.Scheduler.NewYielder()
		for i, s := range locked {
			if records[i] != nil {
				yielder.YieldIfDue()
				records[i].PruneDeletions()
				changes = changePool.Append(changes, replicarecord.EncodeChange(buffer, replicarecord.HotPrefix, s.rangeID, records[i]))
			}
		}
		if changes != nil {
			m.commitCheckpoints(nil, changes...)
			changePool.ClearAndRecycle(changes)
		}
		installed := make([]replica.HotTier, len(locked))
		for i, record := range records {
			if record != nil {
				yielder.YieldIfDue()
				installed[i] = m.newHotTier(*record)
			}
		}
		runOnReplicas(locked, func(index int, s *hostedReplica) {
			if records[index] != nil {
				s.replica.InstallHot(installed[index], 0)
				installed[index].Version = nil
			}
		})
		for i, s := range locked {
			s.releaseCheckpointLock()
			releaseVersions(previous[i], installed[i].Version)
			yielder.YieldIfDue()
		}
	}
	return allBusy
}

// newHotRecord returns the record of hot, which is a tier of r.
func newHotRecord(r *replica.Replica, hot replica.HotTier) replicarecord.Hot {
	record := replicarecord.NewHot(hot.Version, hot.EvictedGenerations)
	record.NeedsBackfill, record.UnverifiedGenerations, record.BackfillStart = hot.NeedsBackfill, hot.UnverifiedGenerations, r.GetBackfillStart()
	record.DiffersFromBucket = hot.DiffersFromBucket
	return record
}

func releaseVersions(versions ...*engine.Version) {
	for _, version := range versions {
		if version != nil {
			version.Release()
		}
	}
}

// sumTableSizes counts adjacent references to one table once, as a snapshot sends them.
func sumTableSizes(references []engine.Reference) (byteCount int64) {
	for i := range references {
		if !engine.RepeatsTable(references, i) {
			byteCount += references[i].Info.Size
		}
	}
	return byteCount
}
