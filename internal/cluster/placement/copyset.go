package placement

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

const (
	// maxScatter bounds a node's scatter: the nodes with which it shares user ranges, or twice its copysets if that is more.
	maxScatter = 24
	// A node with fewer than minCopysetCount copysets may push its partners over maxScatter by scatterExcess, so that a new node is never shut out.
	minCopysetCount = 2
	scatterExcess   = 4
	// maxPeerCount bounds a node's peers during optional moves, in which the old and the new members form one Raft group.
	maxPeerCount = 30
	// copysetsPerNode is the number of copysets over which a node's replicas should spread, so that several nodes share its failover and repair.
	copysetsPerNode = 4
)

// nodeSet is a small set of nodes. Those that name a copyset are sorted by ID.
type nodeSet []*nodeModel

func (s nodeSet) sortByID() {
	slices.SortFunc(s, func(a, b *nodeModel) int { return cmp.Compare(a.ID, b.ID) })
}

func (s nodeSet) containsNode(n *nodeModel) bool { return slices.Contains(s, n) }

func (s nodeSet) containsAnyID(ids []keyspace.NodeID) bool {
	return slices.ContainsFunc(s, func(n *nodeModel) bool { return slices.Contains(ids, n.ID) })
}

func (s nodeSet) filterNodes(isKept func(*nodeModel) bool) nodeSet {
	var result nodeSet
	for _, n := range s {
		if isKept(n) {
			result = append(result, n)
		}
	}
	return result
}

func (s nodeSet) subtractSet(other nodeSet) nodeSet {
	return s.filterNodes(func(n *nodeModel) bool { return !other.containsNode(n) })
}

// addNode returns a new sorted set.
func (s nodeSet) addNode(n *nodeModel) nodeSet {
	result := append(slices.Clip(s), n)
	result.sortByID()
	return result
}

func (s nodeSet) removeNode(n *nodeModel) nodeSet { return s.subtractSet(nodeSet{n}) }

func (s nodeSet) countNodes(isCounted func(*nodeModel) bool) int {
	count := 0
	for _, n := range s {
		if isCounted(n) {
			count++
		}
	}
	return count
}

func (s nodeSet) countInZone(zone *zoneModel) int {
	return s.countNodes(func(n *nodeModel) bool { return n.zone == zone })
}

// getZonePenalty returns the sum of the squared member counts of the zones. It is lowest when the members are spread evenly.
func (s nodeSet) getZonePenalty() int {
	penalty := 0
	for _, n := range s {
		penalty += s.countInZone(n.zone)
	}
	return penalty
}

// getLiveMargin returns the number of live members minus the number of others. A set has a quorum if it is positive.
func (s nodeSet) getLiveMargin() int {
	return 2*s.countNodes(func(n *nodeModel) bool { return n.IsLive }) - len(s)
}

func (s nodeSet) listIDs() []keyspace.NodeID {
	ids := make([]keyspace.NodeID, len(s))
	for i, n := range s {
		ids[i] = n.ID
	}
	return ids
}

func (s nodeSet) appendKey(key []byte) []byte {
	for _, n := range s {
		key = binary.LittleEndian.AppendUint32(key, uint32(n.ID))
	}
	return key
}

// copyset is a set of nodes that holds at least one range. Copysets are derived from
// the ranges for each plan, so there is no table to store or to keep consistent.
type copyset struct {
	members nodeSet
	// ranges also holds those that the plan has moved away, which are busy; rangeCount does not count them.
	ranges     []*rangeModel
	rangeCount int
	// isStable is set if the set has the configured size and all its members are up and staying.
	isStable bool
	// isDissolving keeps the balancing rules from refilling the set.
	isDissolving bool
}

func (m *model) findCopyset(members nodeSet) *copyset {
	var buffer [32]byte
	return m.copysetsByKey[string(members.appendKey(buffer[:0]))]
}

func (m *model) joinCopyset(r *rangeModel, members nodeSet) *copyset {
	set := m.findCopyset(members)
	if set == nil {
		set = &copyset{members: slices.Clone(members)}
		stableCount := members.countNodes(func(n *nodeModel) bool { return n.IsLive && !n.mustEvacuate })
		set.isStable = stableCount == len(members) && stableCount == m.Settings.Replicas
		m.copysetsByKey[string(members.appendKey(nil))] = set
		m.copysets = append(m.copysets, set)
		for _, n := range members {
			n.copysets = append(n.copysets, set)
			n.addPeers(members)
		}
	}
	set.ranges = copysetRangePool.Append(set.ranges, r)
	set.rangeCount++
	return set
}

func (m *model) leaveCopyset(set *copyset) {
	if set.rangeCount--; set.rangeCount > 0 {
		return
	}
	delete(m.copysetsByKey, string(set.members.appendKey(nil)))
	for _, n := range set.members {
		n.copysets = slices.DeleteFunc(n.copysets, func(candidate *copyset) bool { return candidate == set })
		n.peers = n.peers[:0]
		for _, remaining := range n.copysets {
			n.addPeers(remaining.members)
		}
	}
}

func (n *nodeModel) isNewPeer(other *nodeModel) bool {
	return other != n && !n.peers.containsNode(other)
}

func (n *nodeModel) addPeers(members nodeSet) {
	for _, member := range members {
		if n.isNewPeer(member) {
			n.peers = append(n.peers, member)
		}
	}
}

func (n *nodeModel) getScatter() int { return max(len(n.peers), 2*len(n.copysets)) }

// predictScatter returns the highest scatter of any member once the set has become a copyset.
func (s nodeSet) predictScatter() int {
	scatter := 0
	for _, n := range s {
		scatter = max(scatter, len(n.peers)+s.countNodes(n.isNewPeer), 2*len(n.copysets)+2)
	}
	return scatter
}

func recordMovePeers(source, target nodeSet) {
	members := slices.Concat(source, target)
	for _, n := range members {
		for _, other := range members {
			if other != n && !n.movePeers.containsNode(other) {
				n.movePeers = append(n.movePeers, other)
			}
		}
	}
}

// hasRoomForMovePeers reports whether a move from source to target keeps every node within maxPeerCount. A node may always take part in one move.
func hasRoomForMovePeers(source, target nodeSet) bool {
	hasNoRoom := func(n *nodeModel) bool {
		if len(n.movePeers) == 0 || len(n.peers)+len(n.movePeers)+len(source)+len(target) <= maxPeerCount {
			return false
		}
		isAdded := func(other *nodeModel) bool { return n.isNewPeer(other) && !n.movePeers.containsNode(other) }
		addedCount := source.countNodes(isAdded) + target.subtractSet(source).countNodes(isAdded)
		return addedCount > 0 && len(n.peers)+n.movePeers.countNodes(n.isNewPeer)+addedCount > maxPeerCount
	}
	return !slices.ContainsFunc(source, hasNoRoom) && !slices.ContainsFunc(target, hasNoRoom)
}

// getCopysetShare returns the number of ranges above which a copyset should not grow if a new one can be formed.
func (m *model) getCopysetShare() float64 { return m.scales[dimensionReplicas].mean / copysetsPerNode }

// canReplaceCopyset reports whether a range may move from source to target now, without weakening its replication.
func (m *model) canReplaceCopyset(source, target nodeSet) bool {
	for _, n := range target {
		if !source.containsNode(n) && !m.canReceiveCopy(n) {
			return false
		}
	}
	return len(target) == len(source) && !slices.Equal(source, target) && target.getZonePenalty() <= source.getZonePenalty()
}

// dissolveCopysets empties the smallest copyset of each node whose scatter is over the limit, as repairs and shrinking can cause.
func (m *model) dissolveCopysets() {
	for _, n := range m.nodes {
		if n.getScatter() <= maxScatter {
			continue
		}
		var smallest *copyset
		for _, set := range n.copysets {
			isEssential := slices.ContainsFunc(set.members, func(member *nodeModel) bool { return len(member.copysets) <= minCopysetCount })
			if set.isStable && !isEssential && (smallest == nil || set.rangeCount < smallest.rangeCount) {
				smallest = set
			}
		}
		if smallest != nil {
			smallest.isDissolving = true
			m.dissolveCopyset(smallest)
		}
	}
}

func (m *model) dissolveCopyset(source *copyset) {
	for _, r := range source.ranges {
		if !m.canRebalance(r) {
			continue
		}
		var best *copyset
		var bestCost float64
		for _, n := range source.members {
			for _, set := range n.copysets {
				// Moving only into sets that are at least as large keeps two sets from exchanging their ranges.
				if !set.isStable || set.rangeCount < source.rangeCount || !m.canReplaceCopyset(source.members, set.members) || !hasRoomForMovePeers(source.members, set.members) {
					continue
				}
				if cost := set.members.subtractSet(source.members).sumUtilization(dimensionReplicas); best == nil || cost < bestCost {
					best, bestCost = set, cost
				}
			}
		}
		if best == nil {
			return
		}
		m.planMove(r, best.members, ReasonCopyset)
	}
}
