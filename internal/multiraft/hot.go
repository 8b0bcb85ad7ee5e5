package multiraft

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/checkpoint"
	"github.com/curlew-grid/tierkv/internal/engine"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/nodeapi"
	"github.com/curlew-grid/tierkv/internal/rangestate"
)

const (
	// maxCompactionBytes ends a file of hot compaction outputs.
	maxCompactionBytes = 32 << 20
	evictTimeout       = 5 * time.Second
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
		records := make([]*hotRecord, len(leased))
		runOnSlots(leased, func(index int, s *slot) {
			hot := s.replica.GetHot()
			if record := (hotRecord{References: hot.Version.GetReferences(), EvictedGeneration: hot.EvictedGeneration}); edit(s, &record) {
				records[index] = &record
			}
		})
		yielder := m.Scheduler.NewYielder()
		for i, s := range leased {
			if records[i] != nil {
				yielder.YieldIfDue()
				changes = append(changes, encodeChange(buffer, hotPrefix, s.rangeID, records[i]))
			}
		}
		if changes != nil {
			m.commitCheckpoints(nil, changes...)
		}
		runOnSlots(leased, func(index int, s *slot) {
			if records[index] != nil {
				s.replica.InstallHot(m.newHotTier(*records[index]), 0)
			}
		})
		for _, s := range leased {
			s.releaseLease()
		}
	}
	return allBusy
}

// dropOldest removes count references from the end of the list and returns their bytes.
func (r *hotRecord) dropOldest(count int) (byteCount int64) {
	keptCount := len(r.References) - count
	for _, reference := range r.References[keptCount:] {
		r.EvictedGeneration = max(r.EvictedGeneration, reference.Generation)
		byteCount += reference.Bytes
	}
	r.References = r.References[:keptCount]
	return byteCount
}

// countExpired returns how many of the oldest references state allows to be evicted and were created at or before cutoff.
func countExpired(references []engine.Reference, state *rangestate.State, cutoff int64) int {
	if len(references) == 0 || references[len(references)-1].CreatedAt > cutoff {
		return 0
	}
	count, evictableCount := 0, engine.CountEvictable(references, state)
	for count < evictableCount && references[len(references)-1-count].CreatedAt <= cutoff {
		count++
	}
	return count
}

// runEvictor evicts uploaded tables by age and by disk use, and measures the backlog.
func (m *Manager) runEvictor() {
	var idle nodeapi.ScanPacer
	for {
		if !m.evictionSignal.Wait(m.getDeadline(m.Tuning.MaintenanceInterval)) && idle.ShouldSkip(m) {
			continue
		}
		cutoff := m.Scheduler.Now().Add(-m.System.GetSystemState().Settings.HotRetention).UnixNano()
		usage := m.measureTierUsage()
		// Evicted tables count as stored until the file system has freed them, which can take seconds.
		use := m.measureDiskUse()
		use.storedBytes -= m.engine.GetReleasedBytes()
		if byteCount := m.getEvictionTarget(use); byteCount > 0 {
			cutoff = max(cutoff, m.findEvictionCutoff(byteCount))
		}
		var evictedBytes int64
		if usage.evictableSince <= cutoff {
			evictedBytes, _ = m.evictTables(cutoff, func(s *slot) bool { return s.usage.evictableSince <= cutoff })
		}
		m.budget.backlogBytes.Store(usage.backlogBytes)
		m.pendingBytes.Store(usage.pendingBytes)
		m.maxRunCount.Store(usage.runCount)
		// Tables that a full disk keeps from being evicted do not matter here, since writes are refused then anyway.
		m.budget.evictableBytes.Store(max(usage.evictableBytes-evictedBytes, 0))
		// Workers signal after every batch while the disk is above the threshold, even if nothing is evictable,
		// and freed extents leave the allocated bytes only a moment later.
		m.Scheduler.Sleep(m.Tuning.MaintenanceInterval / 5)
	}
}

// findEvictionCutoff returns the creation time up to which evictable tables hold byteCount bytes.
func (m *Manager) findEvictionCutoff(byteCount int64) int64 {
	// The tables of one flush share their creation time.
	bytesByTime := map[int64]int64{}
	m.visitSelectedSlots(func(s *slot) bool { return s.usage.evictableSince != math.MaxInt64 }, func(s *slot) {
		references := s.replica.GetHot().Version.GetReferences()
		// A table goes only with all older ones, whose creation times may be later if they came from another clock.
		createdAt := int64(math.MinInt64)
		for _, reference := range slices.Backward(references[len(references)-countExpired(references, s.replica.GetState(), math.MaxInt64):]) {
			createdAt = max(createdAt, reference.CreatedAt)
			bytesByTime[createdAt] += reference.Bytes
		}
	})
	for _, createdAt := range slices.Sorted(maps.Keys(bytesByTime)) {
		if byteCount -= bytesByTime[createdAt]; byteCount <= 0 {
			return createdAt
		}
	}
	return math.MaxInt64
}

// evictTables evicts the tables up to cutoff in the replicas that have data and that isSelected accepts.
func (m *Manager) evictTables(cutoff int64, isSelected func(s *slot) bool) (evictedBytes int64, hasReachedAll bool) {
	var slots, staleSlots []*slot
	m.visitSelectedSlots(isSelected, func(s *slot) {
		if s.replica.GetState() == nil {
			return
		}
		references := s.replica.GetHot().Version.GetReferences()
		if count := countExpired(references, s.replica.GetState(), cutoff); count > 0 {
			slots = append(slots, s)
			// Only the durable state counts (I2), so an upload that no checkpoint records yet needs one first.
			if countExpired(references, s.durableState, cutoff) < count {
				staleSlots = append(staleSlots, s)
			}
		}
	})
	hasReachedAll = true
	for chunk := range slices.Chunk(staleSlots, maxFlushReplicaCount) {
		hasReachedAll = m.tryFlush(chunk) && hasReachedAll
	}
	busy := m.editHotLists(slots, func(s *slot, record *hotRecord) bool {
		count := countExpired(record.References, s.durableState, cutoff)
		evictedBytes += record.dropOldest(count)
		return count > 0
	})
	m.metrics.evictedBytes.Add(float64(evictedBytes))
	return evictedBytes, hasReachedAll && len(busy) == 0
}

func (m *Manager) evictSpan(request nodeapi.EvictRequest) (kv.Empty, error) {
	isSelected := func(s *slot) bool {
		return s.route.Descriptor.ID != 0 && s.route.Descriptor.Span.Overlaps(request.Span)
	}
	var slots []*slot
	hasApplied := m.waitUntil(evictTimeout, func() bool {
		hasApplied := true
		slots = slots[:0]
		m.visitSlots(func(s *slot) {
			if index, isListed := request.AppliedIndexes[s.rangeID]; isListed && s.replica.GetApplied().Index < index {
				hasApplied = false
			}
			if isSelected(s) {
				slots = append(slots, s)
			}
		})
		return hasApplied
	})
	if !hasApplied {
		return kv.Empty{}, kv.NewError(kv.StatusRetry, "node %d has not applied the uploads of %s", m.NodeID, request.Span)
	}
	if err := m.flushReplicas(slots...); err != nil {
		return kv.Empty{}, err
	}
	isEvicted := func() bool {
		_, hasReachedAll := m.evictTables(math.MaxInt64, isSelected)
		return hasReachedAll
	}
	if !m.waitUntil(evictTimeout, isEvicted) {
		return kv.Empty{}, kv.NewError(kv.StatusRetry, "replicas of %s on node %d are busy", request.Span, m.NodeID)
	}
	for _, s := range slots {
		if state := s.getState(); state != nil {
			m.cold.Load().DropCachedBlocks(state.Manifest)
		}
	}
	return kv.Empty{}, nil
}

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

// sumTableSizes counts adjacent references to one table once, as a snapshot sends them.
func sumTableSizes(references []engine.Reference) (byteCount int64) {
	for i := range references {
		if !engine.RepeatsTable(references, i) {
			byteCount += references[i].Info.Size
		}
	}
	return byteCount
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
