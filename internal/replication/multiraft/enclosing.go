package multiraft

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/replication/replica"
)

// A replica that missed a split overlaps the ranges that descend from it, and only its own leader can narrow it.
// If it has none and a descendant needs this node for a majority, the node installs that range beside it. The replica is then enclosing.
// It keeps its log, votes and data, and cannot lead before its log has the committed split (I7). It creates no child at a split.

// listEnclosing returns the replicas of overlapped that stay unchanged when offer is installed.
func (m *Manager) listEnclosing(overlapped []*hostedReplica, offer *raftSnapshotOffer) []*hostedReplica {
	return slices.DeleteFunc(slices.Clone(overlapped), func(s *hostedReplica) bool {
		mayEnclose := m.spans.isEnclosing(s)
		s.runWithReplica(func(r *replica.Replica) {
			mayEnclose = mayEnclose || (r.GetLeaderNode() == 0 && s.quorumNeeds.HasLastingNeed(s.worker.now))
		})
		return !mayEnclose || !s.hasMissedSplitOf(offer)
	})
}

// hasMissedSplitOf reports whether the start of offer is a boundary inside the replica's span, and newer than its state.
func (s *hostedReplica) hasMissedSplitOf(offer *raftSnapshotOffer) bool {
	state, offered := s.getState(), &offer.State.Descriptor
	return state != nil && state.Descriptor.Span.Start < offered.Span.Start && state.Descriptor.Epoch < offered.Epoch
}

// listReplaced returns the replicas of overlapped that the installation of offer would destroy.
func listReplaced(overlapped []*hostedReplica, offer *raftSnapshotOffer) []*hostedReplica {
	return slices.DeleteFunc(slices.Clone(overlapped), func(s *hostedReplica) bool {
		return slices.Contains(offer.enclosing, s) && s.hasMissedSplitOf(offer)
	})
}
