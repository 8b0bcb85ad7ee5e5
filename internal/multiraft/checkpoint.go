package multiraft

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/admission"
	"github.com/curlew-grid/tierkv/internal/bytepool"
	"github.com/curlew-grid/tierkv/internal/checkpoint"
	"github.com/curlew-grid/tierkv/internal/consensus"
	"github.com/curlew-grid/tierkv/internal/engine"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/rangestate"
	"github.com/curlew-grid/tierkv/internal/replica"
	"github.com/curlew-grid/tierkv/internal/sched"
	"github.com/curlew-grid/tierkv/internal/table"
	"github.com/curlew-grid/tierkv/internal/wal"
)

// fullDiskRetryInterval is the pause between flushes that found the disk full.
const fullDiskRetryInterval = 200 * time.Millisecond

// checkpointJob is the next checkpoint of a replica whose lease the task holds.
type checkpointJob struct {
	slot       *slot
	checkpoint replica.Checkpoint
	view       replica.View
	// sequence is the last WAL record that the checkpoint includes, and tailSequence the result of locateTail.
	sequence, tailSequence wal.Sequence
	// hot starts as the current list; writeMemtables and boundary changes replace it.
	hot           hotRecord
	hasNewHot     bool
	isFollower    bool
	previousState *rangestate.State
	// preparedHot, if set, is the result of markDurable, created in advance so that the worker need not wait for it.
	preparedHot replica.HotTier
}

// beginCheckpoint captures the replica under its worker's mutex. Between two batches, everything that it persisted is at or before the worker's last sequence.
func (s *slot) beginCheckpoint() *checkpointJob {
	capture := s.replica.BeginCheckpoint()
	tailSequence := s.locateTail(&capture.Checkpoint)
	s.recentSequence = 0
	job := checkpointJobs.Get().(*checkpointJob)
	*job = checkpointJob{
		slot: s, checkpoint: capture.Checkpoint, view: capture.View, sequence: s.worker.lastSequence, previousState: s.durableState,
		hot: newHotRecord(capture.View.Hot, capture.View.EvictedGenerations), hasNewHot: s.replica.HasUnsavedDeletions(),
		tailSequence: tailSequence, isFollower: s.isFollower(),
	}
	return job
}

var checkpointJobs = sync.Pool{New: func() any { return new(checkpointJob) }}

// releaseJob ends a job whose checkpoint no replica or other job has taken over.
func (j *checkpointJob) releaseJob() {
	releaseVersions(j.preparedHot.Version)
	j.view.Release()
	bytepool.Recycle(j.checkpoint.Deduplication)
	consensus.RecycleEntries(j.checkpoint.Entries)
	*j = checkpointJob{}
	checkpointJobs.Put(j)
}

func (j *checkpointJob) setReferences(references []engine.Reference) {
	j.hot.References, j.hasNewHot = references, true
}

// markDurable runs under the worker's mutex after the commit, and returns the hot tier for the replica.
func (j *checkpointJob) markDurable() replica.HotTier {
	s := j.slot
	s.durableState, s.durableIndex, s.oldestSequence = j.checkpoint.State, j.checkpoint.Applied.Index, s.recentSequence
	if len(j.checkpoint.Entries) > 0 {
		s.oldestSequence = j.tailSequence
	}
	s.mayNeedCompaction = s.mayNeedCompaction || j.hasNewHot
	s.mayHaveEmptyReferences = s.mayHaveEmptyReferences || j.hasNewHot
	if hot := j.preparedHot; hot.Version != nil {
		j.preparedHot.Version = nil
		return hot
	}
	return s.worker.manager.newHotTier(j.hot)
}

func (m *Manager) newHotTier(record hotRecord) replica.HotTier {
	version := m.engine.NewVersion(record.References).AttachDeletions(record.Deletions)
	return replica.HotTier{Version: version, EvictedGenerations: record.getEvictedGenerations()}
}

// writeMemtables writes the jobs' memtables into one synced file and adds the tables to the jobs' hot lists.
// The caller calls closeFile once the lists are installed. It fails only if the disk is full. The caller then gives up the jobs and their leases,
// which eviction needs.
func (m *Manager) writeMemtables(jobs []*checkpointJob, yielder sched.Yielder) (closeFile func(), err error) {
	if !slices.ContainsFunc(jobs, func(job *checkpointJob) bool { return len(job.view.Memtables) > 0 }) {
		return func() {}, nil
	}
	writer, err := m.engine.NewFileWriter()
	if err == nil {
		if err = m.addMemtables(writer, jobs, yielder); err == nil {
			return writer.Close, nil
		}
		writer.Close()
	}
	return nil, m.checkTableWrite("flush memtables", err)
}

// addMemtables writes all sealed memtables before all open ones. They are evicted an upload apart, so alternating them
// would take a hole in the file for each replica.
func (m *Manager) addMemtables(writer *engine.FileWriter, jobs []*checkpointJob, yielder sched.Yielder) error {
	writer.SetYielder(yielder)
	createdAt := m.Scheduler.Now().UnixNano()
	for _, isSealed := range []bool{true, false} {
		for _, job := range jobs {
			for index := range slices.Backward(job.view.Memtables) {
				memtable := &job.view.Memtables[index]
				if (memtable.GetGeneration() < job.view.State.OpenGeneration) != isSealed {
					continue
				}
				memtable.SortInSteps(yielder.YieldIfDue)
				if err := job.addTable(writer, memtable, createdAt); err != nil {
					return err
				}
			}
		}
	}
	m.metrics.flushBytes.Add(float64(writer.GetSize()))
	return writer.Finish()
}

// addTable writes memtable, and makes it the newest table of the job's hot list.
func (j *checkpointJob) addTable(writer *engine.FileWriter, memtable *engine.MemtableSnapshot, createdAt int64) error {
	// A follower reads its tables, and answers the scans that prefixes serve, only after a change of leader.
	writer.SetOmitsPrefixes(j.isFollower)
	writer.SetBypassesCache(j.isFollower)
	span := j.view.State.Descriptor.Span
	entries := memtable.SortEntries(span, table.Forward)
	reference, isEmpty, err := writer.AddTable(entries, memtable.GetGeneration(), span, createdAt)
	if err == nil && !isEmpty {
		reference.LastDeletion, reference.OldestWriteAt = j.hot.Deletions.GetLast(), memtable.GetOldestWriteTime()
		j.setReferences(j.slot.references.PrependReferences([]engine.Reference{reference}, j.hot.References))
	}
	return err
}

var changePool bytepool.Sized[checkpoint.Change]

// commitCheckpoints makes the jobs and further changes durable, atomically.
func (m *Manager) commitCheckpoints(jobs []*checkpointJob, changes ...checkpoint.Change) {
	yielder, buffer := m.Scheduler.NewYielder(), changeBuffers.Get().(*bytes.Buffer)
	defer recycleChangeBuffer(buffer)
	changes = append(changePool.Take(len(changes)+3*len(jobs)), changes...)
	defer func() { changePool.ClearAndRecycle(changes) }()
	record := new(raftRecord)
	for _, job := range jobs {
		yielder.YieldIfDue()
		// If the WAL lost a sequence that a checkpoint names, it would reuse it for a record that recovery then skips.
		m.haltOnError("sync the WAL", m.log.WaitSynced(job.sequence))
		saved := &job.checkpoint
		*record = *newRaftRecord(saved, job.sequence)
		if len(saved.Entries) > 0 {
			record.TailSequence, record.TailLength = job.tailSequence, uint32(len(saved.Entries))
		}
		changes = append(changes, encodeChange(buffer, raftPrefix, saved.RangeID, record))
		if saved.State != job.previousState {
			changes = append(changes, encodeChange(buffer, statePrefix, saved.RangeID, saved.State))
		}
		if job.hasNewHot {
			job.hot.pruneDeletions()
			changes = append(changes, encodeChange(buffer, hotPrefix, saved.RangeID, &job.hot))
		}
	}
	m.haltOnError("write checkpoints", m.Checkpoints.Commit(changes))
}

// advanceWitnessedSequence makes a change that only the checkpoints hold count in the WAL sequence, by which peers detect a disk that was rolled back (I11).
func (m *Manager) advanceWitnessedSequence() {
	m.haltOnError("sync the WAL", m.log.WaitSynced(m.logCheckpointSequence()))
}

// logCheckpointSequence appends a WAL record by which recovery detects checkpoints that are older than the WAL.
func (m *Manager) logCheckpointSequence() wal.Sequence {
	return m.log.Append(binary.AppendUvarint([]byte{checkpointSequenceTag}, uint64(m.Checkpoints.GetSyncedSequence())))
}

// flushLeased checkpoints replicas whose leases the caller holds, and releases the leases. It fails only if the disk is full.
func (m *Manager) flushLeased(slots []*slot, yielder sched.Yielder) error {
	for _, s := range slots {
		defer s.releaseLease()
	}
	jobs := beginCheckpoints(slots)
	defer func() {
		for _, job := range jobs {
			job.releaseJob()
		}
	}()
	closeFile, err := m.writeMemtables(jobs, yielder)
	if err != nil {
		return err
	}
	defer closeFile()
	m.finishCheckpoints(jobs)
	return nil
}

// beginCheckpoints captures the leased replicas that are not destroyed.
func beginCheckpoints(slots []*slot) []*checkpointJob {
	jobs := make([]*checkpointJob, len(slots))
	runOnSlots(slots, func(index int, s *slot) { jobs[index] = s.beginCheckpoint() })
	return slices.DeleteFunc(jobs, func(job *checkpointJob) bool { return job == nil })
}

// finishCheckpoints commits and installs jobs whose hot lists include their memtables.
func (m *Manager) finishCheckpoints(jobs []*checkpointJob) {
	if len(jobs) == 0 {
		return
	}
	m.commitCheckpoints(jobs)
	slots := make([]*slot, len(jobs))
	for index, job := range jobs {
		slots[index], job.preparedHot = job.slot, m.newHotTier(job.hot)
	}
	runOnSlots(slots, func(index int, s *slot) {
		s.replica.InstallHot(jobs[index].markDurable(), len(jobs[index].view.Memtables))
	})
}

// tryFlush checkpoints, into one file, the replicas whose leases are free, and reports whether it flushed all.
func (m *Manager) tryFlush(slots []*slot) bool {
	leased, busy := tryAcquireLeases(slots)
	return m.flushLeased(leased, m.Admission.NewPacer(admission.Flush)) == nil && len(busy) == 0
}

func tryAcquireLeases(slots []*slot) (leased, busy []*slot) {
	for _, s := range slots {
		if s.lease.TryAcquire(1) {
			leased = append(leased, s)
		} else {
			busy = append(busy, s)
		}
	}
	return leased, busy
}

// flushReplicas returns once everything that the replicas had applied before the call is in their checkpoints. It fails only if the disk is full.
func (m *Manager) flushReplicas(yielder sched.Yielder, slots ...*slot) error {
	for chunk := range slices.Chunk(slots, maxFlushReplicaCount) {
		for len(chunk) > 0 {
			// Waiting for one lease while holding no other cannot deadlock.
			chunk[0].acquireLease()
			leased, busy := tryAcquireLeases(chunk[1:])
			if err := m.flushLeased(append(leased, chunk[0]), yielder); err != nil {
				return kv.NewError(kv.StatusDiskLimit, "node %d: %v", m.NodeID, err)
			}
			chunk = busy
		}
	}
	return nil
}
