package placement

import (
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/replication/system"
)

// maxTransferCount bounds the leadership transfers of one plan, so that they run while its view of the cluster is current.
const maxTransferCount = 2048

// mustShedLeaders reports whether the node should lead nothing.
func (n *nodeModel) mustShedLeaders() bool { return n.State != system.NodeActive || n.IsImpaired }

// isRecovering reports whether the node is overloaded, or leads all that it may after a degradation or an overload.
// It then gets no new leadership, but keeps what it has.
func (n *nodeModel) isRecovering() bool {
	if n.ShedShare > 0 && n.usage[dimensionLeaders] >= (1-n.ShedShare)*n.usage[dimensionReplicas] {
		return true
	}
	const usualLeaderShare = 1.0 / 3
	leaderLimit := (1 - n.WithheldShare) * usualLeaderShare * n.usage[dimensionReplicas]
	if n.WithheldShare > 0 && n.usage[dimensionLeaders] >= leaderLimit {
		return true
	}
	return n.IsOverloaded || n.IsReportOutdated
}

// isSlow reports whether the node cannot carry even its present load.
func (n *nodeModel) isSlow() bool { return n.IsOverloaded || n.WithheldShare > 0 || n.ShedShare > 0 }

func (n *nodeModel) isCatchingUp() bool {
	return float64(n.laggingCount) > max(1, catchUpFraction*n.usage[dimensionReplicas])
}

// mustCatchUpFirst reports whether the node lags in too many ranges to take one from leader. A catch-up disturbs the
// ranges that its receiver leads, so a returned node takes current ones only to relieve an overload (journal/zone-return.md).
func (n *nodeModel) mustCatchUpFirst(leader *nodeModel) bool {
	return n.isCatchingUp() && (!n.hasReturned || !leader.IsOverloaded)
}

// hasWorseDiskThan reports whether the node's disk was impaired a moment ago, unless it only filled together with that of leader.
func (n *nodeModel) hasWorseDiskThan(leader *nodeModel) bool {
	return n.wasDiskImpaired && (n.IsAtDiskLimit || !n.wasNearlyFull || !leader.wasNearlyFull)
}

// selectFollower returns the least utilized member of r that could lead it, or nil.
func (r *rangeModel) selectFollower(d dimension, isAcceptable func(*nodeModel) bool) *nodeModel {
	var best *nodeModel
	for _, n := range r.copyset.members {
		if n == r.leader || !n.isReceiver || slices.Contains(r.Stats.LaggingNodes, n.ID) || !isAcceptable(n) {
			continue
		}
		if best == nil || n.getUtilization(d) < best.getUtilization(d) {
			best = n
		}
	}
	return best
}

// isWarmAndRecovered reports whether the member n may get the leadership of r although r has a usable leader.
func (r *rangeModel) isWarmAndRecovered(n *nodeModel) bool {
	return !n.isRecovering() && !n.mustCatchUpFirst(r.leader) && !n.hasWorseDiskThan(r.leader) && !slices.Contains(r.Stats.ColdNodes, n.ID)
}

// selectSuccessor returns the member that should take over from a leader that must step down, or nil.
func (r *rangeModel) selectSuccessor() *nodeModel {
	if n := r.selectFollower(dimensionLeaders, r.isWarmAndRecovered); n != nil {
		return n
	}
	return r.selectFollower(dimensionLeaders, func(*nodeModel) bool { return true })
}

// shedLeaders transfers leadership away from nodes that are draining, leaving or impaired.
// The system range goes last, because its transfer discards the planner's soft state.
func (m *model) shedLeaders() {
	for i := range slices.Backward(m.ranges) {
		r := &m.ranges[i]
		if m.transferCount == maxTransferCount {
			return
		}
		if !r.isReady() || !r.leader.mustShedLeaders() {
			continue
		}
		// If most members are impaired or about to be, as in a long object storage outage, the last healthy node would only collect all ranges.
		isImpaired := func(n *nodeModel) bool { return n.IsImpaired || r.leader.IsAtDiskLimit && n.wasNearlyFull }
		if members := r.copyset.members; r.leader.State == system.NodeActive && 2*members.countNodes(isImpaired) > len(members) {
			continue
		}
		if successor := r.selectSuccessor(); successor != nil {
			m.planTransfer(r, successor, ReasonDrain)
		}
	}
}

// balanceLeaderLoad acts only on an imbalance that has lasted for split_delay. Nodes report at different times, so a sudden rise of
// an even load looks uneven for a few seconds, and thousands of transfers at that moment would add to it.
func (p *Planner) balanceLeaderLoad(m *model) {
	limit := m.scales[dimensionLeaderLoad].limit
	switch {
	case nodeSet(m.nodes).countNodes(func(n *nodeModel) bool { return n.usage[dimensionLeaderLoad] > limit }) == 0:
		p.leaderOverloadSince = time.Time{}
	case p.leaderOverloadSince.IsZero():
		p.leaderOverloadSince = m.Now
	case m.Now.Sub(p.leaderOverloadSince) >= m.Settings.SplitDelay:
		m.balanceLeaders(dimensionLeaderLoad)
	}
}

// balanceLeaders transfers each leadership whose transfer narrows a difference by more than the margin.
func (m *model) balanceLeaders(d dimension) {
	s := m.scales[d]
	// Striding through the key space spreads each node's new leaderships, and with them any busy region.
	const stride = 7
	for offset := range stride {
		for i := offset; i < len(m.ranges) && m.transferCount < maxTransferCount; i += stride {
			r := &m.ranges[i]
			if r.isSystem() || !r.isReady() || r.leader.usage[d] <= s.limit || !r.Descriptor.HasOnlyVoters() {
				continue
			}
			if d == dimensionLeaderLoad && r.Stats.Load < r.leader.usage[d]/r.leader.usage[dimensionLeaders]/2 {
				continue
			}
			follower := r.selectFollower(d, func(n *nodeModel) bool {
				// Only load takes a leadership out of its leader zone.
				isZoneKept := d == dimensionLeaderLoad || r.isInLeaderZone(n) || !r.isInLeaderZone(r.leader)
				return isZoneKept && r.isWarmAndRecovered(n) && r.leader.usage[d]-n.predictUtilization(d, r) > s.margin && !m.causesOverload(dimensionLeaderLoad, r, r.leader, n)
			})
			if follower != nil {
				m.planTransfer(r, follower, d.getReason())
			}
		}
	}
}

func (m *model) planTransfer(r *rangeModel, leader *nodeModel, reason Reason) {
	if !r.isSystem() {
		r.addUsage(-1)
		r.leader = leader
		r.addUsage(1)
	}
	r.isBusy = true
	m.transferCount++
	m.operations = append(m.operations, Operation{Kind: OperationTransfer, Reason: reason, Range: r.Descriptor, Leader: leader.ID})
}
