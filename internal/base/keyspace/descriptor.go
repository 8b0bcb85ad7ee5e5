package keyspace

import "slices"

// Role is a replica's part in its Raft configuration.
type Role uint8

// RoleIncoming and RoleOutgoing exist only in a joint configuration. Leaving it makes the former a voter and the latter a learner,
// which can still vote for a member that has not yet learned that the joint configuration ended.
const (
	RoleVoter Role = iota
	RoleLearner
	RoleIncoming
	RoleOutgoing
)

// Replica is one member of a range.
type Replica struct {
	ID     ReplicaID `cbor:"1,keyasint"`
	NodeID NodeID    `cbor:"2,keyasint"`
	Role   Role      `cbor:"3,keyasint,omitempty"`
}

// Descriptor gives a range's bounds and members. Span.Start never changes. Replicas is sorted by ID and never modified in place.
type Descriptor struct {
	ID            RangeID       `cbor:"1,keyasint"`
	Span          Span          `cbor:"2,keyasint"`
	Epoch         Epoch         `cbor:"3,keyasint"`
	ConfigVersion ConfigVersion `cbor:"4,keyasint"`
	Replicas      []Replica     `cbor:"5,keyasint"`
	NextReplicaID ReplicaID     `cbor:"6,keyasint"`
	// IsManualBoundary is set when an operator asked for the boundary at Span.Start; automatic merges keep it.
	IsManualBoundary bool `cbor:"7,keyasint,omitempty"`
}

// FindReplica returns the member with the given ID.
func (d *Descriptor) FindReplica(id ReplicaID) (Replica, bool) {
	for _, replica := range d.Replicas {
		if replica.ID == id {
			return replica, true
		}
	}
	return Replica{}, false
}

// FindReplicaOnNode returns the member on the given node. A node holds at most one member of a range.
func (d *Descriptor) FindReplicaOnNode(nodeID NodeID) (Replica, bool) {
	for _, replica := range d.Replicas {
		if replica.NodeID == nodeID {
			return replica, true
		}
	}
	return Replica{}, false
}

// ListNodes returns the sorted nodes of all members.
func (d *Descriptor) ListNodes() []NodeID {
	nodeIDs := make([]NodeID, len(d.Replicas))
	for i, replica := range d.Replicas {
		nodeIDs[i] = replica.NodeID
	}
	slices.Sort(nodeIDs)
	return nodeIDs
}

// IsJoint reports whether the range is in a joint configuration.
func (d *Descriptor) IsJoint() bool {
	return slices.ContainsFunc(d.Replicas, func(r Replica) bool { return r.Role == RoleIncoming || r.Role == RoleOutgoing })
}

// HasOnlyVoters reports whether no membership change is in progress.
func (d *Descriptor) HasOnlyVoters() bool {
	return !slices.ContainsFunc(d.Replicas, func(r Replica) bool { return r.Role != RoleVoter })
}

// ListVoterNodes returns the nodes of one side of a joint configuration, or of the only configuration.
func (d *Descriptor) ListVoterNodes(side Role) []NodeID {
	var nodeIDs []NodeID
	for _, member := range d.Replicas {
		if member.Role == RoleVoter || member.Role == side {
			nodeIDs = append(nodeIDs, member.NodeID)
		}
	}
	return nodeIDs
}

// HasQuorum reports whether the members that satisfy isCounted are a majority of the voters, and of both voter sets in a joint configuration.
func (d *Descriptor) HasQuorum(isCounted func(Replica) bool) bool {
	oldMargin, newMargin := 0, 0
	for _, replica := range d.Replicas {
		if replica.Role == RoleLearner {
			continue
		}
		vote := -1
		if isCounted(replica) {
			vote = 1
		}
		if replica.Role != RoleIncoming {
			oldMargin += vote
		}
		if replica.Role != RoleOutgoing {
			newMargin += vote
		}
	}
	return oldMargin > 0 && newMargin > 0
}
