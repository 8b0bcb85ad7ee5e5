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

func TestRangeWithSurplusVotersIsUnderReplicatedIfItSurvivesFewerFailures(t *testing.T) {
	for _, test := range []struct {
		replicaCount, voterCount, liveCount int
		expected                            bool
	}{{3, 4, 4, false}, {3, 4, 3, true}, {3, 5, 4, false}, {3, 5, 3, true}, {5, 6, 6, false}, {5, 6, 5, true}, {1, 2, 2, false}, {3, 2, 2, true}} {
		var info RangeInfo
		info.Descriptor.Replicas = make([]keyspace.Replica, test.voterCount)
		if actual := info.isUnderReplicated(test.replicaCount, func([]keyspace.NodeID) int { return test.liveCount }); actual != test.expected {
			t.Errorf("%+v: isUnderReplicated returned %v", test, actual)
		}
	}
}
