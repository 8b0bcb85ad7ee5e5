package multiraft

import (
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/replication/replicarecord"
)

// A split is lost if its range has continued from a disk that was rolled back to before it. The witness of that rollback
// still has the child and its descendants. They overlap the ranges that serve, and can have their IDs and higher epochs.

// discardLostDescendants exports and empties the replicas that descend from a split of parent which its leader lacks.
// The two logs differ at conflictIndex, and leaderTermStarts may expose an earlier difference. The caller holds parent's checkpoint lock.
func (m *Manager) discardLostDescendants(parent keyspace.Descriptor, conflictIndex keyspace.LogIndex, leaderTermStarts []consensus.Position) error {
	lostSplits := map[rangestate.SplitRecord]bool{}
	isLost := func(split rangestate.SplitRecord) bool {
		return lostSplits[split] || split.ParentID == parent.ID && (split.Index >= conflictIndex || replica.IsSplitExcludedBy(leaderTermStarts, split))
	}
	routes := lostRoutes{Span: parent.Span, MaxEpoch: parent.Epoch}
	defer func() {
		if routes.key != "" {
			m.Scheduler.Go(func() { m.replaceLostRoutes(routes) })
		}
	}()
	// A descendant can apply a further split until it is discarded.
	for parent.Span.End != "" {
		var descendants []*hostedReplica
		// An ancestor precedes its descendants in key order, and links those whose lineage is too short to name parent.
		for _, s := range m.spans.listOverlapping(keyspace.Span{Start: parent.Span.End}, nil) {
			if state := s.getState(); state != nil && slices.ContainsFunc(state.Lineage, isLost) {
				descendants, lostSplits[state.Lineage[len(state.Lineage)-1]] = append(descendants, s), true
			}
		}
		if len(descendants) == 0 {
			break
		}
		// After a crash, the remaining ones are still linked.
		for _, s := range slices.Backward(descendants) {
			if err := s.discardLostReplica(&routes); err != nil {
				return err
			}
		}
	}
	return nil
}

// discardLostReplica exports the replica's hot data, adds its route to routes, and replaces it by a replica without data.
// A tombstone would also exclude the range that has, or will get, the same ID.
func (s *hostedReplica) discardLostReplica(routes *lostRoutes) error {
	w, m := s.worker, s.worker.manager
	s.acquireCheckpointLock()
	defer s.releaseCheckpointLock()
	var capture replica.Capture
	empty := &checkpointJob{checkpoint: replica.Checkpoint{RangeID: s.rangeID}}
	isPresent := s.runWithReplica(func(r *replica.Replica) {
		r.Suspend()
		capture, empty.checkpoint.ReplicaID, empty.sequence = r.CaptureState(), r.GetID(), w.lastSequence
	})
	if !isPresent {
		return nil
	}
	defer capture.View.Release()
	if err := m.lastCopies.ExportCapture(&capture, true); err != nil {
		return err
	}
	descriptor := &capture.View.State.Descriptor
	m.commitCheckpoints([]*checkpointJob{empty}, replicarecord.NewChange(replicarecord.StatePrefix, s.rangeID, nil), replicarecord.NewChange(replicarecord.HotPrefix, s.rangeID, nil), routes.addRange(capture.View.State))
	m.spans.replaceSpans([]keyspace.Key{descriptor.Span.Start})
	s.runWithReplica(func(*replica.Replica) {
		s.unregisterReplica()
		w.addReplica(&empty.checkpoint, m.newHotTier(replicarecord.Hot{}))
	})
	m.Logger.Error("exported and discarded a replica of a split that its parent has lost", "range", s.rangeID, "span", descriptor.Span)
	return nil
}

// checkOfferedLineage fails if a local replica and the offered state are on different sides of a rollback.
// Only the conflict in their common ancestor decides which side is lost.
func (m *Manager) checkOfferedLineage(offered *rangestate.State) (err error) {
	checkReplica := func(s *hostedReplica, hasConflict func(*replica.Replica) bool) {
		if s == nil {
			return
		}
		s.runWithReplica(func(r *replica.Replica) {
			if hasConflict(r) {
				err = fmt.Errorf("range %d descends from a split that conflicts with the replica of range %d on node %d", offered.Descriptor.ID, s.rangeID, m.NodeID)
			}
		})
	}
	checkReplica(m.findReplica(offered.Descriptor.ID), func(r *replica.Replica) bool { return r.IsInOtherGroup(offered.Lineage.GetGroupID()) })
	for _, split := range offered.Lineage {
		checkReplica(m.findReplica(split.ParentID), func(r *replica.Replica) bool { return r.ContradictsSplit(split) })
	}
	for _, s := range m.spans.listOverlapping(offered.Descriptor.Span, nil) {
		checkReplica(s, func(r *replica.Replica) bool {
			return r.GetState() != nil && r.GetState().Lineage.HasConflictWith(offered.Lineage)
		})
	}
	return err
}

// compareAncestors precedes the removal of a replica that no merge has frozen. It discards the replica if its split is lost,
// and fails while a conflict in an ancestor may still show that.
func (s *hostedReplica) compareAncestors() error {
	state := s.getState()
	if state == nil || state.IsFrozen() {
		return nil
	}
	for _, split := range state.Lineage {
		if ancestor := s.worker.manager.findReplica(split.ParentID); ancestor != nil {
			if _, err := ancestor.compareWithLeader(); err != nil {
				return err
			}
		}
	}
	return nil
}

// isMergeConfirmed asks the leader of the replica's first key, since a route of a lost split can also make it look merged away.
// Without an answer, a snapshot that passed checkOfferedLineage and waits for the removal confirms the merge.
func (s *hostedReplica) isMergeConfirmed(state *rangestate.State) (isConfirmed bool) {
	if route, err := s.worker.manager.describeRange(state.Descriptor.Span.Start); err == nil {
		return replica.IsMergedAwayBy(&route.Descriptor, state)
	}
	s.runWithReplica(func(*replica.Replica) { isConfirmed = s.isBlockingInstall })
	return isConfirmed
}

// waitUntilRangeIDIsFree delays a split while the child of a lost split has the ID of child.
func (m *Manager) waitUntilRangeIDIsFree(child *rangestate.State) {
	for {
		isTaken := false
		if s := m.findReplica(child.Descriptor.ID); s != nil {
			s.runWithReplica(func(r *replica.Replica) { isTaken = r.IsInOtherGroup(child.Lineage.GetGroupID()) })
		}
		if !isTaken {
			return
		}
		m.Scheduler.Sleep(m.Tuning.MaintenanceInterval)
	}
}

// generateGroupID returns the identity of a split's child, which is never zero.
func (m *Manager) generateGroupID() rangestate.GroupID {
	return 1 + rangestate.GroupID(m.Scheduler.Random().IntN(int(rangestate.MaxGroupID)))
}
