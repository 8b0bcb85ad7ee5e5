package rangestate

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// applyChangeReplicas refuses every change that the Raft core could not apply safely as a single configuration change.
func (s *State) applyChangeReplicas(change *ChangeReplicas) error {
	if err := s.checkConfigVersion(change.ConfigVersion); err != nil {
		return err
	}
	if err := s.checkNoBoundaryChange(); err != nil {
		return err
	}
	current, next := s.Descriptor, s.Descriptor
	next.Replicas = change.Replicas
	if err := checkMembers(&current, next.Replicas); err != nil {
		return err
	}
	if !isLegalStep(&current, &next) {
		return fmt.Errorf("members %v do not follow from %v by changing learners, entering a joint configuration or leaving one", next.Replicas, current.Replicas)
	}
	next.ConfigVersion++
	next.NextReplicaID = max(next.NextReplicaID, next.Replicas[len(next.Replicas)-1].ID+1)
	for _, member := range current.Replicas {
		if change.RecordsDemotion && member.Role == keyspace.RoleOutgoing {
			s.MaxDemotedID = max(s.MaxDemotedID, member.ID)
		}
	}
	if next.HasOnlyVoters() {
		s.MaxDemotedID = 0
	}
	s.Descriptor = next
	return nil
}

// checkMembers checks that replicas are sorted, on distinct nodes, include a future voter and reuse no ID.
func checkMembers(current *keyspace.Descriptor, replicas []keyspace.Replica) error {
	for i, replica := range replicas {
		if replica.ID == 0 || replica.ID == math.MaxUint32 || replica.NodeID == 0 || i > 0 && replica.ID <= replicas[i-1].ID {
			return fmt.Errorf("members %v do not have valid, ascending IDs", replicas)
		}
		if slices.ContainsFunc(replicas[:i], func(other keyspace.Replica) bool { return other.NodeID == replica.NodeID }) {
			return fmt.Errorf("node %d would hold two replicas", replica.NodeID)
		}
		existing, isMember := current.FindReplica(replica.ID)
		if isMember && existing.NodeID != replica.NodeID || !isMember && replica.ID < current.NextReplicaID {
			return fmt.Errorf("replica ID %d would be reused on node %d", replica.ID, replica.NodeID)
		}
	}
	if !slices.ContainsFunc(replicas, func(r keyspace.Replica) bool { return r.Role == keyspace.RoleVoter || r.Role == keyspace.RoleIncoming }) {
		return errors.New("the range would have no voter")
	}
	return nil
}

func isLegalStep(current, next *keyspace.Descriptor) bool {
	switch {
	case current.IsJoint():
		return slices.Equal(next.Replicas, ListMembersAfterJoint(current.Replicas))
	case next.IsJoint():
		return slices.EqualFunc(current.Replicas, next.Replicas, func(before, after keyspace.Replica) bool {
			return before.ID == after.ID && (before.Role == after.Role ||
				before.Role == keyspace.RoleLearner && after.Role == keyspace.RoleIncoming ||
				before.Role == keyspace.RoleVoter && after.Role == keyspace.RoleOutgoing)
		})
	default:
		return !slices.Equal(current.Replicas, next.Replicas) && slices.Equal(removeLearners(current.Replicas), removeLearners(next.Replicas))
	}
}

func removeLearners(replicas []keyspace.Replica) []keyspace.Replica {
	return slices.DeleteFunc(slices.Clone(replicas), func(r keyspace.Replica) bool { return r.Role == keyspace.RoleLearner })
}

// ListMembersAfterJoint returns the members that result from leaving a joint configuration. Outgoing voters become learners.
func ListMembersAfterJoint(replicas []keyspace.Replica) []keyspace.Replica {
	members := slices.Clone(replicas)
	for i := range members {
		switch members[i].Role {
		case keyspace.RoleIncoming:
			members[i].Role = keyspace.RoleVoter
		case keyspace.RoleOutgoing:
			members[i].Role = keyspace.RoleLearner
		}
	}
	return members
}

// ListVotersAfterJoint is ListMembersAfterJoint without the learners.
func ListVotersAfterJoint(replicas []keyspace.Replica) []keyspace.Replica {
	return removeLearners(ListMembersAfterJoint(replicas))
}
