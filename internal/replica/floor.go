package replica

import (
	"github.com/curlew-grid/tierkv/internal/consensus"
	"github.com/curlew-grid/tierkv/internal/keyspace"
)

// GetFloorForNode returns this replica's evidence for the member on a restarted node, and reports whether there may be such a member.
func (r *Replica) GetFloorForNode(nodeID keyspace.NodeID) (_ consensus.Floor, mayBeMember bool) {
	if mayBeMember = r.state == nil || r.group.HasUnappliedMembers(); !mayBeMember {
		_, mayBeMember = r.state.Descriptor.FindReplicaOnNode(nodeID)
	}
	return r.group.GetFloorForPeers(), mayBeMember
}

// SetFloor restricts the replica's votes to what the other voters' logs allow (I11). The zero floor ends that.
func (r *Replica) SetFloor(floor consensus.Floor) {
	r.group.SetFloor(floor)
	r.host.ScheduleProcessing()
}

// IsBelowFloor reports whether the replica may still lack entries that it acknowledged before its node restarted.
func (r *Replica) IsBelowFloor() bool { return r.group.IsBelowFloor() }
