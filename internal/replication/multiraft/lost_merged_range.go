package multiraft

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// exportMergedReplica precedes the removal of a replica whose range was merged away, so that no leader has a log to compare.
// It may hold lost writes (I15) unless each other voter has verified its disk, which one that was rolled back never does.
func (s *hostedReplica) exportMergedReplica() error {
	m, state := s.worker.manager, s.getState()
	isUnverified := func(member keyspace.Replica) bool {
		return member.NodeID != m.NodeID && member.Role != keyspace.RoleLearner && !m.peers.HasVerifiedDisk(member.NodeID)
	}
	areVotersVerified := func() bool { return state == nil || !slices.ContainsFunc(state.Descriptor.Replicas, isUnverified) }
	// A node that has just started may not have exchanged heartbeats yet.
	if m.waitUntil(stepTimeout/2, areVotersVerified); areVotersVerified() {
		return nil
	}
	return s.exportUnverifiedReplica("exporting the replica of a merged range, since a former voter has not excluded a rollback of its disk")
}
