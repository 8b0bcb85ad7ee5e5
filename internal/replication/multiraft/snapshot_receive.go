package multiraft

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/hotlist"
	"github.com/curlew-grid/tierkv/internal/replication/lastcopy"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/replication/replicarecord"
	"github.com/curlew-grid/tierkv/internal/storage/checkpoint"
	"github.com/curlew-grid/tierkv/internal/storage/diskbudget"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

var errReplicaRemoved = errors.New("the replica was removed from this node")

// installSnapshot copies the offer's tables while the replica keeps running, and then checks again and switches in one atomic checkpoint.
func (m *Manager) installSnapshot(offer raftSnapshotOffer) (snapshotResult, error) {
	if offer.Backfill != nil {
		return m.installBackfill(&offer)
	}
	if err := m.validateOffer(&offer); err != nil {
		return snapshotResult{}, kv.NewError(kv.StatusInvalid, "snapshot from node %d: %v", offer.From, err)
	}
	if err := m.checkOfferedLineage(offer.State); err != nil {
		return snapshotResult{}, kv.NewError(kv.StatusFailed, "%v", err)
	}
	offer.Hot.RepairDeletionNumbers(offer.State)
	w := m.getWorker(offer.State.Descriptor.ID)
	var s *hostedReplica
	w.runLocked(func() { s = w.ensureReplica(offer.State.Descriptor.ID, offer.To) })
	if s == nil {
		return snapshotResult{}, errReplicaRemoved
	}
	switch err := s.receiveSnapshot(&offer); {
	case err == nil || errors.Is(err, replica.ErrSnapshotUnneeded):
		isCold, _ := m.checkCold(s.rangeID)
		return snapshotResult{IsCold: isCold}, nil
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

func (m *Manager) validateOffer(offer *raftSnapshotOffer) error {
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

func (s *hostedReplica) receiveSnapshot(offer *raftSnapshotOffer) error {
	m := s.worker.manager
	var localBytes int64
	err := errReplicaRemoved
	s.runWithReplica(func(r *replica.Replica) {
		if offer.From != m.NodeID && !s.oldCopyFilter.admitSender(m.peers, r, offer.From, offer.State.Descriptor.Replicas) {
			err = errors.New("the node's disk is not confirmed for the snapshot's voters")
			return
		}
		r.CompareTermStarts(offer.TermStarts)
		err, localBytes = r.CheckSnapshot(offer.Applied, offer.State), engine.SumLocalBytes(r.GetHot().Version.GetReferences())+r.GetMemtableBytes()
	})
	if errors.Is(err, replica.ErrConflictUnsaved) {
		// The sender repeats its offer.
		return errors.Join(err, s.saveLostWrites(offer.TermStarts))
	} else if err != nil {
		return err
	}
	overlapped := m.spans.listOverlapping(offer.State.Descriptor.Span, s)
	offer.enclosing = m.listEnclosing(overlapped, offer)
	replaced := listReplaced(overlapped, offer)
	if err := cmp.Or(m.checkAbsorbable(replaced, offer), m.checkReplaceable(offer)); err != nil {
		return err
	}
	for _, other := range replaced {
		// A recovery makes its offers locally, and only after it has read what they replace.
		if offer.From == m.NodeID {
			break
		} else if err := other.compareAncestors(); err != nil {
			return err
		} else if err := m.lastCopies.ExportMergedReplica(other, false); err != nil {
			return err
		}
	}
	if len(overlapped) == 0 && s.getState() == nil && !offer.IsRequired && !s.HasRangeSpace() {
		return m.refuseSnapshot(offer, "the checkpoint of another range")
	}
	if newer, base := s.planIncrement(offer); base != nil {
		defer base.version.Release()
		if m.disk.ReserveOptional(sumTableSizes(newer)) {
			defer m.disk.ReleaseSpace(sumTableSizes(newer))
			offer.base = base
			if err := s.importToDisk(offer, replicarecord.Hot{References: newer}); !errors.Is(err, vfs.ErrNoSpace) {
				return err
			}
			offer.base = nil
		}
	}
	hot, err := m.reserveSnapshot(offer, localBytes)
	if err != nil {
		// The reservation counts these tables a second time.
		s.takePartialSnapshot().releaseTables()
	}
	if err != nil && offer.IsRequired {
		return s.receiveIntoOverflow(offer, hot)
	} else if err != nil {
		return err
	}
	defer m.disk.ReleaseSpace(sumTableSizes(hot.References))
	// A voter's snapshot removes no other member, and a backfill makes this check itself.
	if member, _ := offer.State.Descriptor.FindReplica(offer.To); member.Role == keyspace.RoleLearner &&
		!hot.NeedsBackfill && len(hot.References) < len(offer.Hot.References) {
		if err := m.lastCopies.CheckOmission(offer.State, &offer.Hot, hot.EvictedGenerations); err != nil {
			return err
		}
	}
	if offer.base = s.planRetention(offer, hot); offer.base != nil {
		defer offer.base.version.Release()
		// Tables that have deleted keys are rewritten.
		if m.disk.ReserveOptional(sumTableSizes(hot.References)) {
			defer m.disk.ReleaseSpace(sumTableSizes(hot.References))
			if err := s.importToDisk(offer, hot); !errors.Is(err, vfs.ErrNoSpace) {
				return err
			}
		}
		offer.base = nil
	}
	err = s.importToDisk(offer, hot)
	// The budget knows nothing of quotas, inodes, or space that another process has just taken.
	if errors.Is(err, vfs.ErrNoSpace) && offer.IsRequired {
		hot.DropOldest(hotlist.CountEvictable(hot.References, offer.State))
		return s.receiveIntoOverflow(offer, hot)
	}
	return err
}

func (s *hostedReplica) importToDisk(offer *raftSnapshotOffer, hot replicarecord.Hot) error {
	m := s.worker.manager
	if len(hot.References) == 0 {
		return s.commitSnapshot(offer, hot)
	}
	writer, err := s.newResumingWriter(offer)
	if err != nil {
		return err
	}
	return s.importSnapshot(offer, hot, writer, m.paceSnapshot)
}

// tableImporter stores a snapshot's tables on the disk or in the bucket.
type tableImporter interface {
	ImportTable(source engine.Reference, reader io.Reader) (engine.Reference, error)
	Finish() error
	Close()
}

// importSnapshot copies the tables of hot into writer, installs them and closes writer. It calls paceChunk with the size of each chunk.
func (s *hostedReplica) importSnapshot(offer *raftSnapshotOffer, hot replicarecord.Hot, writer tableImporter, paceChunk func(byteCount int)) (err error) {
	defer writer.Close()
	if hot.References, err = s.importTables(offer, hot.References, writer, paceChunk); err != nil {
		return err
	}
	if offer.base != nil && !hotlist.IsSelfContained(hot.References, hot.Deletions) {
		return s.commitWithoutDeletedKeys(offer, hot)
	}
	return s.commitSnapshot(offer, hot)
}

// importTables copies references, which are the first of offer, into writer, finishes it and returns their new positions.
func (s *hostedReplica) importTables(
	offer *raftSnapshotOffer, references []engine.Reference, writer tableImporter, paceChunk func(byteCount int),
) (imported []engine.Reference, err error) {
	paceChunk(len(offer.FirstChunk))
	stream := &snapshotStream{
		hostedReplica: s, offer: offer, chunk: offer.FirstChunk, chunkSize: initialChunkSize, paceChunk: paceChunk, size: sumTableSizes(references),
	}
	imported = make([]engine.Reference, len(references))
	for i, reference := range references {
		if reference.LastIndex = offer.Applied.Index; engine.RepeatsTable(references, i) {
			imported[i] = reference
			imported[i].File, imported[i].Offset, imported[i].CreatedAt = imported[i-1].File, imported[i-1].Offset, imported[i-1].CreatedAt
		} else if imported[i], err = writer.ImportTable(reference, stream); err != nil {
			return nil, cmp.Or(stream.err, err)
		}
	}
	// A failure of the bucket must not halt the node, as one of its disk does.
	if err := writer.Finish(); errors.Is(err, engine.ErrOverflowUnavailable) {
		return nil, err
	} else if err != nil {
		return nil, s.worker.manager.checkTableWrite("store a snapshot", err)
	}
	return imported, nil
}

// reserveSnapshot chooses the tables to copy: only those that are not uploaded if the offer allows a backfill or the disk lacks room, and otherwise all.
func (m *Manager) reserveSnapshot(offer *raftSnapshotOffer, localBytes int64) (replicarecord.Hot, error) {
	hot := offer.Hot
	if count := hotlist.CountEvictable(hot.References, offer.State); offer.MaySkipUploaded && count > 0 {
		hot.DropOldest(count)
		hot.NeedsBackfill = true
	}
	if m.disk.ReserveOptional(sumTableSizes(hot.References)) {
		return hot, nil
	}
	hot.DropOldest(hotlist.CountEvictable(hot.References, offer.State))
	byteCount := sumTableSizes(hot.References)
	if m.disk.ReserveSnapshot(byteCount, localBytes) {
		return hot, nil
	}
	return hot, m.refuseSnapshot(offer, fmt.Sprintf("%d bytes that are not uploaded", byteCount))
}

// refuseSnapshot reports that the disk lacks space for content.
func (m *Manager) refuseSnapshot(offer *raftSnapshotOffer, content string) error {
	// An upload makes the snapshot smaller. Until then the replica stores no writes, so a leader must not count on it as a voter.
	if member, _ := offer.State.Descriptor.FindReplica(offer.To); member.Role != keyspace.RoleLearner {
		m.disk.ReportShortage(diskbudget.AtLimit)
	} else {
		m.disk.ReportShortage(diskbudget.Pressure)
	}
	return fmt.Errorf("node %d has no disk space for %s", m.NodeID, content)
}

// checkAbsorbable fails unless the offer proves that every overlapped replica was merged away, and no local merge can still need it.
func (m *Manager) checkAbsorbable(overlapped []*hostedReplica, offer *raftSnapshotOffer) error {
	for _, other := range overlapped {
		state := other.getState()
		isAbsorbable := state != nil && replica.IsMergedAwayBy(&offer.State.Descriptor, state)
		if isAbsorbable && state.FrozenBy.LeftID == offer.State.Descriptor.ID {
			isAbsorbable = replica.IsPastAttempt(offer.State, offer.Applied.Index, state.FrozenBy)
		} else if isAbsorbable {
			isAbsorbable = m.isLeftDurablyPast(state.FrozenBy)
		}
		if !isAbsorbable {
			other.runWithReplica(func(r *replica.Replica) {
				other.isBlockingInstall = true
				r.CommitSplit(offer.State.Descriptor.ID)
			})
			return fmt.Errorf("the snapshot overlaps the replica of range %d", other.rangeID)
		}
	}
	return nil
}

func (s *hostedReplica) commitSnapshot(offer *raftSnapshotOffer, hot replicarecord.Hot) error {
	m, span := s.worker.manager, offer.State.Descriptor.Span
	for _, replaced := range s.listCopyHolders(listReplaced(m.spans.listOverlapping(span, s), offer), offer) {
		lastcopy.FlushUploadedMemtables(replaced)
	}
	s.acquireCheckpointLock()
	defer s.releaseCheckpointLock()
	if !m.spans.reserveSpan(span) {
		return errors.New("another snapshot of the same keys is being installed")
	}
	defer m.spans.releaseSpan(span)
	overlapped := m.spans.listOverlapping(span, s)
	for _, other := range overlapped {
		if !other.checkpointLock.Acquire(1, m.getDeadline(stepTimeout)) {
			return fmt.Errorf("the overlapped replica of range %d is busy", other.rangeID)
		}
		defer other.releaseCheckpointLock()
	}
	// A split can have completed before the last checkpoint lock was acquired.
	if !slices.Equal(overlapped, m.spans.listOverlapping(span, s)) {
		return errors.New("the overlapped replicas changed")
	}
	absorbed := listReplaced(overlapped, offer)
	if err := m.checkAbsorbable(absorbed, offer); err != nil {
		return err
	}
	if offer.base != nil {
		hot = offer.base.addTables(hot.References)
	}
	var removedCopies lastcopy.RemovedCopies
	replacement := lastcopy.Replacement{State: offer.State, EvictedGenerations: offer.Hot.GetEvictedGenerations()}
	for _, replaced := range s.listCopyHolders(absorbed, offer) {
		removedCopies = append(removedCopies, m.lastCopies.CaptureRemovedCopy(replaced, &replacement)...)
	}
	job, err := s.beginInstall(offer, hot)
	if err != nil {
		removedCopies.Release()
		return err
	}
	var removals []checkpoint.Change
	var removedKeys []keyspace.Key
	for _, other := range absorbed {
		removals = append(removals, replicarecord.ListRemovalChanges(other.rangeID, replicarecord.MergedTombstone)...)
		removedKeys = append(removedKeys, other.getState().Descriptor.Span.Start)
	}
	m.commitRemovals([]*checkpointJob{job}, removals, removedCopies)
	m.advanceWitnessedSequence()
	m.spans.replaceSpans(removedKeys, spanEntry{span: span, hostedReplica: s})
	s.runWithReplica(func(r *replica.Replica) { r.InstallCheckpoint(&job.checkpoint, job.markDurable()) })
	for _, other := range absorbed {
		other.destroyReplica(replicarecord.MergedTombstone)
		m.metrics.absorbedReplicas.Inc()
	}
	if m.metrics.installedSnapshots.Inc(); offer.base != nil && offer.base.isIncrement {
		m.metrics.incrementalSnapshots.Inc()
	} else if offer.base != nil {
		m.metrics.retainingSnapshots.Inc()
	}
	return nil
}

func (s *hostedReplica) beginInstall(offer *raftSnapshotOffer, hot replicarecord.Hot) (job *checkpointJob, err error) {
	err = errReplicaRemoved
	s.runWithReplica(func(r *replica.Replica) {
		if err = r.CheckSnapshot(offer.Applied, offer.State); err != nil {
			return
		} else if offer.base != nil && !r.CanCombineTables() {
			err = errBaseUnusable
			return
		}
		job = &checkpointJob{hostedReplica: s, hot: hot, hasNewHot: true, checkpoint: replica.Checkpoint{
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
	// lastSnapshotTime is that of the last chunk that was not a backfill's.
	lastSnapshotTime time.Time
}

// paceSnapshot sleeps so that all incoming snapshots together stay within the snapshot rate.
func (m *Manager) paceSnapshot(byteCount int) { m.paceTransfer(byteCount, false) }

func (m *Manager) paceTransfer(byteCount int, isBackfill bool) {
	limiter, now := &m.snapshotLimiter, m.Scheduler.Now()
	limiter.mutex.Lock()
	wait := limiter.GetWait(now)
	if !isBackfill {
		limiter.lastSnapshotTime = now.Add(wait)
	}
	limiter.AddCost(now, m.getTransferDuration(int64(byteCount)))
	limiter.mutex.Unlock()
	if wait > 0 {
		m.Scheduler.Sleep(wait)
	}
}
