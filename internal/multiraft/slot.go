package multiraft

import (
	"cmp"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/consensus"
	"github.com/curlew-grid/tierkv/internal/engine"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/nodeapi"
	"github.com/curlew-grid/tierkv/internal/rangestate"
	"github.com/curlew-grid/tierkv/internal/replica"
	"github.com/curlew-grid/tierkv/internal/sched"
	"github.com/curlew-grid/tierkv/internal/wal"
)

// slot is a replica with its node's bookkeeping, and is that replica's Host. The worker's mutex guards the fields that change.
type slot struct {
	// The fields up to the start of inlineReplica are those that every event uses.
	worker                                    *worker
	rangeID                                   keyspace.RangeID
	replica                                   *replica.Replica
	isDirty, isApplyQueued                    bool
	isTicking                                 bool
	isDestroyed                               bool
	skippableTickCount                        uint8
	pendingScans                              scanFlags
	mayNeedCompaction, mayHaveEmptyReferences bool
	mayHoldRecords                            bool
	// oldestSequence is at most the first WAL record that the durable checkpoint lacks, and recentSequence at most the first
	// that the latest capture lacks. Zero means none.
	oldestSequence, recentSequence wal.Sequence
	tail                           tailLocator
	lastPersistStamp               kv.Stamp
	// unappliedBytes and memtableBytes are the replica's shares of the node's sums.
	unappliedBytes, memtableBytes int64
	inlineReplica                 replica.Replica

	// lease is held by the task that is changing the replica's checkpoint or hot list. A task that waits for a second lease takes them in key order,
	// or with a deadline.
	lease *sched.Semaphore
	// references belongs to the holder of lease.
	references engine.ReferenceBuffer
	// durableState and durableIndex are those of the last checkpoint.
	durableState *rangestate.State
	durableIndex keyspace.LogIndex

	// status and usage are what the last scans found; see scanFlags.
	status nodeapi.ReplicaStatus
	usage  tierUsage

	// route is what the directory and the peer set were last told.
	route             kv.Route
	hasDriver         bool
	isBeingRemoved    bool
	isBlockingInstall bool
	hasWaitingBacklog bool
	// tombstoneGeneration is the newest generation whose tombstones may have filled a page of a scan.
	tombstoneGeneration keyspace.Generation
	tombstoneSpan       *nodeapi.TombstoneSpan
	quorumNeeds         quorumNeeds
	// learnerDeadline is when the leader stops waiting for the learners of a membership change.
	learnerDeadline time.Time
	// boundaryHoldUntil keeps splits and merges from starving manifest edits (I4).
	boundaryHoldUntil time.Time
	// mergeBackoffUntil delays the attempt that follows an aborted merge.
	mergeBackoffUntil time.Time
	expiryHoldCount   int
	// logHoldUntil keeps the entries that the receiver of a snapshot needs next. Without them it would need another snapshot, again and again.
	logHoldUntil time.Time
}

// addSlot creates a replica from a durable checkpoint, or from an empty one.
func (w *worker) addSlot(checkpoint *replica.Checkpoint, hot replica.HotTier) *slot {
	m := w.manager
	s := &slot{
		worker: w, rangeID: checkpoint.RangeID, lease: sched.NewSemaphore(m.Scheduler, 1),
		durableState: checkpoint.State, durableIndex: checkpoint.Applied.Index, lastPersistStamp: w.getStamp(), mayNeedCompaction: true, mayHaveEmptyReferences: true,
	}
	s.replica = &s.inlineReplica
	s.replica.Initialize(s, &m.replicaOptions, &w.pool, checkpoint, hot)
	s.replica.SetFloor(w.floors[s.rangeID])
	w.slots.addSlot(s)
	index, _ := slices.BinarySearchFunc(w.sortedSlots, s, compareSlots)
	if index == len(w.sortedSlots) {
		w.sortedSlots = append(w.sortedSlots, s)
	} else {
		w.sortedSlots = slices.Concat(w.sortedSlots[:index], []*slot{s}, w.sortedSlots[index:])
	}
	s.NotifyChange()
	return s
}

func compareSlots(a, b *slot) int { return cmp.Compare(a.rangeID, b.rangeID) }

// ensureSlot returns the replica with the given ID, creating it without data if need be. It returns nil if that replica was removed,
// or while its predecessor on this node is being destroyed.
func (w *worker) ensureSlot(rangeID keyspace.RangeID, id keyspace.ReplicaID) *slot {
	s := w.slots.findSlot(rangeID)
	switch {
	case s == nil && rangeID != 0 && id != 0 && id >= w.tombstones[rangeID]:
		return w.addSlot(&replica.Checkpoint{RangeID: rangeID, ReplicaID: id}, replica.HotTier{Version: w.manager.engine.NewVersion(nil)})
	case s == nil || s.replica.GetID() > id:
		return nil
	case s.replica.GetID() < id:
		// A node holds one member of a range, so the newer member proves that this one was removed.
		s.startRemoval(id)
		return nil
	default:
		return s
	}
}

// run calls action under the worker's mutex, unless the replica is destroyed, and reports whether it did.
func (s *slot) run(action func(r *replica.Replica)) (hasRun bool) {
	s.worker.runLocked(func() {
		if hasRun = !s.isDestroyed; hasRun {
			s.prepareForAction()
			action(s.replica)
		}
	})
	return hasRun
}

// prepareForAction precedes a use of the replica by another task, which then sees all committed writes applied.
func (s *slot) prepareForAction() {
	s.pendingScans = allScans
	s.recordEvent()
	if w := s.worker; !s.isDirty {
		s.replica.ApplyDeferredWrites(&w.scratch)
		w.logGrowth += s.measureLogGrowth()
	}
}

// getState returns the applied state, or nil if the replica has no data or is destroyed.
func (s *slot) getState() (state *rangestate.State) {
	s.run(func(r *replica.Replica) { state = r.GetState() })
	return state
}

// getLeaderState is getState for a leader, and an error for any other replica.
func (s *slot) getLeaderState() (state *rangestate.State, err error) {
	s.run(func(r *replica.Replica) {
		if r.IsLeader() {
			state = r.GetState()
		}
	})
	if state == nil {
		return nil, newNotLeaderError(s.rangeID)
	}
	return state, nil
}

func newNotLeaderError(rangeID keyspace.RangeID) error {
	return kv.NewError(kv.StatusNotLeader, "this node does not lead range %d", rangeID)
}

func (s *slot) acquireLease() { s.lease.Acquire(1, time.Time{}) }
func (s *slot) releaseLease() { s.lease.Release(1) }

func (s *slot) GetTime() time.Time { return s.worker.now }

func (s *slot) GetSyncLatency(nodeID keyspace.NodeID) time.Duration {
	return s.worker.manager.getSyncLatency(nodeID)
}

// getSyncLatency is at most StallTimeout: a longer sync makes its node suspected, and no step waits for such a node.
func (m *Manager) getSyncLatency(nodeID keyspace.NodeID) time.Duration {
	if nodeID == m.NodeID {
		return min(m.log.GetRecentSyncLatency(), m.Tuning.StallTimeout)
	}
	return min(time.Duration(m.peers.GetHealth(nodeID).Report.SyncLatency)*time.Millisecond, m.Tuning.StallTimeout)
}

func (s *slot) GetJitter(limit time.Duration) time.Duration {
	return time.Duration(s.worker.manager.Scheduler.Random().Int64N(int64(limit)))
}

func (s *slot) IsAlive(nodeID keyspace.NodeID) bool { return s.worker.getNodeView(nodeID).isAlive }

func (s *slot) CanCampaign() bool {
	m := s.worker.manager
	return !m.isLeaving.Load() && !m.isDiskStalled.Load()
}

func (s *slot) GetHeadroom(nodeID keyspace.NodeID) replica.Headroom {
	return s.worker.getNodeView(nodeID).headroom
}

func (s *slot) CanUseReserve() bool {
	usage := s.worker.manager.disk.MeasureUsage()
	return usage.CanAdmitRetry()
}

func (s *slot) IsFreeingSpace(nodeID keyspace.NodeID) bool {
	return s.worker.manager.getNodeHealth(nodeID).IsFreeingSpace
}

func (s *slot) ReportUpload() { s.worker.manager.disk.ReportUpload() }

func (s *slot) IsConfirmed(voters []keyspace.NodeID) bool {
	return s.worker.manager.peers.IsConfirmed(voters)
}

func (s *slot) MayHaveStaleRecord() bool { return s.worker.manager.peers.MayHaveStaleRecord() }

func (s *slot) HasQuorumWithoutWitness(members []keyspace.Replica) bool {
	return s.worker.manager.peers.HasQuorumWithoutWitness(members)
}

func (s *slot) GetRequiredVoterCount() int {
	return s.worker.manager.System.GetSystemState().Settings.GetRequiredVoterCount()
}

func (s *slot) AdmitProposal(byteCount int64) bool {
	return s.canMembersStoreTail() && s.worker.admitter.AdmitProposal(byteCount)
}

func (s *slot) AdmitAppend(byteCount int64) bool {
	m := s.worker.manager
	return m.budget.getMemoryState() != memoryExhausted && s.GetHeadroom(m.NodeID) != replica.HeadroomNone &&
		s.worker.admitter.AdmitAppend(byteCount)
}

func (s *slot) ScheduleProcessing() {
	if !s.isDirty {
		s.isDirty = true
		s.worker.dirty = append(s.worker.dirty, s)
	}
}

func (s *slot) Persist(hardState consensus.HardState, entries []consensus.Entry) {
	w := s.worker
	w.record = appendLogUpdate(growForEntries(w.record, entries), logUpdate{rangeID: s.rangeID, replicaID: s.replica.GetID(), hardState: hardState, entries: entries})
	s.oldestSequence, s.recentSequence = cmp.Or(s.oldestSequence, w.recordFloor), cmp.Or(s.recentSequence, w.recordFloor)
	if len(entries) > 0 {
		s.tail.addMark(tailMark{entries[0].Index, w.recordFloor}, s.replica.GetApplied().Index)
	}
	s.lastPersistStamp = w.getStamp()
}

func (s *slot) AwaitSync(token replica.SyncToken) {
	s.worker.current.waiters = append(s.worker.current.waiters, syncWaiter{slot: s, token: token})
}

func (s *slot) Send(to keyspace.NodeID, envelope replica.Envelope, afterSync bool) {
	if afterSync {
		s.worker.current.outbox.addEnvelope(to, &envelope)
	} else {
		s.worker.outbox.addEnvelope(to, &envelope)
	}
}

func (s *slot) RedirectCall(call *kv.Call) {
	s.worker.callBytes -= getCallBytes(call)
	s.worker.manager.redirectCall(call, s.replica.GetRoute())
}

func (s *slot) AddMemtableBytes(delta int64) {
	m := s.worker.manager
	m.budget.memtableBytes.Add(delta)
	s.memtableBytes += delta
	s.mayHoldRecords = s.mayHoldRecords || delta > 0
	if delta > 0 && s.memtableBytes > m.Tuning.MaxMemtableSize && !m.hasLargeMemtable.Swap(true) {
		m.flushSignal.Notify()
	}
}

func (s *slot) StartMethod(call *kv.Call, state *rangestate.State) {
	s.worker.callBytes -= getCallBytes(call)
	s.worker.manager.Scheduler.Go(func() { s.runMethod(call, state) })
}

func (s *slot) StartDigest(id rangestate.DigestID, view replica.View) {
	m := s.worker.manager
	m.Scheduler.Go(func() { m.handleDigest(id, view) })
}

func (s *slot) StartSnapshot(to keyspace.Replica) {
	term := s.replica.GetTerm()
	s.worker.manager.Scheduler.Go(func() { s.runSnapshot(to, term) })
}

func (s *slot) StartBoundaryChange(change *replica.BoundaryChange) {
	s.worker.manager.Scheduler.Go(func() { s.applyBoundaryChange(change) })
}

func (s *slot) NotifyChange() {
	m, state := s.worker.manager, s.replica.GetState()
	s.pendingScans = allScans
	// The ownership token changes the system state every few seconds, but not its version.
	if state == nil || state.System == nil || state.System.Version != s.worker.systemVersion {
		s.worker.recordActivity()
	}
	if state == nil {
		return
	}
	if state.System != nil {
		m.System.SetSystemState(state.System)
		s.worker.systemVersion = state.System.Version
	}
	if s.replica.HasUnsavedDeletions() {
		s.mayNeedCompaction, s.mayHaveEmptyReferences = true, true
	}
	s.publishRoute(state)
	if !s.hasDriver && s.replica.IsLeader() && hasUnfinishedChange(state) {
		s.hasDriver, s.learnerDeadline = true, s.worker.now.Add(m.Tuning.LearnerTimeout)
		m.Scheduler.Go(s.driveChanges)
	}
}

func (s *slot) publishRoute(state *rangestate.State) {
	m, before, after := s.worker.manager, &s.route.Descriptor, &state.Descriptor
	leader, term := s.replica.GetLeaderNode(), s.replica.GetTerm()
	if !slices.Equal(before.Replicas, after.Replicas) {
		m.updatePeerSet(before.Replicas, after.Replicas)
	} else if before.Epoch == after.Epoch && before.ConfigVersion == after.ConfigVersion && before.IsManualBoundary == after.IsManualBoundary &&
		s.route.Leader == leader && s.route.Term == term {
		return
	}
	s.route = kv.Route{Descriptor: *after, Leader: leader, Term: term}
	m.Directory.Update(s.route)
}
