package multiraft

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/hotlist"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/replication/replicarecord"
	"github.com/curlew-grid/tierkv/internal/storage/checkpoint"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
	"github.com/curlew-grid/tierkv/internal/storage/wal"
)

// fullDiskRetryInterval is the pause between flushes that found the disk full.
const fullDiskRetryInterval = 200 * time.Millisecond

// checkpointJob is the next checkpoint of a replica whose checkpoint lock the task holds.
type checkpointJob struct {
	hostedReplica *hostedReplica
	checkpoint    replica.Checkpoint
	view          replica.View
	// sequence is the last WAL record that the checkpoint includes, and tailSequence the result of locateTail.
	sequence, tailSequence wal.Sequence
	// hot starts as the current list; writeMemtables and boundary changes replace it.
	hot           replicarecord.Hot
	hasNewHot     bool
	isFollower    bool
	previousState *rangestate.State
	// preparedHot, if set, is the result of markDurable, created in advance so that the worker need not wait for it.
	preparedHot replica.HotTier
}

// beginCheckpoint captures the replica under its worker's mutex. Between two batches, everything that it persisted is at or before the worker's last sequence.
func (s *hostedReplica) beginCheckpoint() *checkpointJob {
	return s.newCheckpointJob(s.replica.BeginCheckpoint())
}

func (s *hostedReplica) newCheckpointJob(capture replica.Capture) *checkpointJob {
	tailSequence := s.locateTail(&capture.Checkpoint)
	s.recentSequence = 0
	job := checkpointJobs.Get().(*checkpointJob)
	*job = checkpointJob{
		hostedReplica: s, checkpoint: capture.Checkpoint, view: capture.View, sequence: s.worker.lastSequence, previousState: s.durableState,
		hot: newHotRecord(s.replica, s.replica.GetHot()), hasNewHot: s.replica.HasUnsavedDeletions(),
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
	s := j.hostedReplica
	s.durableState, s.durableIndex, s.oldestSequence = j.checkpoint.State, j.checkpoint.Applied.Index, s.recentSequence
	s.durableTerm = j.checkpoint.Applied.Term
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

func (m *Manager) newHotTier(record replicarecord.Hot) replica.HotTier {
	return describeHotTier(m.engine.NewVersion(record.References), &record)
}

// describeHotTier takes the version of the references of record.
func describeHotTier(version *engine.Version, record *replicarecord.Hot) replica.HotTier {
	return replica.HotTier{
		Version: version.AttachDeletions(record.Deletions), EvictedGenerations: record.GetEvictedGenerations(),
		NeedsBackfill: record.NeedsBackfill, UnverifiedGenerations: record.UnverifiedGenerations, DiffersFromBucket: record.DiffersFromBucket,
	}
}

var changePool bytepool.Sized[checkpoint.Change]

// commitCheckpoints makes the jobs and further changes durable, atomically.
func (m *Manager) commitCheckpoints(jobs []*checkpointJob, changes ...checkpoint.Change) {
	yielder, buffer := m.Scheduler.NewYielder(), changeBuffers.Get().(*bytes.Buffer)
	defer recycleChangeBuffer(buffer)
	changes = append(changePool.Take(len(changes)+3*len(jobs)), changes...)
	defer func() { changePool.ClearAndRecycle(changes) }()
	record := new(replicarecord.Raft)
	for _, job := range jobs {
		yielder.YieldIfDue()
		// If the WAL lost a sequence that a checkpoint names, it would reuse it for a record that recovery then skips.
		m.haltOnError("sync the WAL", m.log.WaitSynced(job.sequence))
		saved := &job.checkpoint
		*record = *replicarecord.NewRaft(saved, job.sequence)
		if len(saved.Entries) > 0 {
			record.TailSequence, record.TailLength = job.tailSequence, uint32(len(saved.Entries))
		}
		changes = append(changes, replicarecord.EncodeChange(buffer, replicarecord.RaftPrefix, saved.RangeID, record))
		if saved.State != job.previousState {
			changes = append(changes, replicarecord.EncodeChange(buffer, replicarecord.StatePrefix, saved.RangeID, saved.State))
		}
		if job.hasNewHot {
			hotlist.RequireValidList(job.hot.GetList(), saved.State)
			job.hot.PruneDeletions()
			changes = append(changes, replicarecord.EncodeChange(buffer, replicarecord.HotPrefix, saved.RangeID, &job.hot))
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

// flushLockedReplicas checkpoints replicas whose checkpoint locks the caller holds, and releases the checkpoint locks. It fails only if the disk is full.
func (m *Manager) flushLockedReplicas(hostedReplicas []*hostedReplica, yielder sched.Yielder) error {
	for _, s := range hostedReplicas {
		defer s.releaseCheckpointLock()
	}
	jobs := beginCheckpoints(hostedReplicas, yielder)
	m.includeUnchangedRecords(jobs)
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
func beginCheckpoints(hostedReplicas []*hostedReplica, yielder sched.Yielder) []*checkpointJob {
	jobs, records := make([]*checkpointJob, len(hostedReplicas)), make([]*rangestate.RecordSnapshot, len(hostedReplicas))
	runOnReplicas(hostedReplicas, func(index int, s *hostedReplica) {
		capture := s.replica.BeginFlush()
		jobs[index], records[index] = s.newCheckpointJob(capture), capture.Records
	})
	for index, snapshot := range records {
		if snapshot != nil {
			jobs[index].checkpoint.Deduplication = snapshot.Encode(yielder.YieldIfDue)
		}
	}
	return slices.DeleteFunc(jobs, func(job *checkpointJob) bool { return job == nil })
}

// finishCheckpoints commits and installs jobs whose hot lists include their memtables.
func (m *Manager) finishCheckpoints(jobs []*checkpointJob) {
	if len(jobs) == 0 {
		return
	}
	m.commitCheckpoints(jobs)
	hostedReplicas := make([]*hostedReplica, len(jobs))
	for index, job := range jobs {
		hostedReplicas[index], job.preparedHot = job.hostedReplica, m.newHotTier(job.hot)
	}
	runOnReplicas(hostedReplicas, func(index int, s *hostedReplica) {
		s.replica.InstallHot(jobs[index].markDurable(), len(jobs[index].view.Memtables))
	})
}

// tryFlush checkpoints, into one file, the replicas whose checkpoint locks are free, and reports whether it flushed all.
func (m *Manager) tryFlush(hostedReplicas []*hostedReplica) bool {
	locked, busy := tryAcquireCheckpointLocks(hostedReplicas)
	return m.flushLockedReplicas(locked, m.Admission.NewPacer(admission.Flush)) == nil && len(busy) == 0
}

func tryAcquireCheckpointLocks(hostedReplicas []*hostedReplica) (locked, busy []*hostedReplica) {
	for _, s := range hostedReplicas {
		if s.checkpointLock.TryAcquire(1) {
			locked = append(locked, s)
		} else {
			busy = append(busy, s)
		}
	}
	return locked, busy
}

// flushReplicas returns once everything that the replicas had applied before the call is in their checkpoints. It fails only if the disk is full.
func (m *Manager) flushReplicas(yielder sched.Yielder, hostedReplicas ...*hostedReplica) error {
	for chunk := range slices.Chunk(hostedReplicas, maxFlushReplicaCount) {
		for len(chunk) > 0 {
			// Waiting for one checkpoint lock while holding no other cannot deadlock.
			chunk[0].acquireCheckpointLock()
			locked, busy := tryAcquireCheckpointLocks(chunk[1:])
			if err := m.flushLockedReplicas(append(locked, chunk[0]), yielder); err != nil {
				return kv.NewError(kv.StatusDiskLimit, "node %d: %v", m.NodeID, err)
			}
			chunk = busy
		}
	}
	return nil
}

// changeBuffers hold the values of one commit.
var changeBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func recycleChangeBuffer(buffer *bytes.Buffer) {
	if buffer.Reset(); buffer.Cap() <= maxKeptBufferBytes {
		changeBuffers.Put(buffer)
	}
}
