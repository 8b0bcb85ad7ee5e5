package multiraft

import (
	"fmt"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/hotlist"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/replication/replicarecord"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

// applyBoundaryChange makes a committed split or merge durable on this node. Only this replica's apply waits for it.
func (s *hostedReplica) applyBoundaryChange(change *replica.BoundaryChange) {
	if child := change.Result.Child; child != nil {
		s.worker.manager.waitUntilRangeIDIsFree(child)
	}
	for s.tryBoundaryChange(change) != nil {
		s.worker.manager.requestOverflowFlush(s)
		s.worker.manager.Scheduler.Sleep(fullDiskRetryInterval)
	}
}

// acquireCheckpointLockUrgently is acquireCheckpointLock for a task that requests wait for, and so for any flush that holds the checkpoint lock.
func (s *hostedReplica) acquireCheckpointLockUrgently() {
	s.worker.manager.Admission.RunUnpaced(admission.Flush, s.acquireCheckpointLock)
}

// urgentRunTime covers the flush of what has arrived since a flush ahead.
const urgentRunTime = 5 * time.Millisecond

// urgentYielder first yields after urgentRunTime, since on a busy node each yield takes milliseconds.
type urgentYielder struct {
	scheduler sched.Scheduler
	yielder   sched.Yielder
	startTime time.Time
}

func (m *Manager) newUrgentYielder() sched.Yielder {
	return &urgentYielder{scheduler: m.Scheduler, yielder: m.Scheduler.NewYielder(), startTime: m.Scheduler.Now()}
}

func (y *urgentYielder) YieldIfDue() {
	if y.scheduler.Now().Sub(y.startTime).Abs() >= urgentRunTime {
		y.yielder.YieldIfDue()
	}
}

// tryBoundaryChange fails only if the disk is full.
func (s *hostedReplica) tryBoundaryChange(change *replica.BoundaryChange) error {
	m := s.worker.manager
	s.acquireCheckpointLockUrgently()
	defer s.releaseCheckpointLock()
	var job *checkpointJob
	s.runWithReplica(func(r *replica.Replica) {
		if r.GetBoundaryChange() == change {
			job = s.beginCheckpoint()
		}
	})
	if job == nil {
		return nil
	}
	defer job.view.Release()
	// The snapshot that makes a replica enclosing holds its checkpoint lock.
	dropsChild := change.Result.Child != nil && m.spans.isEnclosing(s)
	if dropsChild {
		// The replicas inside its span need not hold all keys of the child (I15). No later entry concerns those keys.
		if err := m.lastCopies.DetachCopy(s, change.Position.Index); err != nil {
			return err
		}
	}
	closeFile, err := m.writeMemtables([]*checkpointJob{job}, m.newUrgentYielder())
	if err != nil {
		return err
	}
	defer closeFile()
	if change.Result.NeedsRight {
		m.applyMerge(job, change)
	} else {
		m.applySplit(job, change, dropsChild)
	}
	return nil
}

func (m *Manager) applySplit(parent *checkpointJob, change *replica.BoundaryChange, dropsChild bool) {
	parentState, childState := change.Result.State, change.Result.Child
	jobs := []*checkpointJob{parent}
	entries := []spanEntry{{span: parentState.Descriptor.Span, hostedReplica: parent.hostedReplica}}
	var child *checkpointJob
	if !dropsChild {
		child = m.beginChildCheckpoint(childState)
	}
	if child != nil {
		defer child.hostedReplica.releaseCheckpointLock()
		defer child.view.Release()
		defer m.passFloorToChild(parent.hostedReplica, child.hostedReplica, childState.Descriptor)()
		child.checkpoint.State, child.checkpoint.Applied, child.checkpoint.Deduplication = childState, replica.InitialPosition, parent.checkpoint.Deduplication
		child.hot = parent.hot
		child.hot.ClipToSpan(childState.Descriptor.Span)
		child.setReferences(hotlist.SetLastIndex(child.hot.References, replica.InitialPosition.Index))
		jobs, entries = append(jobs, child), append(entries, spanEntry{span: childState.Descriptor.Span, hostedReplica: child.hostedReplica})
	}
	parent.checkpoint.AdvancePast(change, parentState)
	parent.hot.ClipToSpan(parentState.Descriptor.Span)
	parent.hasNewHot = true
	m.commitCheckpoints(jobs)
	m.spans.replaceSpans(nil, entries...)

	// The child comes first, so that the parent's redirects find its route.
	var isLeader, isInSplitTerm, isConfirmed, mayBeInLostLog bool
	parent.hostedReplica.runWithReplica(func(r *replica.Replica) {
		isLeader, isInSplitTerm, isConfirmed = r.IsLeader(), r.GetTerm() == change.Position.Term, r.IsConfirmed()
		mayBeInLostLog = r.MayBeInLostLog(change.Position.Term)
	})
	if child != nil {
		m.haltOnError("copy deduplication records", child.checkpoint.DecodeRecords())
		child.hostedReplica.runWithReplica(func(r *replica.Replica) {
			r.InitializeFromSplit(&child.checkpoint, child.markDurable(), isConfirmed)
			if !mayBeInLostLog {
				r.SkipTermGap()
			}
			if isLeader && isInSplitTerm {
				r.InheritLeadership()
			} else if isLeader {
				r.Campaign()
			}
		})
	}
	parent.hostedReplica.runWithReplica(func(r *replica.Replica) { r.FinishBoundaryChange(&parent.checkpoint, parent.markDurable()) })
	if isLeader {
		m.metrics.splits.Inc()
	}
}

// beginChildCheckpoint locks and captures the local member of a split's child, which may have voted already.
// It returns nil if the child has since been moved off this node or merged away, in which case its half is dropped here.
func (m *Manager) beginChildCheckpoint(state *rangestate.State) (job *checkpointJob) {
	member, _ := state.Descriptor.FindReplicaOnNode(m.NodeID)
	w := m.getWorker(state.Descriptor.ID)
	var s *hostedReplica
	w.runLocked(func() { s = w.ensureReplica(state.Descriptor.ID, member.ID) })
	if s == nil {
		return nil
	}
	s.acquireCheckpointLock()
	if !s.runWithReplica(func(*replica.Replica) { job = s.beginCheckpoint() }) {
		s.releaseCheckpointLock()
		return nil
	}
	if job.checkpoint.State != nil {
		panic(fmt.Sprintf("range %d has data on node %d before its parent's split", s.rangeID, m.NodeID))
	}
	return job
}

func (m *Manager) applyMerge(left *checkpointJob, change *replica.BoundaryChange) {
	attempt := left.checkpoint.State.Merge.Attempt
	rightReplica := m.findReplica(attempt.RightID)
	var right *checkpointJob
	if rightReplica != nil {
		rightReplica.acquireCheckpointLockUrgently()
		defer rightReplica.releaseCheckpointLock()
		rightReplica.runWithReplica(func(*replica.Replica) { right = rightReplica.beginCheckpoint() })
	}
	if right == nil || right.checkpoint.State == nil || right.checkpoint.State.FrozenBy != attempt || len(right.view.Memtables) > 0 {
		// The entry proves that awaitFrozen succeeded here. No log records that answer, so no floor covers it (I11).
		m.peers.RetireRolledBackDisk(fmt.Sprintf("node %d lacks the frozen replica of range %d that it reported to range %d", m.NodeID, attempt.RightID, attempt.LeftID))
		m.Scheduler.NewSignal().Wait(time.Time{})
	}
	defer right.view.Release()
	leftState, rightState := left.checkpoint.State, right.checkpoint.State
	// A frozen range has not recorded the term gaps since its freeze.
	rightState = rightState.AdvanceFrozenFeedEpoch(leftState.Merge, change.Position.Term, engine.CountStoredChanges(right.hot.References, rightState.OpenGeneration))
	merged := rangestate.Merge(leftState, rightState)
	left.checkpoint.AdvancePast(change, merged)
	m.haltOnError("merge deduplication records", left.checkpoint.MergeDeduplication(&right.checkpoint))
	left.setReferences(hotlist.SetLastIndex(hotlist.MergeReferences(left.hot.References, right.hot.References, merged), change.Position.Index))
	left.hot.NeedsBackfill = left.hot.NeedsBackfill || right.hot.NeedsBackfill
	left.hot.Deletions = deletion.Concatenate(left.hot.Deletions, right.hot.Deletions)
	left.hot.AddUnverified(right.hot.UnverifiedGenerations, &right.hot)
	left.hot.EvictedGenerations = deletion.Concatenate(
		left.hot.EvictedGenerations.Clip(leftState.Descriptor.Span), right.hot.EvictedGenerations.Clip(rightState.Descriptor.Span))
	m.commitCheckpoints([]*checkpointJob{left}, replicarecord.ListRemovalChanges(attempt.RightID, replicarecord.MergedTombstone)...)
	m.spans.replaceSpans([]keyspace.Key{right.checkpoint.State.Descriptor.Span.Start}, spanEntry{span: merged.Descriptor.Span, hostedReplica: left.hostedReplica})
	left.hostedReplica.runWithReplica(func(r *replica.Replica) {
		r.FinishBoundaryChange(&left.checkpoint, left.markDurable())
		if r.IsLeader() {
			m.metrics.merges.Inc()
		}
	})
	rightReplica.destroyReplica(replicarecord.MergedTombstone)
}
