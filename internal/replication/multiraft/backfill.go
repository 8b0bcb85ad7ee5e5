package multiraft

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/hotlist"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/replication/replicarecord"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

// A snapshot may leave out the uploaded tables, so that the replica counts toward its range's redundancy sooner. The
// replica is then cold, until a backfill has put another member's older tables at the old end of its list.

// backfillTimeout bounds the wait for one backfill. The transfer itself may continue past it.
const backfillTimeout = 10 * time.Minute

var (
	// sendBackfillMethod makes a member offer its tables to a cold replica, and returns once that has installed them.
	sendBackfillMethod = kv.NewCommand[backfillRequest, backfillResponse](
		"node.send_backfill", kv.ForNodes, kv.AuditName, kv.FenceByField("Replica"), kv.MetadataMemory)

	errBackfillObsolete = errors.New("the replica has changed since the backfill was requested")
)

type backfillRequest struct {
	RangeID keyspace.RangeID `cbor:"1,keyasint"`
	Replica keyspace.Replica `cbor:"2,keyasint"`
	// EvictedGenerations are the cold replica's.
	EvictedGenerations deletion.Map `cbor:"3,keyasint,omitzero"`
	// StartIndex is that of its replica.BackfillStart.
	StartIndex keyspace.LogIndex `cbor:"4,keyasint,omitempty"`
}

type backfillResponse struct {
	// IsCold means that the member has sent nothing, since it needs a backfill too.
	IsCold bool `cbor:"1,keyasint,omitempty"`
}

// isLacking reports whether the cold replica may lack writes of reference.
func (q *backfillRequest) isLacking(reference engine.Reference) bool {
	return deletion.Number(reference.Generation) <= q.EvictedGenerations.FindMax(reference.Span)
}

// requestBackfill asks the other voters, followers first, until one has sent its tables.
func (s *hostedReplica) requestBackfill() error {
	m := s.worker.manager
	var request backfillRequest
	var sources []keyspace.NodeID
	s.runWithReplica(func(r *replica.Replica) {
		if r.GetState() == nil || !r.GetHot().NeedsBackfill {
			return
		}
		descriptor := &r.GetState().Descriptor
		request = backfillRequest{s.rangeID, keyspace.Replica{ID: r.GetID(), NodeID: m.NodeID}, r.GetHot().EvictedGenerations, r.BeginBackfill().Index}
		for _, member := range descriptor.Replicas {
			switch {
			case member.NodeID == m.NodeID || member.Role == keyspace.RoleLearner:
			case member.NodeID == r.GetLeaderNode():
				sources = append(sources, member.NodeID)
			default:
				sources = slices.Insert(sources, 0, member.NodeID)
			}
		}
	})
	if request.RangeID == 0 {
		return nil
	}
	defer s.runWithReplica((*replica.Replica).EndBackfill)
	var lastErr error
	for _, nodeID := range sources {
		if err := s.checkBackfillSource(nodeID); err != nil {
			lastErr = cmp.Or(lastErr, err)
		} else if response, err := s.callBackfillSource(nodeID, request); err != nil {
			lastErr = err
		} else if !response.IsCold {
			return nil
		}
	}
	if lastErr != nil {
		return lastErr
	}
	return s.finishBackfill(&request, nil, nil)
}

// checkBackfillSource also fails for a former member, which gets no heartbeats and so counts as alive.
func (s *hostedReplica) checkBackfillSource(nodeID keyspace.NodeID) error {
	if state := s.getState(); state == nil || !slices.Contains(state.Descriptor.ListNodes(), nodeID) || !s.worker.manager.IsNodeAlive(nodeID) {
		return fmt.Errorf("node %d is suspected, or no longer a member", nodeID)
	}
	return nil
}

// callBackfillSource stops waiting once the source has failed, since the router would repeat the call until backfillTimeout.
func (s *hostedReplica) callBackfillSource(nodeID keyspace.NodeID, request backfillRequest) (backfillResponse, error) {
	m := s.worker.manager
	outcome, deadline := sched.NewFuture[backfillResponse](m.Scheduler), m.getDeadline(backfillTimeout)
	m.Scheduler.Go(func() { outcome.Resolve(router.CallNode(m.Router, sendBackfillMethod, nodeID, request, deadline)) })
	for {
		if _, _ = outcome.Wait(m.getDeadline(m.Tuning.MaintenanceInterval)); outcome.IsResolved() {
			return outcome.Wait(time.Time{})
		}
		if err := s.checkBackfillSource(nodeID); err != nil {
			return backfillResponse{}, err
		}
	}
}

func (m *Manager) sendBackfill(request backfillRequest) (response backfillResponse, err error) {
	s := m.findReplica(request.RangeID)
	if s == nil {
		return response, fmt.Errorf("node %d has no replica of range %d", m.NodeID, request.RangeID)
	}
	if response.IsCold, err = m.checkCold(request.RangeID); err == nil && !response.IsCold {
		err = s.offerBackfill(&request)
	}
	if err != nil {
		// A wrapped status would make the router repeat the call, instead of the caller asking the next member.
		err = kv.NewError(kv.StatusFailed, "%v", err)
	}
	return response, err
}

func (s *hostedReplica) offerBackfill(request *backfillRequest) error {
	m := s.worker.manager
	s.waitUntilApplied(request.StartIndex)
	var needsFlush bool
	var trimmedIndex keyspace.LogIndex
	var trimmed deletion.Map
	var loadCount uint32
	s.runWithReplica(func(r *replica.Replica) {
		needsFlush = r.HasSealedMemtable() || r.HasUnsavedDeletions()
		trimmedIndex, trimmed, loadCount = r.GetApplied().Index, r.GetHot().Version.GetDeletions(), r.GetLoadCount()
	})
	if needsFlush {
		if err := m.flushReplicas(m.Admission.NewPacer(admission.Flush), s); err != nil {
			return err
		}
	}
	s.trimTables(func(reference engine.Reference, version *engine.Version) bool {
		return request.isLacking(reference) && (isShared(reference) || version.GetDeletions().OverlapsSpan(reference.Span, reference.LastDeletion))
	})
	offer := raftSnapshotOffer{ID: snapshotID(m.Scheduler.Random().Uint64()), From: m.NodeID, To: request.Replica.ID, Backfill: request}
	var view replica.View
	s.runWithReplica(func(r *replica.Replica) {
		if r.CanCombineTables() && !r.GetHot().NeedsBackfill && r.GetLoadCount() == loadCount {
			view, offer.Applied = r.AcquireView().IncludeUnverified(), r.GetApplied()
		}
	})
	if view.State == nil {
		return errSnapshotAbandoned
	}
	defer view.Release()
	// Range deletions can be more frequent than trims, so the receiver applies the later ones itself.
	offer.TrimmedIndex = trimmedIndex
	span := view.State.Descriptor.Span
	source := &snapshotSource{rangeID: s.rangeID, version: view.Hot}
	source.references = slices.DeleteFunc(slices.Clone(view.Hot.GetReferences()), func(reference engine.Reference) bool {
		return !request.isLacking(reference) || reference.IsDeletedBy(view.Hot.GetDeletions())
	})
	// Every write of a lacking generation must be applied, and in a table.
	lastLacking := keyspace.Generation(request.EvictedGenerations.FindMax(span))
	isLacking := func(memtable engine.MemtableSnapshot) bool { return memtable.GetGeneration() <= lastLacking }
	if view.State.OpenGeneration <= lastLacking || slices.ContainsFunc(view.Memtables, isLacking) ||
		!hotlist.IsSelfContained(source.references, trimmed) {
		return fmt.Errorf("the tables of range %d on node %d are incomplete or have deleted keys", s.rangeID, m.NodeID)
	}
	offer.BackfillSpan, offer.Hot = span, replicarecord.Hot{
		References: source.references, EvictedGenerations: view.EvictedGenerations,
		UnverifiedGenerations: view.UnverifiedGenerations, HasUnverifiedField: true, DiffersFromBucket: view.DiffersFromBucket,
	}
	m.outgoingSnapshots.setSource(offer.ID, source)
	defer m.outgoingSnapshots.setSource(offer.ID, nil)
	return m.offerSnapshot(request.Replica.NodeID, offer, source, func() bool { return m.IsNodeAlive(request.Replica.NodeID) })
}

// installBackfill is installSnapshot for an offer with Backfill set.
func (m *Manager) installBackfill(offer *raftSnapshotOffer) (snapshotResult, error) {
	err := errReplicaRemoved
	if s := m.findReplica(offer.Backfill.RangeID); s != nil {
		err = s.receiveBackfill(offer)
	}
	switch {
	case errors.Is(err, codec.ErrCorrupt):
		return snapshotResult{Corruption: err.Error()}, nil
	case err != nil:
		return snapshotResult{}, kv.NewError(kv.StatusFailed, "%v", err)
	}
	return snapshotResult{}, nil
}

// waitUntilApplied gives a follower time to learn of a commit, with the next append or heartbeat.
func (s *hostedReplica) waitUntilApplied(index keyspace.LogIndex) {
	s.worker.manager.waitUntil(stepTimeout, func() (hasApplied bool) {
		return !s.runWithReplica(func(r *replica.Replica) { hasApplied = r.GetApplied().Index >= index }) || hasApplied
	})
}

func (s *hostedReplica) receiveBackfill(offer *raftSnapshotOffer) error {
	m := s.worker.manager
	s.waitUntilApplied(offer.Applied.Index)
	isUsable := false
	if s.runWithReplica(func(r *replica.Replica) { isUsable = canUseBackfill(r, offer.Backfill, offer) }); !isUsable {
		return errBackfillObsolete
	}
	// The stored list must not reflect a log entry that the rest of the checkpoint lacks.
	if err := m.flushReplicas(m.Admission.NewPacer(admission.Flush), s); err != nil {
		return err
	}
	// A disk without room would soon evict the tables again.
	byteCount := sumTableSizes(offer.Hot.References)
	if byteCount == 0 {
		return s.finishBackfill(offer.Backfill, offer, nil)
	} else if !m.disk.ReserveOptional(byteCount) {
		if state := s.getState(); state == nil {
			return errReplicaRemoved
		} else if err := m.lastCopies.CheckOmission(state, &offer.Hot, offer.Backfill.EvictedGenerations); err != nil {
			return err
		}
		return s.finishBackfill(offer.Backfill, offer, nil)
	}
	defer m.disk.ReleaseSpace(byteCount)
	writer, err := s.newResumingWriter(offer)
	if err != nil {
		return err
	}
	defer writer.Close()
	imported, err := s.importTables(offer, offer.Hot.References, writer, m.paceBackfill)
	if err != nil {
		return err
	}
	return s.finishBackfill(offer.Backfill, offer, imported)
}

// canUseBackfill reports whether r has applied the entries of offer's tables, has kept the range deletions whose keys
// they may hold, and has evicted nothing since request. offer may be nil.
func canUseBackfill(r *replica.Replica, request *backfillRequest, offer *raftSnapshotOffer) bool {
	if !r.CanCombineTables() || r.GetID() != request.Replica.ID || !r.GetHot().NeedsBackfill ||
		engine.HasOverflowTable(r.GetHot().Version.GetReferences()) ||
		!bytes.Equal(codec.Marshal(r.GetHot().EvictedGenerations), codec.Marshal(request.EvictedGenerations)) {
		return false
	}
	start := r.GetBackfillStart()
	return offer == nil || r.GetState().Descriptor.Span == offer.BackfillSpan &&
		start != nil && start.Index <= cmp.Or(offer.TrimmedIndex, offer.Applied.Index) && replica.PrecedesPosition(offer.Applied, r.GetApplied(), r.GetTermStarts())
}

// finishBackfill ends the replica's cold state, and adds imported, which are the tables of offer or none.
func (s *hostedReplica) finishBackfill(request *backfillRequest, offer *raftSnapshotOffer, imported []engine.Reference) error {
	m, err := s.worker.manager, errBackfillObsolete
	addTables := func(_ *hostedReplica, record *replicarecord.Hot) bool {
		if !canUseBackfill(s.replica, request, offer) {
			return false
		}
		if record.NeedsBackfill, err = false, nil; len(imported) > 0 {
			for i := range imported {
				imported[i].LastDeletion = record.BackfillStart.LastDeletion
			}
			if offer.Hot.UnverifiedGenerations.CountSpans() > 0 {
				record.AddUnverified(record.EvictedGenerations.Clip(offer.BackfillSpan), &offer.Hot)
			}
			record.References, record.EvictedGenerations = slices.Concat(record.References, imported), offer.Hot.EvictedGenerations
		}
		return true
	}
	if m.waitUntil(stepTimeout, func() bool { return len(m.editHotLists([]*hostedReplica{s}, addTables)) == 0 }); err == nil {
		m.metrics.backfillBytes.Add(float64(sumTableSizes(imported)))
		m.lastCopies.RequestVerification()
	}
	return err
}
