package multiraft

import (
	"fmt"
	"math"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/lastcopy"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/storage/checkpoint"
)

// checkDisposable fails unless a majority serves each key of the replica that is outside the spans of successors.
// A replica that missed a split can be the last copy of the other half, about which news of its own range says nothing (I15).
// If a range needs this node for its majority, a detached copy keeps those keys instead.
func (s *hostedReplica) checkDisposable(successors ...keyspace.Span) error {
	var otherSpans []keyspace.Span
	var isNeeded bool
	s.runWithReplica(func(r *replica.Replica) {
		if state := r.GetState(); state != nil {
			otherSpans, isNeeded = state.Descriptor.Span.ListGaps(successors), s.quorumNeeds.HasLastingNeed(s.worker.now)
		}
	})
	if isNeeded && len(otherSpans) > 0 {
		return s.worker.manager.lastCopies.DetachCopy(s, math.MaxUint64)
	}
	for _, span := range otherSpans {
		if err := s.worker.manager.lastCopies.CheckServed(span); err != nil {
			return fmt.Errorf("the replica of range %d may be the last copy of %s: %w", s.rangeID, span, err)
		}
	}
	return nil
}

// checkReplaceable is checkDisposable for each replica that an offer overlaps.
func (m *Manager) checkReplaceable(offer *raftSnapshotOffer) error {
	span := offer.State.Descriptor.Span
	for _, s := range m.spans.listOverlapping(span, nil) {
		s.runWithReplica(func(*replica.Replica) {
			s.quorumNeeds.RecordOffer(offer.State.Descriptor.ID, offer.IsRequired, s.worker.now)
		})
		// A recovery makes its offers locally, and only after it has read what they replace.
		if state := s.getState(); state != nil && state.Descriptor.Span.Start >= span.Start && offer.From != m.NodeID {
			if err := s.checkDisposable(span); err != nil {
				return err
			}
		}
	}
	return nil
}

// listCopyHolders returns the replicas that may lose last copies when s installs offer and absorbs others.
func (s *hostedReplica) listCopyHolders(absorbed []*hostedReplica, offer *raftSnapshotOffer) []*hostedReplica {
	// A recovery makes its offers locally, and only after it has read what they replace.
	if offer.From == s.worker.manager.NodeID {
		return nil
	}
	hasEvictions := offer.Hot.GetEvictedGenerations().CountSpans() > 0
	return slices.DeleteFunc(append(slices.Clone(absorbed), s), func(replaced *hostedReplica) bool {
		state, keepsTables := replaced.getState(), replaced == s && offer.base != nil
		return state == nil || (!hasEvictions || keepsTables) && offer.State.Descriptor.Span.ContainsSpan(state.Descriptor.Span)
	})
}

// commitRemovals is commitCheckpoints, which also stores copies.
func (m *Manager) commitRemovals(jobs []*checkpointJob, changes []checkpoint.Change, copies lastcopy.RemovedCopies) {
	m.lastCopies.CommitRemovedCopies(copies, func(records []checkpoint.Change) {
		m.commitCheckpoints(jobs, append(changes, records...)...)
	})
}
