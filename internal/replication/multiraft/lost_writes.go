package multiraft

import (
	"cmp"
	"fmt"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/lastcopy"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// rangeTermStarts has the first committed entry of each of a range's recent terms.
type rangeTermStarts struct {
	RangeID    keyspace.RangeID     `cbor:"1,keyasint"`
	TermStarts []consensus.Position `cbor:"2,keyasint"`
}

var listTermStartsMethod = kv.NewQuery[kv.Empty, rangeTermStarts](
	"range.list_term_starts", kv.ForNodes, kv.MetadataMemory)

func (s *hostedReplica) listTermStarts(nodeapi.RangeTarget, kv.Empty) (rangeTermStarts, error) {
	answer := rangeTermStarts{RangeID: s.rangeID}
	s.runWithReplica(func(r *replica.Replica) { answer.TermStarts = r.GetTermStarts() })
	return answer, nil
}

// saveLostWritesBeforeRemoval compares the log of a replica that has missed its removal or merge, since no append or snapshot does.
// A replica that no leader has compared is exported or kept (I15).
func (s *hostedReplica) saveLostWritesBeforeRemoval(isMerged bool) error {
	if err := s.compareAncestors(); err != nil {
		return err
	}
	ownerID, err := s.compareWithLeader()
	switch {
	case err != nil:
		return cmp.Or(s.saveLostWrites(nil), s.checkConflictSaved())
	case isMerged || ownerID != 0 && ownerID != s.rangeID:
		return s.worker.manager.lastCopies.ExportMergedReplica(s, true)
	case ownerID == 0:
		return s.exportUncomparedReplica()
	}
	return nil
}

// compareWithLeader saves the lost writes of a replica that no leader contacts, and fails if any remain unsaved.
// ownerID is the range that has answered for the replica's first key, or zero. A replica that needs no comparison counts as answered.
func (s *hostedReplica) compareWithLeader() (ownerID keyspace.RangeID, _ error) {
	m := s.worker.manager
	var state *rangestate.State
	s.runWithReplica(func(r *replica.Replica) {
		if r.GetLeaderNode() == 0 {
			state = r.GetState()
		}
	})
	if state == nil {
		return s.rangeID, s.checkConflictSaved()
	}
	answer, err := router.CallRange(m.Router, listTermStartsMethod, state.Descriptor.Span.Start, kv.Empty{}, m.getDeadline(stepTimeout))
	if err != nil {
		return 0, s.checkConflictSaved()
	}
	if answer.RangeID == s.rangeID {
		s.runWithReplica(func(r *replica.Replica) { r.CompareTermStarts(answer.TermStarts) })
		err = s.saveLostWrites(answer.TermStarts)
	}
	return answer.RangeID, cmp.Or(err, s.checkConflictSaved())
}

// exportUncomparedReplica follows a comparison that no leader has answered. It fails, so that the replica waits for one,
// unless it blocks another replica on this node, without which a range may never have a leader.
func (s *hostedReplica) exportUncomparedReplica() error {
	var hasMissedRemoval, isBlocking bool
	s.runWithReplica(func(r *replica.Replica) {
		state := r.GetState()
		hasMissedRemoval = state != nil && !replica.IsRemovedBy(&state.Descriptor, r.GetID(), state)
		isBlocking = s.isBlockingSuccessor || s.isBlockingInstall
	})
	if !hasMissedRemoval || s.rangeID == keyspace.SystemRangeID {
		return nil
	} else if !isBlocking {
		return fmt.Errorf("no leader of range %d has answered within %s, so its replica may hold lost writes", s.rangeID, stepTimeout)
	}
	s.worker.manager.Logger.Warn("exporting a replaced replica, since it blocks a new one and no leader has answered to exclude lost writes",
		"range", s.rangeID, "directory", lastcopy.LostWritesDirectory)
	// A removal and a snapshot can export the same file at once.
	s.acquireCheckpointLock()
	defer s.releaseCheckpointLock()
	return s.worker.manager.lastCopies.ExportReplica(s, false)
}

func (s *hostedReplica) checkConflictSaved() (err error) {
	s.runWithReplica(func(r *replica.Replica) {
		if r.HasUnsavedConflict() {
			err = replica.ErrConflictUnsaved
		}
	})
	return err
}

// saveLostWrites reports a conflict of committed entries, and exports the replica's hot data, which may be the last
// copy of the writes that the leader lacks (I15). Only then may a snapshot replace it. leaderTermStarts may be nil.
func (s *hostedReplica) saveLostWrites(leaderTermStarts []consensus.Position) error {
	m := s.worker.manager
	s.acquireCheckpointLock()
	defer s.releaseCheckpointLock()
	var conflictIndex keyspace.LogIndex
	var capture replica.Capture
	s.runWithReplica(func(r *replica.Replica) {
		if conflictIndex = r.GetUnsavedConflict(); conflictIndex != 0 {
			capture = r.CaptureState()
		}
	})
	if conflictIndex == 0 {
		return nil
	}
	defer capture.View.Release()
	proof := fmt.Errorf("node %d and the leader of range %d have committed different entries at index %d", m.NodeID, s.rangeID, conflictIndex)
	var err error
	if m.RecordLostWrites != nil {
		err = m.RecordLostWrites(proof, capture.View.State)
	}
	if err == nil && s.rangeID != keyspace.SystemRangeID {
		err = m.lastCopies.ExportCapture(&capture, true)
	}
	if err == nil {
		err = m.discardLostDescendants(capture.View.State.Descriptor, conflictIndex, leaderTermStarts)
	}
	if err != nil {
		m.Logger.Error("cannot save the writes that a range has lost", "proof", proof, "error", err)
		return err
	}
	m.Logger.Error("a range has lost acknowledged writes, because another node served from an old copy of its disk", "proof", proof)
	s.runWithReplica(func(r *replica.Replica) { r.MarkConflictSaved() })
	return nil
}
