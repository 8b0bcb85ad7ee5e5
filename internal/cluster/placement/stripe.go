package placement

import (
	"cmp"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// maxStripedBytes bounds the hot data of a range whose parts are striped, because each part is copied several times.
const maxStripedBytes = 1 << 20

// PlanStripes returns the copysets over which to stripe a range that is about to be split into rangeCount parts, in the order of use.
// Successive sets are disjoint where possible, so a busy span of keys reaches as many nodes as it has replicas.
// It returns nil if the parts should stay where the range is.
func PlanStripes(cluster *Cluster, rangeID keyspace.RangeID, rangeCount int) [][]keyspace.NodeID {
	m := newModel(cluster)
	index := slices.IndexFunc(m.ranges, func(r rangeModel) bool { return r.Descriptor.ID == rangeID })
	isReceiver := func(n *nodeModel) bool { return n.isReceiver }
	receiverCount := nodeSet(m.nodes).countNodes(isReceiver)
	if index < 0 || !m.Settings.AutoBalance || receiverCount <= m.Settings.Replicas || m.ranges[index].Stats.HotBytes > maxStripedBytes {
		return nil
	}
	m.detachRange(&m.ranges[index])
	stripes := make([][]keyspace.NodeID, min(rangeCount, receiverCount*copysetsPerNode/m.Settings.Replicas))
	for i := range stripes {
		members := m.extendSet(nil, m.Settings.Replicas, dimensionReplicas, isReceiver)
		if m.findCopyset(members) == nil && members.predictScatter() > maxScatter/2 {
			members = selectUsedCopyset(members)
		}
		m.joinCopyset(&m.ranges[index], members)
		for _, n := range members {
			n.usage[dimensionReplicas] += float64(rangeCount) / float64(len(stripes))
		}
		stripes[i] = members.listIDs()
	}
	return stripes
}

// selectUsedCopyset returns the least utilized copyset of proposed's least utilized member, or proposed if that member has too few.
func selectUsedCopyset(proposed nodeSet) nodeSet {
	n := slices.MinFunc(proposed, func(a, b *nodeModel) int { return cmp.Compare(a.usage[dimensionReplicas], b.usage[dimensionReplicas]) })
	sets := slices.DeleteFunc(slices.Clone(n.copysets), func(set *copyset) bool {
		return !set.isStable || slices.ContainsFunc(set.members, func(member *nodeModel) bool { return !member.isReceiver })
	})
	if len(sets) < minCopysetCount {
		return proposed
	}
	return slices.MinFunc(sets, func(a, b *copyset) int {
		return cmp.Compare(a.members.sumUtilization(dimensionReplicas), b.members.sumUtilization(dimensionReplicas))
	}).members
}
