package multiraft

import (
	"bytes"
	"slices"

	"github.com/curlew-grid/tierkv/internal/checkpoint"
	"github.com/curlew-grid/tierkv/internal/deletion"
	"github.com/curlew-grid/tierkv/internal/engine"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/replica"
)

// editHotLists durably replaces the hot lists of the replicas whose leases are free, and returns the others.
// edit runs under the worker's mutex and reports whether it changed the record. Tables are freed only after the commit (I2).
func (m *Manager) editHotLists(slots []*slot, edit func(s *slot, record *hotRecord) bool) (allBusy []*slot) {
	buffer := changeBuffers.Get().(*bytes.Buffer)
	defer recycleChangeBuffer(buffer)
	for chunk := range slices.Chunk(slots, maxFlushReplicaCount) {
		buffer.Reset()
		leased, busy := tryAcquireLeases(chunk)
		allBusy = append(allBusy, busy...)
		var changes []checkpoint.Change
		records, previous := make([]*hotRecord, len(leased)), make([]*engine.Version, len(leased))
		runOnSlots(leased, func(index int, s *slot) {
			hot := s.replica.GetDurableHot()
			if record := newHotRecord(hot.Version, hot.EvictedGenerations); edit(s, &record) {
				// Creating and releasing a Version costs cache misses for each table, so both happen outside the worker's mutex.
				records[index], previous[index] = &record, hot.Version.Acquire()
			}
		})
		yielder := m.Scheduler.NewYielder()
		for i, s := range leased {
			if records[i] != nil {
				yielder.YieldIfDue()
				records[i].pruneDeletions()
				changes = changePool.Append(changes, encodeChange(buffer, hotPrefix, s.rangeID, records[i]))
			}
		}
		if changes != nil {
			m.commitCheckpoints(nil, changes...)
			changePool.ClearAndRecycle(changes)
		}
		installed := make([]replica.HotTier, len(leased))
		for i, record := range records {
			if record != nil {
				yielder.YieldIfDue()
				installed[i] = m.newHotTier(*record)
			}
		}
		runOnSlots(leased, func(index int, s *slot) {
			if records[index] != nil {
				s.replica.InstallHot(installed[index], 0)
				installed[index].Version = nil
			}
		})
		for i, s := range leased {
			s.releaseLease()
			releaseVersions(previous[i], installed[i].Version)
		}
	}
	return allBusy
}

func releaseVersions(versions ...*engine.Version) {
	for _, version := range versions {
		if version != nil {
			version.Release()
		}
	}
}

func newHotRecord(version *engine.Version, evicted deletion.Map) hotRecord {
	return hotRecord{References: version.GetReferences(), Deletions: version.GetDeletions(), EvictedGenerations: evicted}
}

func (r *hotRecord) getEvictedGenerations() deletion.Map {
	return r.EvictedGenerations.Raise(keyspace.Span{}, deletion.Number(r.EvictedGeneration))
}

func (r *hotRecord) pruneDeletions() { r.Deletions = engine.PruneDeletions(r.Deletions, r.References) }

// dropOldest removes count references from the end of the list and returns their bytes.
func (r *hotRecord) dropOldest(count int) (byteCount int64) {
	keptCount := len(r.References) - count
	for _, reference := range r.References[keptCount:] {
		r.EvictedGenerations = r.EvictedGenerations.Raise(reference.Span, deletion.Number(reference.Generation))
		byteCount += reference.Bytes
	}
	r.References = r.References[:keptCount]
	return byteCount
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
