package recovery

import (
	"cmp"
	"slices"
	"sort"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/tiering/recoverypoint"
)

// lostSpan holds keys whose range has no quorum among the survivors.
type lostSpan struct {
	span keyspace.Span
	// owner has the newest known descriptor of the keys, and source their newest surviving data. Either may be nil.
	owner, source *knownReplica
}

func compareDescriptors(a, b *knownReplica) int {
	return cmp.Or(
		cmp.Compare(a.Descriptor.Epoch, b.Descriptor.Epoch),
		cmp.Compare(a.Descriptor.ConfigVersion, b.Descriptor.ConfigVersion))
}

func compareData(a, b *knownReplica) int {
	epochOrder := cmp.Compare(a.Descriptor.Epoch, b.Descriptor.Epoch)
	logOrder := cmp.Or(cmp.Compare(a.LogEnd.Term, b.LogEnd.Term), cmp.Compare(a.LogEnd.Index, b.LogEnd.Index))
	// The longer log can lack the commit index of a split or merge that the other replica has applied.
	if a.canReplayTo(b) && b.canReplayTo(a) {
		return cmp.Or(logOrder, epochOrder)
	}
	return cmp.Or(epochOrder, logOrder)
}

// canReplayTo reports whether k has reported a log of the same range as other, which is at most one split or merge ahead.
// After two, a key may have returned from another range with writes that this log lacks.
func (k *knownReplica) canReplayTo(other *knownReplica) bool {
	return k.Descriptor.ID == other.Descriptor.ID && k.LogEnd.Index != 0 &&
		other.Descriptor.Epoch <= max(k.Descriptor.Epoch, k.RightEpoch)+1
}

// findLostSpans decides for each key of span, since replicas that missed a split or merge disagree on the ranges.
func (s *survey) findLostSpans(span keyspace.Span) (lost []lostSpan) {
	starts := []keyspace.Key{span.Start}
	for i := range s.replicas {
		starts = append(starts, s.replicas[i].Descriptor.Span.Start, s.replicas[i].Descriptor.Span.End)
	}
	slices.Sort(starts)
	starts = slices.DeleteFunc(slices.Compact(starts), func(key keyspace.Key) bool { return !span.ContainsKey(key) })
	parts, ends := make([]lostSpan, len(starts)), append(slices.Clone(starts[1:]), span.End)
	for i := range s.replicas {
		known := &s.replicas[i]
		index, _ := slices.BinarySearch(starts, known.Descriptor.Span.Start)
		for ; index < len(starts) && known.Descriptor.Span.ContainsKey(starts[index]); index++ {
			part := &parts[index]
			if !known.IsDetached && (part.owner == nil || compareDescriptors(known, part.owner) > 0) {
				part.owner = known
			}
			if known.NodeID != 0 && (part.source == nil || compareData(known, part.source) > 0) {
				part.source = known
			}
		}
	}
	for index, part := range parts {
		switch part.span = (keyspace.Span{Start: starts[index], End: ends[index]}); {
		case part.owner != nil && s.getVoters().hasQuorum(&part.owner.Descriptor):
		case index > 0 && parts[index-1] == parts[index]:
			lost[len(lost)-1].span.End = part.span.End
		default:
			lost = append(lost, part)
		}
	}
	return lost
}

// piece is a part of a new range that has one entry of the point and at most one surviving replica as its sources.
type piece struct {
	Entry   recoverypoint.Entry `cbor:"1,keyasint"`
	NodeID  keyspace.NodeID     `cbor:"2,keyasint,omitempty"`
	RangeID keyspace.RangeID    `cbor:"3,keyasint,omitempty"`
	// SpareNodeIDs hold replicas of RangeID with the same log, in case that of NodeID is damaged.
	SpareNodeIDs []keyspace.NodeID `cbor:"4,keyasint,omitempty"`
	// HistoryEntry holds the start key of that replica, and so the log history of RangeID, even after a split.
	HistoryEntry recoverypoint.Entry `cbor:"5,keyasint,omitzero"`
	// sourceStart and sourceGCEpoch are the start key and GC epoch of that replica. Only the command uses them.
	sourceStart   keyspace.Key
	sourceGCEpoch keyspace.GCEpoch
}

// groupPieces returns the pieces of each new range. A replica is destroyed as soon as a new range holds its start key,
// so that range takes all adjacent keys for which the replica is the source.
func groupPieces(lost []lostSpan, summary *recoverypoint.Summary) (groups [][]piece) {
	for _, part := range lost {
		var group []piece
		source := cmp.Or(part.source, &knownReplica{Descriptor: keyspace.Descriptor{Span: part.span}})
		historyEntry := summary.ClipEntries(source.Descriptor.Span)[0]
		for _, entry := range summary.ClipEntries(part.span) {
			if entry.Span.Start == source.Descriptor.Span.Start && source.Descriptor.IsManualBoundary {
				entry.IsManualBoundary = true
			}
			group = append(group, piece{
				Entry: entry, NodeID: source.NodeID, RangeID: source.Descriptor.ID, HistoryEntry: historyEntry,
				sourceStart: source.Descriptor.Span.Start, sourceGCEpoch: source.GCEpoch,
			})
		}
		if part.source == nil {
			groups = slices.AppendSeq(groups, slices.Chunk(group, 1))
			continue
		}
		for len(groups) > 0 && source.Descriptor.Span.Start < getGroupSpan(group).Start &&
			getGroupSpan(groups[len(groups)-1]).End == getGroupSpan(group).Start {
			group, groups = slices.Concat(groups[len(groups)-1], group), groups[:len(groups)-1]
		}
		groups = append(groups, group)
	}
	return groups
}

func getGroupSpan(group []piece) keyspace.Span {
	return keyspace.Span{Start: group[0].Entry.Span.Start, End: group[len(group)-1].Entry.Span.End}
}

// rangePlan says where and when a new range is created.
type rangePlan struct {
	pieces []piece
	nodeID keyspace.NodeID
	// stage is above those of the ranges that read a replica which this one destroys (I15).
	stage int
}

// planRanges returns the new ranges in key order.
func (s *survey) planRanges(lost []lostSpan, summary *recoverypoint.Summary) []rangePlan {
	groups := groupPieces(lost, summary)
	plans, replicasByID := make([]rangePlan, len(groups)), map[keyspace.RangeID][]*knownReplica{}
	for i := range s.replicas {
		if known := &s.replicas[i]; known.NodeID != 0 {
			replicasByID[known.Descriptor.ID] = append(replicasByID[known.Descriptor.ID], known)
		}
	}
	for index, group := range slices.Backward(groups) {
		plans[index].pieces, plans[index].nodeID = group, s.chooseNode(group, index)
		for i, part := range group {
			lacksKeys := func(known *knownReplica) bool { return !known.Descriptor.Span.ContainsSpan(part.Entry.Span) }
			group[i].SpareNodeIDs = listEqualReplicas(slices.DeleteFunc(slices.Clone(replicasByID[part.RangeID]), lacksKeys), part.NodeID)
			holder := sort.Search(index, func(i int) bool { return getGroupSpan(groups[i]).End > part.sourceStart })
			if part.NodeID != 0 && holder < index && getGroupSpan(groups[holder]).ContainsKey(part.sourceStart) {
				plans[holder].stage = max(plans[holder].stage, plans[index].stage+1)
			}
		}
	}
	return plans
}

// listEqualReplicas returns the other nodes whose replica, among those of one range, has the same log as that of nodeID.
func listEqualReplicas(replicas []*knownReplica, nodeID keyspace.NodeID) (nodeIDs []keyspace.NodeID) {
	index := slices.IndexFunc(replicas, func(known *knownReplica) bool { return known.NodeID == nodeID })
	for _, known := range replicas {
		if known.NodeID != nodeID && compareData(known, replicas[index]) == 0 {
			nodeIDs = append(nodeIDs, known.NodeID)
		}
	}
	return nodeIDs
}

// chooseNode avoids the nodes whose replica starts before the new range and overlaps it, since the installation would
// wait until that replica is destroyed. A replica of the healthy range on the left shows that its node has none.
func (s *survey) chooseNode(group []piece, index int) keyspace.NodeID {
	start, first := getGroupSpan(group).Start, index%len(s.survivors)
	if group[0].NodeID == 0 {
		return s.survivors[first]
	}
	if group[0].sourceStart == start {
		return group[0].NodeID
	}
	for _, nodeID := range slices.Concat(s.survivors[first:], s.survivors[:first]) {
		if !slices.ContainsFunc(s.replicas, func(known knownReplica) bool {
			return known.NodeID == nodeID && known.Descriptor.Span.Start < start && known.Descriptor.Span.ContainsKey(start)
		}) {
			return nodeID
		}
	}
	return group[0].NodeID
}

// listStages returns the indexes of the plans of each stage.
func listStages(plans []rangePlan) (stages [][]int) {
	for index, plan := range plans {
		for len(stages) <= plan.stage {
			stages = append(stages, nil)
		}
		stages[plan.stage] = append(stages[plan.stage], index)
	}
	return stages
}
