package consensus

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// listVoters returns the sorted IDs of the full voters and of the members with jointRole:
// RoleOutgoing selects the old voter set of a joint configuration, and RoleIncoming the new one.
func listVoters(members []keyspace.Replica, jointRole keyspace.Role) []uint64 {
	return listMemberIDs(members, keyspace.RoleVoter, jointRole)
}

func listMemberIDs(members []keyspace.Replica, roles ...keyspace.Role) []uint64 {
	var ids []uint64
	for _, member := range members {
		if slices.Contains(roles, member.Role) {
			ids = append(ids, uint64(member.ID))
		}
	}
	slices.Sort(ids)
	return ids
}

func isJoint(members []keyspace.Replica) bool {
	descriptor := keyspace.Descriptor{Replicas: members}
	return descriptor.IsJoint()
}

// ListUnappliedMembershipChanges includes uncommitted entries. Their data is valid until the next call on the Core.
func (c *Core) ListUnappliedMembershipChanges() (entries []Entry) {
	if c.log.stagedCount > 0 {
		return nil
	}
	for _, entry := range c.log.getEntries(c.applied, c.log.getLastIndex()) {
		if entry.IsMembershipChange {
			entries = append(entries, entry)
		}
	}
	return entries
}

// isLegalStep reports whether target only changes learners, enters a joint configuration or leaves one.
// Every quorum of current then intersects every quorum of target.
func isLegalStep(current, target []keyspace.Replica) bool {
	if isJoint(current) && isJoint(target) || len(listVoters(target, keyspace.RoleIncoming)) == 0 {
		return false
	}
	return slices.Equal(listVoters(current, keyspace.RoleIncoming), listVoters(target, keyspace.RoleOutgoing))
}
