package admin

import (
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

func TestMembershipNeedsLeadersAndMajorities(t *testing.T) {
	newRange := func(id keyspace.RangeID, leader keyspace.NodeID, nodeIDs ...keyspace.NodeID) RangeInfo {
		info := RangeInfo{Descriptor: keyspace.Descriptor{ID: id}, Leader: leader}
		for _, nodeID := range nodeIDs {
			info.Descriptor.Replicas = append(info.Descriptor.Replicas, keyspace.Replica{ID: keyspace.ReplicaID(nodeID), NodeID: nodeID})
		}
		return info
	}
	// Nodes 1 to 3 are live, and node 1 asks.
	for name, test := range map[string]struct {
		userRange                             RangeInfo
		hasGap                                bool
		isCompleteExpected, isCurrentExpected bool
		expectedIDs                           []keyspace.RangeID
	}{
		"an own range has a leader":     {newRange(2, 2, 1, 2, 4), false, true, true, []keyspace.RangeID{1, 2}},
		"an own range has no leader":    {newRange(2, 0, 1, 2, 4), false, true, false, []keyspace.RangeID{1, 2}},
		"another range has a leader":    {newRange(2, 2, 2, 3, 4), false, true, true, []keyspace.RangeID{1}},
		"another range has no leader":   {newRange(2, 0, 2, 3, 4), false, false, false, []keyspace.RangeID{1}},
		"another range has no majority": {newRange(2, 2, 2, 4, 5), false, true, false, []keyspace.RangeID{1}},
		"some keys have no replica":     {newRange(2, 2, 2, 3, 4), true, false, false, []keyspace.RangeID{1}},
	} {
		status := &Status{Ranges: []RangeInfo{test.userRange}, IsComplete: !test.hasGap, systemRange: new(newRange(1, 1, 1, 2, 3))}
		for id := range keyspace.NodeID(5) {
			status.Nodes = append(status.Nodes, NodeInfo{Node: system.Node{ID: id + 1}, IsLive: id < 3})
		}
		membership := newMembershipIndex(status).getMembership(1)
		hasID := func(descriptor keyspace.Descriptor, id keyspace.RangeID) bool { return descriptor.ID == id }
		if membership.IsComplete != test.isCompleteExpected || membership.IsCurrent != test.isCurrentExpected ||
			!slices.EqualFunc(membership.Descriptors, test.expectedIDs, hasID) || !slices.Equal(membership.AbsentNodes, []keyspace.NodeID{4, 5}) {
			t.Errorf("%s: the membership is %+v, expected %+v", name, membership, test)
		}
	}
}
