package placement

import (
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/settings"
)

// maxNodeMergeCount bounds the merges in which a node takes part at once. Each freezes a range for several syncs,
// which the others would slow.
const maxNodeMergeCount = 2

// isMergeable reports whether two ranges together are under half of every split threshold.
// The merged range must double before it splits again, so merging and splitting do not alternate.
func isMergeable(left, right *RangeStats, values *settings.Settings) bool {
	return haveCompatibleZones(left, right) && left.Load+right.Load < float64(values.SplitLoad)/2 &&
		left.HotBytes+right.HotBytes < values.SplitSize/2 &&
		left.ColdBytes+right.ColdBytes < values.SplitColdSize/2
}

// planMerges merges the neighbours that have been mergeable for merge_delay.
func (p *Planner) planMerges(m *model) {
	previous := p.mergeableSince
	p.mergeableSince = map[keyspace.RangeID]time.Time{}
	if !m.Settings.AutoMerge {
		return
	}
	var dueIndexes []int
	for i := 1; i < len(m.ranges); i++ {
		left, right := &m.ranges[i-1], &m.ranges[i]
		if right.Descriptor.IsManualBoundary || left.isSystem() || !isMergeable(&left.Stats, &right.Stats, &m.Settings) {
			continue
		}
		// The timer survives the moment after a neighbouring merge in which a range has no route or no measured load.
		isMeasured := left.Descriptor.Span.End == right.Descriptor.Span.Start && left.Stats.HasLoad && right.Stats.HasLoad
		since, isRunning := previous[right.Descriptor.ID]
		if !isRunning && !isMeasured {
			continue
		}
		if !isRunning {
			since = m.Now
		}
		p.mergeableSince[right.Descriptor.ID] = since
		if left.TargetNodes != nil && slices.Equal(left.TargetNodes, right.TargetNodes) {
			right.countMerge()
		} else if isMeasured && m.Now.Sub(since) >= m.Settings.MergeDelay {
			dueIndexes = append(dueIndexes, i)
		}
	}
	for _, i := range dueIndexes {
		m.planMerge(&m.ranges[i-1], &m.ranges[i])
	}
}

func (r *rangeModel) countMerge() {
	for _, n := range r.copyset.members {
		n.mergeCount++
	}
}

// planMerge brings the range with less local data to the other's nodes, if the merge can start.
func (m *model) planMerge(left, right *rangeModel) {
	if !left.isHealthy() || !right.isHealthy() {
		return
	}
	moved, target := right, left.copyset.members
	if left.Stats.HotBytes < right.Stats.HotBytes {
		moved, target = left, right.copyset.members
	}
	if slices.ContainsFunc(target, func(n *nodeModel) bool { return n.mergeCount >= maxNodeMergeCount }) {
		return
	}
	if left.copyset != right.copyset {
		if !m.canSendCopy(moved.leader) || !m.canReceiveCopies(target.subtractSet(moved.copyset.members)) || !hasRoomForMovePeers(moved.copyset.members, target) {
			return
		}
		m.relocateRange(moved, target)
	}
	left.isBusy, right.isBusy = true, true
	m.operations = append(m.operations, Operation{Kind: OperationMerge, Reason: ReasonMerge, Range: left.Descriptor, Right: right.Descriptor, Nodes: target.listIDs()})
	right.countMerge()
}
