package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

const (
	// receiverSampleSize is how many of the least utilized nodes, overall and in the donor's zone, one move considers.
	receiverSampleSize = 4
	// maxCandidateCount bounds the candidates whose ranges are searched for one move.
	maxCandidateCount = 16
	// overloadDelayFactor times split_delay is how long a node must be overloaded before its replicas move.
	overloadDelayFactor = 3
	// A donor with over urgentReplicaFactor times the mean replica count ignores maxPeerCount, which would slow the growth of a small cluster severalfold.
	urgentReplicaFactor = 1.25
)

// moveCandidate is a way to relieve a donor: some range of source goes to target.
type moveCandidate struct {
	source *copyset
	target nodeSet
	// difference is the mean utilization of the nodes that lose a replica minus that of the nodes that gain one.
	difference float64
	// score is the total difference per unit of cost, where an operation and each copy cost one unit.
	score      float64
	preference copysetPreference
}

// copysetPreference orders targets so that a node's replicas spread over a few copysets, and no more.
type copysetPreference int

const (
	preferenceExistingWithRoom copysetPreference = iota
	preferenceNewWithRoom
	preferenceExisting
	preferenceNew
	preferenceForbidden
)

// markLastingOverloads selects the donors of moves for load. After a restart or at the start of a burst, ranges report their new
// loads at different times, and copying replicas for that apparent imbalance would only add to the load.
// So would copies beside the catch-up of a returned node, whose leaderships the others still carry.
func (p *Planner) markLastingOverloads(m *model) {
	previous := p.overloadSince
	p.overloadSince = map[keyspace.NodeID]time.Time{}
	if slices.ContainsFunc(m.nodes, func(n *nodeModel) bool { return n.IsLive && n.hasReturned && n.isCatchingUp() }) {
		return
	}
	for _, n := range m.nodes {
		if n.getUtilization(dimensionLoad) > m.scales[dimensionLoad].limit {
			p.overloadSince[n.ID] = cmp.Or(previous[n.ID], m.Now)
			n.hasLastingOverload = m.Now.Sub(p.overloadSince[n.ID]) >= overloadDelayFactor*m.Settings.SplitDelay
		}
	}
}

// balanceReplicas moves ranges away from the most utilized nodes. Each move lowers the sum of the squared
// utilizations by more than a margin, so with steady input the moves come to an end.
func (m *model) balanceReplicas(d dimension) {
	isDonor := func(n *nodeModel) bool {
		if d == dimensionLoad && !n.hasLastingOverload {
			return false
		}
		utilization := n.getUtilization(d)
		return n.IsLive && !n.mustEvacuate && utilization > m.scales[d].limit && utilization > math.Min(m.scales[d].mean, n.zone.meanUtilization[d])
	}
	for donors := nodeSet(m.nodes).filterNodes(isDonor); len(donors) > 0; {
		slices.SortStableFunc(donors, func(a, b *nodeModel) int { return cmp.Compare(b.getUtilization(d), a.getUtilization(d)) })
		donors = donors.filterNodes(func(n *nodeModel) bool { return isDonor(n) && m.offloadNode(n, d) })
	}
}

// offloadNode plans one move away from donor, and reports whether it found one.
func (m *model) offloadNode(donor *nodeModel, d dimension) bool {
	candidates := m.listCandidates(donor, d)
	if donor.usage[dimensionReplicas] <= urgentReplicaFactor*m.scales[dimensionReplicas].mean {
		candidates = slices.DeleteFunc(candidates, func(c moveCandidate) bool { return !hasRoomForMovePeers(c.source.members, c.target) })
	}
	slices.SortStableFunc(candidates, func(a, b moveCandidate) int {
		return cmp.Or(cmp.Compare(a.preference, b.preference), cmp.Compare(b.score, a.score))
	})
	// A preferred copyset is not worth a move that achieves under half of what another would.
	bestScore := 0.0
	for _, candidate := range candidates {
		bestScore = math.Max(bestScore, candidate.score)
	}
	slices.SortStableFunc(candidates, func(a, b moveCandidate) int { return compareBools(a.score < bestScore/2, b.score < bestScore/2) })
	for _, candidate := range candidates[:min(len(candidates), maxCandidateCount)] {
		if r := m.selectRange(donor, candidate, d); r != nil {
			m.planMove(r, candidate.target, d.getReason())
			return true
		}
	}
	return false
}

// listCandidates considers three kinds of target: the copysets of lightly used nodes, the
// source with the donor replaced by such a node, and a new set of the least utilized nodes.
func (m *model) listCandidates(donor *nodeModel, d dimension) []moveCandidate {
	receivers := m.listReceivers(donor, d)
	if len(receivers) == 0 {
		return nil
	}
	var targets []nodeSet
	for _, receiver := range receivers {
		for _, set := range receiver.copysets {
			if set.isStable && !set.members.containsNode(donor) {
				targets = append(targets, set.members)
			}
		}
	}
	targets = append(targets, m.extendSet(receivers[:1], m.Settings.Replicas, d, func(n *nodeModel) bool { return n != donor && m.canReceiveCopy(n) }))
	var candidates []moveCandidate
	for _, source := range donor.copysets {
		if !source.isStable {
			continue
		}
		for _, target := range targets {
			candidates = m.appendCandidate(candidates, source, target, d)
		}
		remaining := source.members.removeNode(donor)
		for _, receiver := range receivers.subtractSet(remaining) {
			candidates = m.appendCandidate(candidates, source, remaining.addNode(receiver), d)
		}
	}
	return candidates
}

// getReceiverCeiling returns the utilization below which n may take a replica from donor. The means cover only the
// nodes that can receive, so they limit nothing for any other donor: if all receivers are empty, none is below them.
func (m *model) getReceiverCeiling(donor, n *nodeModel, d dimension) float64 {
	ceiling := donor.getUtilization(d) - m.scales[d].margin
	if !donor.isReceiver {
		return ceiling
	}
	return min(ceiling, max(m.scales[d].mean, n.zone.meanUtilization[d]))
}

// listReceivers returns nodes that are below their ceiling for donor, least utilized first.
func (m *model) listReceivers(donor *nodeModel, d dimension) nodeSet {
	var overall, inZone nodeSet
	for _, n := range m.nodes {
		if n.getUtilization(d) >= m.getReceiverCeiling(donor, n, d) || !m.canReceiveCopy(n) ||
			d == dimensionLoad && n.isSlow() {
			continue
		}
		if overall = overall.keepLeastUtilized(n, d); n.zone == donor.zone {
			inZone = inZone.keepLeastUtilized(n, d)
		}
	}
	return append(overall, inZone.subtractSet(overall)...)
}

// keepLeastUtilized inserts n into a set that is ordered by utilization, and truncates the set to receiverSampleSize.
func (s nodeSet) keepLeastUtilized(n *nodeModel, d dimension) nodeSet {
	index := len(s)
	for index > 0 && n.getUtilization(d) < s[index-1].getUtilization(d) {
		index--
	}
	if index == receiverSampleSize {
		return s
	}
	return slices.Insert(s[:min(len(s), receiverSampleSize-1)], index, n)
}

func (m *model) appendCandidate(candidates []moveCandidate, source *copyset, target nodeSet, d dimension) []moveCandidate {
	copyCount := float64(len(target) - target.countNodes(source.members.containsNode))
	total := source.members.sumUtilization(d) - target.sumUtilization(d)
	threshold := m.scales[d].margin
	if d == dimensionReplicas {
		threshold++
	}
	if total <= threshold*copyCount || !m.canReplaceCopyset(source.members, target) {
		return candidates
	}
	preference := m.rankCopyset(source.members, target)
	if preference == preferenceForbidden {
		return candidates
	}
	return append(candidates, moveCandidate{source: source, target: target, difference: total / copyCount, score: total / (copyCount + 1), preference: preference})
}

func (m *model) rankCopyset(source, target nodeSet) copysetPreference {
	if set := m.findCopyset(target); set != nil {
		if set.isDissolving {
			return preferenceForbidden
		}
		if float64(set.rangeCount) < m.getCopysetShare() {
			return preferenceExistingWithRoom
		}
		return preferenceExisting
	}
	isShutOut := func(n *nodeModel) bool { return !source.containsNode(n) && len(n.copysets) < minCopysetCount }
	switch scatter := target.predictScatter(); {
	case scatter <= maxScatter/2:
		return preferenceNewWithRoom
	case scatter <= maxScatter, scatter <= maxScatter+scatterExcess && slices.ContainsFunc(target, isShutOut):
		return preferenceNew
	default:
		return preferenceForbidden
	}
}

// selectRange returns the range of the candidate's source to move, or nil if none qualifies.
func (m *model) selectRange(donor *nodeModel, candidate moveCandidate, d dimension) *rangeModel {
	added := candidate.target.subtractSet(candidate.source.members)
	isMovable := func(r *rangeModel) bool {
		return r.copyset == candidate.source && m.canRebalance(r) && !slices.ContainsFunc(added, func(n *nodeModel) bool {
			return d == dimensionLoad && n.isSlow() || m.causesOverload(dimensionLoad, r, donor, n) || m.causesOverload(dimensionDisk, r, donor, n)
		})
	}
	if d == dimensionReplicas {
		return m.selectAdjacentRange(candidate, isMovable)
	}
	// The ideal range weighs half the difference. One lighter than half the donor's average is not worth copying.
	minWeight := donor.usage[d] / donor.usage[dimensionReplicas] / 2
	var best *rangeModel
	bestDistance := math.Inf(1)
	for _, r := range candidate.source.ranges {
		weight := added[0].normalizeWeight(d, r.getWeight(d))
		distance := math.Abs(weight - candidate.difference/2)
		if r.getWeight(d) >= minWeight && weight < candidate.difference-m.scales[d].margin && distance < bestDistance && isMovable(r) {
			best, bestDistance = r, distance
		}
	}
	return best
}

// selectAdjacentRange prefers a neighbour of a range that the target holds, so that later merges need no move.
// Otherwise it starts at a position that depends on the target, which leaves each target's run room to grow.
func (m *model) selectAdjacentRange(candidate moveCandidate, isMovable func(*rangeModel) bool) *rangeModel {
	if set := m.findCopyset(candidate.target); set != nil {
		for _, held := range slices.Backward(set.ranges) {
			for _, index := range [...]int{held.index + 1, held.index - 1} {
				if index >= 0 && index < len(m.ranges) && isMovable(&m.ranges[index]) {
					return &m.ranges[index]
				}
			}
		}
	}
	ranges := candidate.source.ranges
	start := int(codec.ComputeChecksum(candidate.target.appendKey(nil)) % uint32(len(ranges)))
	for i := range ranges {
		if r := ranges[(start+i)%len(ranges)]; isMovable(r) {
			return r
		}
	}
	return nil
}
