package admin

import (
	"time"

	"github.com/dustin/go-humanize"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

const (
	// maxRefusalHorizon is the longest time until refusal that is worth extrapolating.
	maxRefusalHorizon = 365 * 24 * time.Hour
	// minMeasuredShare is the fraction of a node's backlog from whose inflow that of the rest is extrapolated.
	minMeasuredShare = 0.25
)

// nodeInflow sums the backlog growth that the leaders of a node's ranges measure.
// The node's own backlog is no basis for a rate, because it jumps with each move and catch-up.
type nodeInflow struct {
	bytesPerSecond float64
	// measuredBytes is the part of pendingBytes in ranges with a known inflow.
	pendingBytes, measuredBytes int64
}

func (f nodeInflow) getRate() (bytesPerSecond float64, isKnown bool) {
	return f.bytesPerSecond * float64(f.pendingBytes) / float64(max(f.measuredBytes, 1)),
		float64(f.measuredBytes) >= minMeasuredShare*float64(f.pendingBytes)
}

func (s *Status) sumInflows() map[keyspace.NodeID]nodeInflow {
	inflows := map[keyspace.NodeID]nodeInflow{}
	for i := range s.Ranges {
		for _, nodeID := range s.Ranges[i].ListVoters() {
			inflow := inflows[nodeID]
			inflow.pendingBytes += s.Ranges[i].Stats.PendingBytes
			if rate := s.Ranges[i].backlogInflow; rate != nil {
				inflow.bytesPerSecond += *rate
				inflow.measuredBytes += s.Ranges[i].Stats.PendingBytes
			}
			inflows[nodeID] = inflow
		}
	}
	return inflows
}

// RefusalEstimate says when the first node refuses writes if the backlogs keep growing at their recent rates.
type RefusalEstimate struct {
	// NodeID is zero if IsUnknown is set, or if no backlog grows for longer than until its next upload.
	NodeID    keyspace.NodeID
	Remaining time.Duration
	// IsUnknown is set in a bucket outage while most of a node's backlog is in ranges with no leader, a new one or new bounds.
	IsUnknown bool
}

// EstimateRefusal returns the shortest estimate of any live node.
func (s *Status) EstimateRefusal() (shortest RefusalEstimate) {
	if fullNodes := s.selectNodes(func(node *NodeInfo) bool { return node.Load.IsAtDiskLimit }); len(fullNodes) > 0 {
		return RefusalEstimate{NodeID: fullNodes[0]}
	}
	inflows, isBucketFailing, hasUnknownInflow := s.sumInflows(), s.mayHaveBucketOutage(), false
	for i := range s.Nodes {
		node := &s.Nodes[i]
		inflow, isKnown := inflows[node.ID].getRate()
		var growth float64
		switch isNearLimit := node.Load.GetBacklogShare() > backlogWarningShare; {
		case !node.IsLive:
		case isBucketFailing && isKnown:
			growth = inflow
		case isNearLimit && isKnown:
			growth = min(node.BacklogGrowth, inflow)
		case isNearLimit:
			// An election must not suspend the backlog_growing warning.
			growth = node.BacklogGrowth
		case isBucketFailing:
			hasUnknownInflow = true
		}
		seconds := float64(max(node.Load.BacklogLimit-node.Load.BacklogBytes, 0)) / growth
		if growth > 0 && seconds <= maxRefusalHorizon.Seconds() && (shortest.NodeID == 0 || seconds < shortest.Remaining.Seconds()) {
			shortest = RefusalEstimate{NodeID: node.ID, Remaining: time.Duration(seconds) * time.Second}
		}
	}
	if hasUnknownInflow && (shortest.NodeID == 0 || shortest.Remaining >= backlogWarningTime) {
		return RefusalEstimate{IsUnknown: true}
	}
	return shortest
}

// DescribeBacklogLimit names the backlog at which a node in s refuses writes.
func (s *Status) DescribeBacklogLimit(nodeID keyspace.NodeID) string {
	return "its backlog limit is " + humanize.IBytes(uint64(s.findNode(nodeID).Load.BacklogLimit))
}
