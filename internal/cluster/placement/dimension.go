package placement

import "math"

// dimension is a quantity that the planner evens out between nodes.
type dimension int

const (
	dimensionReplicas dimension = iota
	dimensionLoad
	dimensionDisk
	dimensionLeaders
	dimensionLeaderLoad
	dimensionCount
)

const (
	// A move or transfer must narrow a difference by more than this share of the mean. The gap is the hysteresis.
	replicaMarginFraction = 0.1
	leaderMarginFraction  = 0.04
	// Load and disk use fluctuate, so they are corrected only above this multiple of the mean, and only when they are large in absolute terms.
	overloadFactor     = 1.25
	minDiskUtilization = 0.5
)

// scale holds a dimension's thresholds, in units of utilization.
type scale struct {
	mean, margin float64
	// limit is the utilization above which a node sheds ranges in this dimension. It is zero for the counts.
	limit float64
}

func (d dimension) getReason() Reason {
	return [dimensionCount]Reason{ReasonCount, ReasonLoad, ReasonDisk, ReasonCount, ReasonLoad}[d]
}

func (r *rangeModel) getWeight(d dimension) float64 {
	switch d {
	case dimensionLoad, dimensionLeaderLoad:
		return r.Stats.Load
	case dimensionDisk:
		return float64(r.Stats.HotBytes)
	default:
		return 1
	}
}

// addUsage adds r's weights, times sign, to its members and its leader.
func (r *rangeModel) addUsage(sign float64) {
	for _, n := range r.copyset.members {
		for d := range dimensionLeaders {
			n.usage[d] += sign * r.getWeight(d)
		}
	}
	if r.leader != nil {
		r.leader.usage[dimensionLeaders] += sign
		r.leader.usage[dimensionLeaderLoad] += sign * r.Stats.Load
	}
}

// normalizeWeight converts a weight to utilization.
func (n *nodeModel) normalizeWeight(d dimension, weight float64) float64 {
	if d == dimensionLoad {
		return weight / (1 - n.Derating)
	}
	if d != dimensionDisk {
		return weight
	}
	if n.DiskLimit <= 0 {
		return 0
	}
	return weight / float64(n.DiskLimit)
}

func (n *nodeModel) getUtilization(d dimension) float64 { return n.normalizeWeight(d, n.usage[d]) }

// predictUtilization returns the node's utilization after it receives r.
func (n *nodeModel) predictUtilization(d dimension, r *rangeModel) float64 {
	return n.normalizeWeight(d, n.usage[d]+r.getWeight(d))
}

func (s nodeSet) sumUtilization(d dimension) float64 {
	sum := 0.0
	for _, n := range s {
		sum += n.getUtilization(d)
	}
	return sum
}

func (m *model) computeScales() {
	receivers := nodeSet(m.nodes).filterNodes(func(n *nodeModel) bool { return n.isReceiver })
	for d := range dimensionCount {
		for _, n := range receivers {
			n.zone.meanUtilization[d] += n.getUtilization(d) / float64(n.zone.receiverCount)
		}
		mean := receivers.sumUtilization(d) / float64(max(len(receivers), 1))
		s := scale{mean: mean, margin: mean * replicaMarginFraction}
		switch d {
		case dimensionLoad, dimensionLeaderLoad:
			s.limit = math.Max(mean*overloadFactor, mean+float64(m.Settings.SplitLoad)/2)
		case dimensionDisk:
			s.limit = math.Max(mean*overloadFactor, minDiskUtilization)
		case dimensionLeaders:
			s.margin = mean * leaderMarginFraction
		}
		m.scales[d] = s
	}
}

// causesOverload reports whether giving r to receiver would put it over the limit, and above the donor's present level.
// Each dimension's moves avoid that in the others, so they do not undo one another.
func (m *model) causesOverload(d dimension, r *rangeModel, donor, receiver *nodeModel) bool {
	predicted := receiver.predictUtilization(d, r)
	return r.getWeight(d) > 0 && predicted > m.scales[d].limit && predicted > donor.getUtilization(d)
}
