package admin

import (
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

func TestDeadIncomingVoterMakesRangeUnderReplicated(t *testing.T) {
	for _, test := range []struct {
		role       keyspace.Role
		deadNodeID keyspace.NodeID
		expected   bool
	}{{keyspace.RoleIncoming, 4, true}, {keyspace.RoleIncoming, 3, true}, {keyspace.RoleIncoming, 0, false}, {keyspace.RoleLearner, 4, false}} {
		var info RangeInfo
		info.Descriptor.Replicas = []keyspace.Replica{
			{NodeID: 1, Role: keyspace.RoleVoter}, {NodeID: 2, Role: keyspace.RoleVoter}, {NodeID: 3, Role: keyspace.RoleOutgoing}, {NodeID: 4, Role: test.role},
		}
		countLiveNodes := func(ids []keyspace.NodeID) int {
			return len(slices.DeleteFunc(ids, func(id keyspace.NodeID) bool { return id == test.deadNodeID }))
		}
		if actual := info.isUnderReplicated(3, countLiveNodes); actual != test.expected {
			t.Errorf("%+v: isUnderReplicated returned %v", test, actual)
		}
	}
}
