package multiraft

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/votebound"
)

func TestChildMayHaveMovedIfRestartDiscardedAnswers(t *testing.T) {
	const parentID = 2
	child := keyspace.Descriptor{ID: 3, Replicas: []keyspace.Replica{{ID: 1, NodeID: 1}, {ID: 2, NodeID: 2}, {ID: 3, NodeID: 3}}}
	for name, test := range map[string]struct {
		inheritedID keyspace.RangeID
		answers     []votebound.PeerEvidence
		expected    bool
	}{
		"an answer is missing":             {parentID, []votebound.PeerEvidence{{NodeID: 2}}, true},
		"no answer has a tombstone":        {parentID, []votebound.PeerEvidence{{NodeID: 2}, {NodeID: 3}}, false},
		"the parent has reached its floor": {keyspace.SystemRangeID, nil, false},
	} {
		m := new(Manager)
		m.NodeID, m.floors.answers = 1, votebound.NewAnswerSet(1)
		for _, answer := range test.answers {
			m.floors.answers.StoreAnswer(answer)
		}
		m.floors.inherited = map[keyspace.RangeID]consensus.VoteLowerBound{test.inheritedID: {Term: 6}}
		m.floors.savedWitnesses.Store(&[]keyspace.NodeID{2, 3})
		if actual := m.mayChildHaveMoved(parentID, child); actual != test.expected {
			t.Errorf("%s: mayChildHaveMoved returns %t, expected %t", name, actual, test.expected)
		}
	}
}
