package placement

import (
	"cmp"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// maxSystemReplicaCount is the replica count of the system range in a cluster with enough nodes.
const maxSystemReplicaCount = 5

// GetSystemReplicaCount returns the system range's replica count, given the number of nodes that may keep replicas.
func GetSystemReplicaCount(nodeCount int) int {
	return (max(min(nodeCount, maxSystemReplicaCount), 1) - 1) | 1
}

func (m *model) getReplicaCount(set *copyset) int {
	if set.ranges[0].isSystem() {
		return GetSystemReplicaCount(m.keeperCount)
	}
	return m.Settings.Replicas
}

// repairRanges moves the ranges that have the wrong replica count, a member that must be evacuated, or avoidable
// crowding in a zone. The system range goes first, then the ranges that are closest to losing their quorum.
func (m *model) repairRanges() {
	m.countFactor = repairCountFactor
	defer func() { m.countFactor = 1 }()
	sets := slices.DeleteFunc(slices.Clone(m.copysets), func(set *copyset) bool { return !m.needsRepair(set) })
	slices.SortStableFunc(sets, func(a, b *copyset) int { return cmp.Compare(a.members.getLiveMargin(), b.members.getLiveMargin()) })
	if len(m.ranges) > 0 && m.ranges[0].isSystem() && m.needsRepair(m.ranges[0].copyset) {
		sets = slices.Insert(sets, 0, m.ranges[0].copyset)
	}
	for _, set := range sets {
		for _, r := range set.ranges {
			if !r.isReady() || !m.canSendCopy(r.leader) {
				continue
			}
			target := m.selectRepairTarget(r, nil)
			if target == nil || !m.canReceiveCopies(target.subtractSet(set.members)) {
				break
			}
			m.planRepair(r, target)
		}
	}
}

// planRepair moves r to target. If the leader has failed to reach a receiver there, other receivers or another leader are tried.
// Once every possible leader has failed, the replica count takes precedence over the spread across zones.
func (m *model) planRepair(r *rangeModel, target nodeSet) {
	current := r.copyset.members
	isKept := func(n *nodeModel) bool { return !n.mustEvacuate }
	if target.subtractSet(current).containsAnyID(r.CutReceivers) {
		// Another leader would change nothing. Without another receiver that helps, the move is retried.
		other := m.selectRepairTarget(r, r.CutReceivers)
		if len(other) == len(target) && (other.getZonePenalty() <= target.getZonePenalty() || other.countNodes(isKept) > current.countNodes(isKept)) {
			if target = other; !m.canReceiveCopies(target.subtractSet(current)) {
				return
			}
		}
	}
	if target.subtractSet(current).containsAnyID(r.UnreachableNodes) {
		other := m.selectRepairTarget(r, r.UnreachableNodes)
		isUsable := len(other) == len(target) && m.canReceiveCopies(other.subtractSet(current))
		successor := r.selectFollower(dimensionLeaders, func(n *nodeModel) bool { return !slices.Contains(r.FailedLeaders, n.ID) })
		isReachable := func(n *nodeModel) bool { return !slices.Contains(r.UnreachableNodes, n.ID) }
		isLastOption := successor == nil && other.countNodes(isKept) > current.countNodes(isKept)
		if isUsable && (other.getZonePenalty() <= target.getZonePenalty() || isLastOption) {
			target = other
		} else if successor = cmp.Or(successor, r.selectSuccessor()); successor != nil {
			m.planTransfer(r, successor, ReasonRepair)
			return
		} else if reachable := target.filterNodes(isReachable); len(current) == 1 && len(reachable) > 1 {
			// A second voter can take the leadership, and may reach the other receivers.
			target = reachable
		}
	}
	m.planMove(r, target, ReasonRepair)
}

func (m *model) needsRepair(set *copyset) bool {
	return len(set.members) != m.getReplicaCount(set) ||
		slices.ContainsFunc(set.members, func(n *nodeModel) bool { return n.mustEvacuate }) ||
		m.isZoneCrowded(set.members)
}

// isZoneCrowded reports whether moving one member to another zone would spread the set more evenly.
// It is false while a member is down, because that member's return may solve the problem for free.
func (m *model) isZoneCrowded(members nodeSet) bool {
	crowdedCount := 0
	for _, n := range members {
		if !n.IsLive {
			return false
		}
		crowdedCount = max(crowdedCount, members.countInZone(n.zone))
	}
	return crowdedCount > 1 && slices.ContainsFunc(m.zones, func(zone *zoneModel) bool {
		usedCount := members.countNodes(func(n *nodeModel) bool { return n.zone == zone && n.isReceiver })
		return zone.receiverCount > usedCount && members.countInZone(zone) <= crowdedCount-2
	})
}

// selectRepairTarget returns the nodes that r should move to, or nil if no move would help. It adds none of excludedIDs.
func (m *model) selectRepairTarget(r *rangeModel, excludedIDs []keyspace.NodeID) nodeSet {
	current, replicaCount := r.copyset.members, m.getReplicaCount(r.copyset)
	if current.getLiveMargin() <= 0 {
		return nil
	}
	kept := current.filterNodes(func(n *nodeModel) bool { return !n.mustEvacuate })
	if len(kept) == len(current) && len(kept) == replicaCount && m.isZoneCrowded(kept) {
		kept = kept.removeNode(selectSurplusMember(kept, r.leader))
	}
	for len(kept) > replicaCount {
		kept = kept.removeNode(selectSurplusMember(kept, r.leader))
	}
	target := m.extendSet(kept, replicaCount, dimensionReplicas, func(n *nodeModel) bool { return n.isReceiver && !slices.Contains(excludedIDs, n.ID) })
	if len(target) == replicaCount && !r.isSystem() && len(excludedIDs) == 0 {
		target = m.preferExistingCopyset(kept, target)
	}
	// A member without a replacement stays: it may return, and removing it would gain nothing.
	evacuating := current.filterNodes(func(n *nodeModel) bool { return n.mustEvacuate })
	slices.SortStableFunc(evacuating, func(a, b *nodeModel) int { return compareBools(b.IsLive, a.IsLive) })
	for _, n := range evacuating {
		if len(target) < min(replicaCount, len(current)) {
			target = target.addNode(n)
		}
	}
	// Growing to an even size would raise the quorum without tolerating another failure.
	if len(target) > len(current) && len(target)%2 == 0 {
		target = target.removeNode(target.subtractSet(current)[0])
	}
	if slices.Equal(target, current) || target.getLiveMargin() <= 0 {
		return nil
	}
	return target
}

// selectSurplusMember returns the member that the set can best do without.
func selectSurplusMember(members nodeSet, leader *nodeModel) *nodeModel {
	return slices.MaxFunc(members, func(a, b *nodeModel) int {
		return cmp.Or(
			compareBools(!a.IsLive, !b.IsLive),
			cmp.Compare(members.countInZone(a.zone), members.countInZone(b.zone)),
			cmp.Compare(a.usage[dimensionReplicas], b.usage[dimensionReplicas]),
			compareBools(a != leader, b != leader),
		)
	})
}

// extendSet adds eligible nodes to members until it has the given size or none is left.
// It prefers the least represented zone, then nodes below maxScatter, then low utilization.
func (m *model) extendSet(members nodeSet, size int, d dimension, isEligible func(*nodeModel) bool) nodeSet {
	for len(members) < size {
		var best *nodeModel
		for _, n := range m.nodes {
			if !isEligible(n) || members.containsNode(n) {
				continue
			}
			if best == nil || isBetterMember(n, best, members, d) {
				best = n
			}
		}
		if best == nil {
			break
		}
		members = members.addNode(best)
	}
	return members
}

func isBetterMember(a, b *nodeModel, members nodeSet, d dimension) bool {
	order := cmp.Or(
		cmp.Compare(members.countInZone(a.zone), members.countInZone(b.zone)),
		compareBools(a.getScatter() >= maxScatter, b.getScatter() >= maxScatter),
		cmp.Compare(a.getUtilization(d), b.getUtilization(d)),
	)
	// A tie goes to a new partner; otherwise equally loaded nodes would always form the same set.
	return order < 0 || order == 0 && members.countNodes(a.isNewPeer) > members.countNodes(b.isNewPeer)
}

// preferExistingCopyset returns a copyset in use that contains kept and is nearly as good as proposed, or else proposed.
// The ranges of a broken copyset therefore stay together instead of each founding a new one.
func (m *model) preferExistingCopyset(kept, proposed nodeSet) nodeSet {
	if len(kept) == 0 || m.findCopyset(proposed) != nil {
		return proposed
	}
	slack := max(m.getCopysetShare(), 1) * float64(len(proposed)-len(kept))
	best, bestUsage := proposed, proposed.sumUtilization(dimensionReplicas)+slack
	for _, set := range kept[0].copysets {
		added := set.members.subtractSet(kept)
		isUsable := len(set.members) == len(proposed) && len(added) == len(proposed)-len(kept) &&
			!slices.ContainsFunc(added, func(n *nodeModel) bool { return !n.isReceiver }) &&
			set.members.getZonePenalty() <= proposed.getZonePenalty()
		if usage := set.members.sumUtilization(dimensionReplicas); isUsable && usage < bestUsage {
			best, bestUsage = set.members, usage
		}
	}
	return best
}

// compareBools orders false before true.
func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	default:
		return -1
	}
}
