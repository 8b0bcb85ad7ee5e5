package multiraft

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/curlew-grid/tierkv/internal/admission"
	"github.com/curlew-grid/tierkv/internal/checkpoint"
	"github.com/curlew-grid/tierkv/internal/codec"
	"github.com/curlew-grid/tierkv/internal/diskbudget"
	"github.com/curlew-grid/tierkv/internal/engine"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/rangestate"
	"github.com/curlew-grid/tierkv/internal/replica"
	"github.com/curlew-grid/tierkv/internal/vfs"
)

var errReplicaRemoved = errors.New("the replica was removed from this node")

// installSnapshot copies the offer's tables while the replica keeps running, and then checks again and switches in one atomic checkpoint.
func (m *Manager) installSnapshot(offer snapshotOffer) (snapshotResult, error) {
	if err := m.validateOffer(&offer); err != nil {
		return snapshotResult{}, kv.NewError(kv.StatusInvalid, "snapshot from node %d: %v", offer.From, err)
	}
	w := m.getWorker(offer.State.Descriptor.ID)
	var s *slot
	w.runLocked(func() { s = w.ensureSlot(offer.State.Descriptor.ID, offer.To) })
	if s == nil {
		return snapshotResult{}, errReplicaRemoved
	}
	switch err := s.receiveSnapshot(&offer); {
	case err == nil || errors.Is(err, replica.ErrSnapshotUnneeded):
		return snapshotResult{}, nil
	case errors.Is(err, codec.ErrCorrupt):
		m.Logger.Warn("a snapshot's table is corrupt on this node's disk or the sender's", "range", s.rangeID, "sender", offer.From, "error", err)
		return snapshotResult{Corruption: err.Error()}, nil
	default:
		if errors.Is(err, replica.ErrSplitInLog) {
			m.Logger.Info("applying a split instead of the narrower snapshot", "range", s.rangeID)
		}
		// The sender makes a new offer; the router must not repeat this one.
		return snapshotResult{}, kv.NewError(kv.StatusFailed, "%v", err)
	}
}

func (m *Manager) validateOffer(offer *snapshotOffer) error {
	if offer.State == nil {
		return errors.New("the offer has no state")
	}
	if member, _ := offer.State.Descriptor.FindReplica(offer.To); member.NodeID != m.NodeID {
		return fmt.Errorf("replica %d of range %d is not on node %d", offer.To, offer.State.Descriptor.ID, m.NodeID)
	}
	if _, err := rangestate.DecodeDeduplicator(offer.Deduplication); err != nil {
		return err
	}
	return offer.State.Validate()
}

func (s *slot) receiveSnapshot(offer *snapshotOffer) error {
	m := s.worker.manager
	var localBytes int64
	err := errReplicaRemoved
	s.run(func(r *replica.Replica) {
		r.CompareTermStarts(offer.TermStarts)
		err, localBytes = r.CheckSnapshot(offer.Applied, offer.State), engine.SumLocalBytes(r.GetHot().Version.GetReferences())+r.GetMemtableBytes()
	})
	if errors.Is(err, replica.ErrConflictUnsaved) {
		// The sender repeats its offer.
		return errors.Join(err, s.saveLostWrites())
	} else if err != nil {
		return err
	}
	if err := cmp.Or(m.checkAbsorbable(m.spans.listOverlapping(offer.State.Descriptor.Span, s), offer), m.checkReplaceable(offer)); err != nil {
		return err
	}
	hot, err := m.reserveSnapshot(offer, localBytes)
	if err != nil && offer.IsRequired {
		return s.receiveIntoOverflow(offer, hot)
	} else if err != nil {
		return err
	}
	defer m.disk.ReleaseSpace(sumTableSizes(hot.References))
	if len(hot.References) == 0 {
		return s.commitSnapshot(offer, hot)
	}
	writer, err := m.engine.NewFileWriter()
	if err == nil {
		err = s.importSnapshot(offer, hot, writer, m.paceSnapshot)
	}
	// The budget knows nothing of quotas, inodes, or space that another process has just taken.
	if errors.Is(err, vfs.ErrNoSpace) && offer.IsRequired {
		hot.dropOldest(engine.CountEvictable(hot.References, offer.State))
		return s.receiveIntoOverflow(offer, hot)
	}
	return err
}

// tableImporter stores a snapshot's tables on the disk or in the bucket.
type tableImporter interface {
	ImportTable(source engine.Reference, reader io.Reader) (engine.Reference, error)
	Finish() error
	Close()
}

// importSnapshot copies the tables of hot into writer, installs them and closes writer. It calls paceChunk with the size of each chunk.
func (s *slot) importSnapshot(offer *snapshotOffer, hot hotRecord, writer tableImporter, paceChunk func(byteCount int)) (err error) {
	m := s.worker.manager
	defer writer.Close()
	paceChunk(len(offer.FirstChunk))
	stream := &snapshotStream{slot: s, offer: offer, chunk: offer.FirstChunk, chunkSize: initialChunkSize, paceChunk: paceChunk}
	imported := make([]engine.Reference, len(hot.References))
	for i, reference := range hot.References {
		if engine.RepeatsTable(hot.References, i) {
			imported[i] = reference
			imported[i].File, imported[i].Offset, imported[i].CreatedAt = imported[i-1].File, imported[i-1].Offset, imported[i-1].CreatedAt
		} else if imported[i], err = writer.ImportTable(reference, stream); err != nil {
			return cmp.Or(stream.err, err)
		}
	}
	// A failure of the bucket must not halt the node, as one of its disk does.
	if err := writer.Finish(); errors.Is(err, engine.ErrOverflowUnavailable) {
		return err
	} else if err != nil {
		return m.checkTableWrite("store a snapshot", err)
	}
	hot.References = imported
	return s.commitSnapshot(offer, hot)
}

// reserveSnapshot chooses the tables to copy: all if there is room, so that a new leader finds its data hot, and otherwise those that are not uploaded.
func (m *Manager) reserveSnapshot(offer *snapshotOffer, localBytes int64) (hotRecord, error) {
	hot := offer.Hot
	if m.disk.ReserveOptional(sumTableSizes(hot.References)) {
		return hot, nil
	}
	hot.dropOldest(engine.CountEvictable(hot.References, offer.State))
	byteCount := sumTableSizes(hot.References)
	if m.disk.ReserveSnapshot(byteCount, localBytes) {
		return hot, nil
	}
	// An upload makes the snapshot smaller. Until then the replica stores no writes, so a leader must not count on it as a voter.
	if member, _ := offer.State.Descriptor.FindReplica(offer.To); member.Role != keyspace.RoleLearner {
		m.disk.ReportShortage(diskbudget.AtLimit)
	} else {
		m.disk.ReportShortage(diskbudget.Pressure)
	}
	return hot, fmt.Errorf("node %d has no disk space for %d bytes that are not uploaded", m.NodeID, byteCount)
}

// checkAbsorbable fails unless the offer proves that every overlapped replica was merged away, and no local merge can still need it.
func (m *Manager) checkAbsorbable(overlapped []*slot, offer *snapshotOffer) error {
	for _, other := range overlapped {
		state := other.getState()
		isAbsorbable := state != nil && replica.IsMergedAwayBy(&offer.State.Descriptor, state)
		if isAbsorbable && state.FrozenBy.LeftID == offer.State.Descriptor.ID {
			isAbsorbable = replica.IsPastAttempt(offer.State, offer.Applied.Index, state.FrozenBy)
		} else if isAbsorbable {
			isAbsorbable = m.isLeftDurablyPast(state.FrozenBy)
		}
		if !isAbsorbable {
			other.run(func(r *replica.Replica) {
				other.isBlockingInstall = true
				r.CommitSplit(offer.State.Descriptor.ID)
			})
			return fmt.Errorf("the snapshot overlaps the replica of range %d", other.rangeID)
		}
	}
	return nil
}

func (s *slot) commitSnapshot(offer *snapshotOffer, hot hotRecord) error {
	m, span := s.worker.manager, offer.State.Descriptor.Span
	s.acquireLease()
	defer s.releaseLease()
	if !m.spans.reserveSpan(span) {
		return errors.New("another snapshot of the same keys is being installed")
	}
	defer m.spans.releaseSpan(span)
	absorbed := m.spans.listOverlapping(span, s)
	for _, other := range absorbed {
		if !other.lease.Acquire(1, m.getDeadline(stepTimeout)) {
			return fmt.Errorf("the overlapped replica of range %d is busy", other.rangeID)
		}
		defer other.releaseLease()
	}
	// A split can have completed before the last lease was acquired.
	if !slices.Equal(absorbed, m.spans.listOverlapping(span, s)) {
		return errors.New("the overlapped replicas changed")
	}
	if err := m.checkAbsorbable(absorbed, offer); err != nil {
		return err
	}
	job, err := s.beginInstall(offer, hot)
	if err != nil {
		return err
	}
	var removals []checkpoint.Change
	var removedKeys []keyspace.Key
	for _, other := range absorbed {
		removals = append(removals, listRemovalChanges(other.rangeID, mergedTombstone)...)
		removedKeys = append(removedKeys, other.getState().Descriptor.Span.Start)
	}
	m.commitCheckpoints([]*checkpointJob{job}, removals...)
	m.advanceWitnessedSequence()
	m.spans.replaceSpans(removedKeys, spanEntry{span: span, slot: s})
	s.run(func(r *replica.Replica) { r.InstallCheckpoint(&job.checkpoint, job.markDurable()) })
	for _, other := range absorbed {
		other.destroyReplica(mergedTombstone)
		m.metrics.absorbedReplicas.Inc()
	}
	m.metrics.installedSnapshots.Inc()
	return nil
}

func (s *slot) beginInstall(offer *snapshotOffer, hot hotRecord) (job *checkpointJob, err error) {
	err = errReplicaRemoved
	s.run(func(r *replica.Replica) {
		if err = r.CheckSnapshot(offer.Applied, offer.State); err != nil {
			return
		}
		job = &checkpointJob{slot: s, hot: hot, hasNewHot: true, checkpoint: replica.Checkpoint{
			RangeID: s.rangeID, ReplicaID: offer.To, State: offer.State, Applied: offer.Applied, Deduplication: offer.Deduplication,
			TermStarts: offer.TermStarts,
		}}
		r.BeginSnapshotInstall(&job.checkpoint)
		job.tailSequence = s.locateTail(&job.checkpoint)
		job.sequence, s.recentSequence = s.worker.lastSequence, 0
	})
	return job, err
}

// snapshotLimiter is shared by all incoming snapshots.
type snapshotLimiter struct {
	mutex sync.Mutex
	admission.RateLimiter
}

// paceSnapshot sleeps so that all incoming snapshots together stay within the snapshot rate.
func (m *Manager) paceSnapshot(byteCount int) {
	limiter, now := &m.snapshotLimiter, m.Scheduler.Now()
	limiter.mutex.Lock()
	wait := limiter.GetWait(now)
	limiter.AddCost(now, m.getTransferDuration(int64(byteCount)))
	limiter.mutex.Unlock()
	if wait > 0 {
		m.Scheduler.Sleep(wait)
	}
}
