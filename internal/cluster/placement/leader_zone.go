package placement

// isInLeaderZone reports whether r has a leader zone, and n is in it.
func (r *rangeModel) isInLeaderZone(n *nodeModel) bool {
	return r.Stats.LeaderZone != "" && n.Zone == r.Stats.LeaderZone
}

// returnLeaders transfers leaderships into their leader zones. It leaves room below the limit on a node's load, above
// which balanceLeaderLoad would transfer them back.
func (m *model) returnLeaders() {
	s := m.scales[dimensionLeaderLoad]
	for i := 0; i < len(m.ranges) && m.transferCount < maxTransferCount; i++ {
		r := &m.ranges[i]
		if r.Stats.LeaderZone == "" || !r.isReady() || r.isInLeaderZone(r.leader) || !r.Descriptor.HasOnlyVoters() {
			continue
		}
		follower := r.selectFollower(dimensionLeaders, func(n *nodeModel) bool {
			hasRoom := r.Stats.Load == 0 || n.predictUtilization(dimensionLeaderLoad, r) <= (s.mean+3*s.limit)/4
			return r.isInLeaderZone(n) && r.isWarmAndRecovered(n) && hasRoom
		})
		if follower != nil {
			m.planTransfer(r, follower, ReasonZone)
		}
	}
}

// haveCompatibleZones reports whether a merge, which keeps the left range's leader zone, would send few requests to another zone.
func haveCompatibleZones(left, right *RangeStats) bool {
	return left.LeaderZone == right.LeaderZone || right.LeaderZone == "" || right.Load < 1
}
