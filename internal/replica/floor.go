package replica

import "github.com/curlew-grid/tierkv/internal/consensus"

// GetFloorForPeers returns this replica's evidence for the member on a restarted node.
func (r *Replica) GetFloorForPeers() consensus.Floor { return r.group.GetFloorForPeers(!r.isDamaged) }

// HasUnappliedMembers reports whether a committed entry may have changed the members of GetState.
func (r *Replica) HasUnappliedMembers() bool { return r.group.HasUnappliedMembers() }

// SetFloor restricts the replica's votes to what the other voters' logs allow (I11). The zero floor ends that.
func (r *Replica) SetFloor(floor consensus.Floor) {
	r.group.SetFloor(floor)
	r.host.ScheduleProcessing()
}

// IsBelowFloor reports whether the replica may still lack entries that it acknowledged before its node restarted.
func (r *Replica) IsBelowFloor() bool { return r.group.IsBelowFloor() }

// MayBeNeededForElection is false for a replica without data that no candidate is asking, which may have left its range.
func (r *Replica) MayBeNeededForElection() bool {
	maxCampaignInterval := 2 * r.options.ElectionStagger << maxBackoffShift
	return r.state != nil || r.host.GetTime().Sub(r.election.preVoteAt).Abs() < 2*maxCampaignInterval
}
