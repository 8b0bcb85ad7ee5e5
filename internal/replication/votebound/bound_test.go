package votebound

import (
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
)

func TestFloorCoversEveryMajorityOfNewestMembers(t *testing.T) {
	const rangeID = 2
	listVoters := func(nodeIDs ...keyspace.NodeID) (members []keyspace.Replica) {
		for _, id := range nodeIDs {
			members = append(members, keyspace.Replica{ID: keyspace.ReplicaID(id), NodeID: id})
		}
		return members
	}
	newAnswer := func(id keyspace.NodeID, index keyspace.LogIndex, version keyspace.ConfigVersion, members []keyspace.Replica) PeerEvidence {
		floor := consensus.VoteLowerBound{Term: 6, Last: consensus.Position{Term: 6, Index: index}}
		return PeerEvidence{NodeID: id, Replicas: map[keyspace.RangeID]ReplicaEvidence{rangeID: {floor, version, members, true, 0, nil, 0}}}
	}
	// The restarted node is node 1, and moves replace node 2 by node 4.
	three, five, moved, joint := listVoters(1, 2, 3), listVoters(1, 2, 3, 4, 5), listVoters(1, 3, 4), listVoters(1, 2, 3, 4)
	joint[1].Role, joint[3].Role = keyspace.RoleOutgoing, keyspace.RoleIncoming
	tombstone := PeerEvidence{NodeID: 2, Tombstones: map[keyspace.RangeID]keyspace.ReplicaID{rangeID: 3}}
	const unknown = 0
	for name, test := range map[string]struct {
		local         []keyspace.Replica
		answers       []PeerEvidence
		expectedIndex keyspace.LogIndex
	}{
		"both others": {three, []PeerEvidence{newAnswer(2, 30, 1, three), newAnswer(3, 20, 1, three)}, 30},
		"the longest log of five may have committed after the other answers": {five, []PeerEvidence{
			newAnswer(2, 40, 1, five), newAnswer(3, 20, 1, five), newAnswer(4, 30, 1, five), newAnswer(5, 20, 1, five),
		}, 40},
		"a removed voter knows of the move": {three, []PeerEvidence{newAnswer(2, 30, 3, moved), newAnswer(3, 20, 1, three)}, unknown},
		"the move may have ended":           {three, []PeerEvidence{newAnswer(2, 30, 2, joint), newAnswer(3, 30, 2, joint)}, unknown},
		"a voter has destroyed its replica": {three, []PeerEvidence{tombstone, newAnswer(3, 20, 1, three)}, unknown},
		"the new voters answer":             {three, []PeerEvidence{tombstone, newAnswer(3, 20, 1, three), newAnswer(4, 40, 3, moved)}, 40},
	} {
		expected := consensus.VoteLowerBound{Term: 6, Last: consensus.Position{Term: 6, Index: test.expectedIndex}}
		if test.expectedIndex == unknown {
			expected = consensus.VoteLowerBound{Term: 7, Last: consensus.UnknownPosition}
		}
		floor, isSufficient, _ := ComputeBound(1, rangeID, keyspace.Descriptor{ConfigVersion: 1, Replicas: test.local}, test.answers)
		if floor != expected || isSufficient != (test.expectedIndex != unknown) {
			t.Errorf("%s: the floor is %+v (sufficient: %t), expected %+v", name, floor, isSufficient, expected)
		}
	}
}

func TestOnlyVoterDoesNotWaitForAnotherLeader(t *testing.T) {
	const rangeID, voterID, learnerID = 2, 3, 1
	joint := []keyspace.Replica{{ID: 1, NodeID: learnerID, Role: keyspace.RoleOutgoing}, {ID: 2, NodeID: voterID, Role: keyspace.RoleIncoming}}
	final := []keyspace.Replica{{ID: 1, NodeID: learnerID, Role: keyspace.RoleLearner}, {ID: 2, NodeID: voterID}}
	answers := []PeerEvidence{{NodeID: learnerID, Replicas: map[keyspace.RangeID]ReplicaEvidence{rangeID: {ConfigVersion: 4, Members: final}}}}
	for nodeID, expected := range map[keyspace.NodeID]consensus.Position{voterID: {}, 5: consensus.UnknownPosition} {
		if floor, _, _ := ComputeBound(nodeID, rangeID, keyspace.Descriptor{ConfigVersion: 3, Replicas: joint}, answers); floor.Last != expected {
			t.Errorf("the floor of node %d is %+v, expected %+v", nodeID, floor.Last, expected)
		}
	}
}

func TestOnlyIncomingVoterTakesTheFloorOfTheOutgoingOne(t *testing.T) {
	const rangeID, outgoingID, incomingID = 2, 1, 5
	local := []keyspace.Replica{{ID: 1, NodeID: outgoingID}, {ID: 2, NodeID: incomingID, Role: keyspace.RoleLearner}}
	joint := []keyspace.Replica{{ID: 1, NodeID: outgoingID, Role: keyspace.RoleOutgoing}, {ID: 2, NodeID: incomingID, Role: keyspace.RoleIncoming}}
	expected := consensus.VoteLowerBound{Term: 6, Last: consensus.Position{Term: 6, Index: 16}}
	answers := []PeerEvidence{{NodeID: outgoingID, Replicas: map[keyspace.RangeID]ReplicaEvidence{rangeID: {expected, 3, joint, true, 0, nil, 0}}}}
	if floor, isSufficient, _ := ComputeBound(incomingID, rangeID, keyspace.Descriptor{ConfigVersion: 2, Replicas: local}, answers); floor != expected || !isSufficient {
		t.Errorf("the floor is %+v (sufficient: %t), expected %+v", floor, isSufficient, expected)
	}
}

func TestFloorOfFiveReplicasAllowsForSecondRollback(t *testing.T) {
	const rangeID = 2
	var members []keyspace.Replica
	for id := range keyspace.NodeID(5) {
		members = append(members, keyspace.Replica{ID: keyspace.ReplicaID(id + 1), NodeID: id + 1})
	}
	newFloor := func(index keyspace.LogIndex) consensus.VoteLowerBound {
		return consensus.VoteLowerBound{Term: 6, Last: consensus.Position{Term: 6, Index: index}}
	}
	for name, test := range map[string]struct {
		isComplete []bool
		expected   consensus.VoteLowerBound
	}{
		"three complete witnesses":     {[]bool{true, true, true}, consensus.VoteLowerBound{Term: 7, Last: consensus.UnknownPosition}},
		"one of three is incomplete":   {[]bool{false, true, true}, consensus.VoteLowerBound{Term: 7, Last: consensus.UnknownPosition}},
		"four incomplete witnesses":    {[]bool{false, false, false, false}, newFloor(40)},
		"the longest log is necessary": {[]bool{true, false, true, true}, newFloor(40)},
	} {
		var answers []PeerEvidence
		for i, isComplete := range test.isComplete {
			evidence := ReplicaEvidence{newFloor(keyspace.LogIndex(10 * (i + 1))), 1, members, isComplete, 0, nil, 0}
			answers = append(answers, PeerEvidence{
				NodeID: keyspace.NodeID(i + 2), Replicas: map[keyspace.RangeID]ReplicaEvidence{rangeID: evidence}, PrecedingNodes: []keyspace.NodeID{2, 3, 4, 5},
			})
		}
		floor, isSufficient, _ := ComputeBound(1, rangeID, keyspace.Descriptor{ConfigVersion: 1, Replicas: members}, answers)
		if floor != test.expected || isSufficient != (floor.Last != consensus.UnknownPosition) {
			t.Errorf("%s: the floor is %+v (sufficient: %t), expected %+v", name, floor, isSufficient, test.expected)
		}
	}
}

func TestAnswersBeforeIncompleteWitnessAreStale(t *testing.T) {
	const rangeID = 2
	// Node 1 has restarted, and has requested the answers in the order of the node IDs.
	for name, test := range map[string]struct {
		voterCount int
		isComplete []bool
		expected   []keyspace.NodeID
	}{
		"three voters":                    {3, []bool{false, false}, nil},
		"a voter is absent":               {5, []bool{true, true, false}, nil},
		"all witnesses are complete":      {5, []bool{true, true, true, true}, nil},
		"the first witness is incomplete": {5, []bool{false, true, true, true}, nil},
		"the third witness is incomplete": {5, []bool{true, true, false, true}, []keyspace.NodeID{2, 3}},
		"all witnesses are incomplete":    {5, []bool{false, false, false, false}, []keyspace.NodeID{2, 3, 4}},
	} {
		var members []keyspace.Replica
		for id := range keyspace.NodeID(test.voterCount) {
			members = append(members, keyspace.Replica{ID: keyspace.ReplicaID(id + 1), NodeID: id + 1})
		}
		var answers []PeerEvidence
		var precedingNodes []keyspace.NodeID
		for i, isComplete := range test.isComplete {
			replicas := map[keyspace.RangeID]ReplicaEvidence{rangeID: {ConfigVersion: 1, Members: members, IsComplete: isComplete}}
			answers = append(answers, PeerEvidence{NodeID: keyspace.NodeID(i + 2), Replicas: replicas, PrecedingNodes: precedingNodes})
			precedingNodes = append(precedingNodes, keyspace.NodeID(i+2))
		}
		floor, isSufficient, staleWitnesses := ComputeBound(1, rangeID, keyspace.Descriptor{ConfigVersion: 1, Replicas: members}, answers)
		isKnownExpected := test.expected == nil && len(answers) == len(members)-1
		if !slices.Equal(staleWitnesses, test.expected) || isSufficient != isKnownExpected || (floor.Last != consensus.UnknownPosition) != isKnownExpected {
			t.Errorf("%s: the floor is %+v (sufficient: %t) with stale witnesses %v, expected %v", name, floor, isSufficient, staleWitnesses, test.expected)
		}
	}
}

func TestFloorOfLearnerAllowsForPromotionByAbsentVoter(t *testing.T) {
	const rangeID, learnerID = 2, 9
	known := consensus.VoteLowerBound{Term: 6, Last: consensus.Position{Term: 6, Index: 20}}
	for voterCount := 2; voterCount <= 5; voterCount++ {
		members := []keyspace.Replica{{ID: learnerID, NodeID: learnerID, Role: keyspace.RoleLearner}}
		for id := range keyspace.NodeID(voterCount) {
			members = append(members, keyspace.Replica{ID: keyspace.ReplicaID(id + 1), NodeID: id + 1})
		}
		var answers []PeerEvidence
		for _, voter := range members[1:] {
			answers = append(answers, PeerEvidence{NodeID: voter.NodeID, Replicas: map[keyspace.RangeID]ReplicaEvidence{rangeID: {known, 1, members, true, 0, nil, 0}}})
		}
		for absentCount, expected := range []consensus.VoteLowerBound{known, {Term: 7, Last: consensus.UnknownPosition}} {
			floor, isSufficient, _ := ComputeBound(learnerID, rangeID, keyspace.Descriptor{ConfigVersion: 1, Replicas: members}, answers[absentCount:])
			if floor != expected || isSufficient != (expected == known) {
				t.Errorf("%d of %d voters are absent: the floor is %+v (sufficient: %t), expected %+v", absentCount, voterCount, floor, isSufficient, expected)
			}
		}
	}
}

func TestFloorDuringMoveNeedsEveryPossibleLeader(t *testing.T) {
	const rangeID, voter, outgoing, incoming, learner = 2, keyspace.RoleVoter, keyspace.RoleOutgoing, keyspace.RoleIncoming, keyspace.RoleLearner
	known := consensus.VoteLowerBound{Term: 6, Last: consensus.Position{Term: 6, Index: 20}}
	for name, test := range map[string]struct {
		// The first of roles is that of the restarted node, and the last that of the node whose answer is late.
		roles               []keyspace.Role
		pendingJointVersion keyspace.ConfigVersion
		isLastRequired      bool
	}{
		"four voters":                       {[]keyspace.Role{voter, voter, voter, voter}, 0, true},
		"an incoming voter is absent":       {[]keyspace.Role{outgoing, voter, voter, incoming}, 0, true},
		"an outgoing voter is absent":       {[]keyspace.Role{incoming, voter, voter, outgoing}, 0, true},
		"a log promotes the learner":        {[]keyspace.Role{voter, voter, voter, learner}, 6, true},
		"no log promotes the learner":       {[]keyspace.Role{voter, voter, voter, learner}, 0, false},
		"the joint configuration has ended": {[]keyspace.Role{voter, voter, voter, learner}, 4, false},
	} {
		var members []keyspace.Replica
		for index, role := range test.roles {
			members = append(members, keyspace.Replica{ID: keyspace.ReplicaID(index + 1), NodeID: keyspace.NodeID(index + 1), Role: role})
		}
		var answers []PeerEvidence
		for _, member := range members[1:] {
			evidence := ReplicaEvidence{known, 5, members, true, test.pendingJointVersion, nil, 0}
			answers = append(answers, PeerEvidence{NodeID: member.NodeID, Replicas: map[keyspace.RangeID]ReplicaEvidence{rangeID: evidence}})
		}
		for absentCount := range 2 {
			expected := known
			if absentCount == 1 && test.isLastRequired {
				expected = consensus.VoteLowerBound{Term: 7, Last: consensus.UnknownPosition}
			}
			floor, isSufficient, _ := ComputeBound(1, rangeID, keyspace.Descriptor{ConfigVersion: 5, Replicas: members}, answers[:len(answers)-absentCount])
			if floor != expected || isSufficient != (expected == known) {
				t.Errorf("%s: the floor is %+v (sufficient: %t) with %d absent, expected %+v", name, floor, isSufficient, absentCount, expected)
			}
		}
	}
}

// A member needs all answers, so only the floor of another node depends on the count of incomplete witnesses.
func TestFloorOfFiveReplicasAllowsForOneIncompleteWitnessOfNonMember(t *testing.T) {
	const rangeID, nodeID = 2, 9
	var members []keyspace.Replica
	for id := range keyspace.NodeID(5) {
		members = append(members, keyspace.Replica{ID: keyspace.ReplicaID(id + 1), NodeID: id + 1})
	}
	for name, test := range map[string]struct {
		isComplete           []bool
		isSufficientExpected bool
	}{
		"three complete witnesses":   {[]bool{true, true, true}, true},
		"one of three is incomplete": {[]bool{false, true, true}, false},
		"four incomplete witnesses":  {[]bool{false, false, false, false}, true},
	} {
		var answers []PeerEvidence
		for index, isComplete := range test.isComplete {
			evidence := ReplicaEvidence{ConfigVersion: 1, Members: members, IsComplete: isComplete}
			answers = append(answers, PeerEvidence{NodeID: members[index].NodeID, Replicas: map[keyspace.RangeID]ReplicaEvidence{rangeID: evidence}})
		}
		floor, isSufficient, _ := ComputeBound(nodeID, rangeID, keyspace.Descriptor{}, answers)
		if isSufficient != test.isSufficientExpected || isSufficient != (floor.Last != consensus.UnknownPosition) {
			t.Errorf("%s: the floor is %+v (sufficient: %t), expected sufficient: %t", name, floor, isSufficient, test.isSufficientExpected)
		}
	}
}

func TestAnswersBeforeIncompleteLearnerThatMayLeadAreStale(t *testing.T) {
	const rangeID, learnerID = 2, 6
	var members []keyspace.Replica
	for id := range keyspace.NodeID(learnerID) {
		members = append(members, keyspace.Replica{ID: keyspace.ReplicaID(id + 1), NodeID: id + 1})
	}
	members[learnerID-1].Role = keyspace.RoleLearner
	for pendingJointVersion, expected := range map[keyspace.ConfigVersion][]keyspace.NodeID{0: nil, 2: {2, 3, 4, 5}} {
		var answers []PeerEvidence
		for _, member := range members[1:] {
			evidence := ReplicaEvidence{ConfigVersion: 1, Members: members, IsComplete: member.NodeID != learnerID, PendingJointVersion: pendingJointVersion}
			answers = append(answers, PeerEvidence{NodeID: member.NodeID, Replicas: map[keyspace.RangeID]ReplicaEvidence{rangeID: evidence}})
		}
		if _, _, staleWitnesses := ComputeBound(1, rangeID, keyspace.Descriptor{}, answers); !slices.Equal(staleWitnesses, expected) {
			t.Errorf("PendingJointVersion %d: the stale witnesses are %v, expected %v", pendingJointVersion, staleWitnesses, expected)
		}
	}
}

func TestFloorIsUnknownWhileNoAnswerHasMembersBeforeJoint(t *testing.T) {
	const rangeID = 2
	members := []keyspace.Replica{{ID: 1, NodeID: 1}, {ID: 2, NodeID: 2}, {ID: 3, NodeID: 3}}
	known := consensus.VoteLowerBound{Term: 6, Last: consensus.Position{Term: 6, Index: 20}}
	for pendingJointVersion, expected := range map[keyspace.ConfigVersion]Bound{
		2: {Floor: known, IsSufficient: true},
		3: {Floor: consensus.VoteLowerBound{Term: 7, Last: consensus.UnknownPosition}, StaleWitnesses: []keyspace.NodeID{3}},
	} {
		evidence := ReplicaEvidence{Floor: known, ConfigVersion: 1, Members: members, IsComplete: true}
		answers := []PeerEvidence{{NodeID: 2, Replicas: map[keyspace.RangeID]ReplicaEvidence{rangeID: evidence}}}
		evidence.PendingJointVersion = pendingJointVersion
		answers = append(answers, PeerEvidence{NodeID: 3, Replicas: map[keyspace.RangeID]ReplicaEvidence{rangeID: evidence}})
		floor, isSufficient, staleWitnesses := ComputeBound(1, rangeID, keyspace.Descriptor{}, answers)
		if floor != expected.Floor || isSufficient != expected.IsSufficient || !slices.Equal(staleWitnesses, expected.StaleWitnesses) {
			t.Errorf("PendingJointVersion %d: the results are %+v, %t and %v, expected %+v", pendingJointVersion, floor, isSufficient, staleWitnesses, expected)
		}
	}
}

func TestFloorNeedsAnswerOfDemotedVoter(t *testing.T) {
	const rangeID = 2
	known := consensus.VoteLowerBound{Term: 6, Last: consensus.Position{Term: 6, Index: 20}}
	// The target of a move has the highest ID. A change to fewer voters can demote that ID.
	for _, demotedIndex := range []int{1, 3} {
		members := []keyspace.Replica{{ID: 1, NodeID: 1}, {ID: 2, NodeID: 2}, {ID: 3, NodeID: 3}, {ID: 4, NodeID: 4}}
		var local keyspace.Descriptor
		if demotedIndex == 3 {
			local.Replicas = slices.Clone(members)
		}
		members[demotedIndex].Role = keyspace.RoleLearner
		var answers []PeerEvidence
		for _, member := range members[1:] {
			answers = append(answers, PeerEvidence{NodeID: member.NodeID, Replicas: map[keyspace.RangeID]ReplicaEvidence{rangeID: {known, 5, members, true, 0, nil, 0}}})
		}
		if floor, isSufficient, _ := ComputeBound(1, rangeID, local, answers); floor != known || !isSufficient {
			t.Errorf("members %v: the floor is %+v (sufficient: %t) with all answers, expected %+v", members, floor, isSufficient, known)
		}
		expected := consensus.VoteLowerBound{Term: 7, Last: consensus.UnknownPosition}
		if floor, isSufficient, _ := ComputeBound(1, rangeID, local, slices.Delete(answers, demotedIndex-1, demotedIndex)); floor != expected || isSufficient {
			t.Errorf("members %v: the floor is %+v (sufficient: %t) without the learner's answer, expected %+v", members, floor, isSufficient, expected)
		}
	}
}

func TestFloorNeedsAbsentLearnerOnlyIfItMayBeElected(t *testing.T) {
	const rangeID, learnerID = 2, 4
	members := []keyspace.Replica{{ID: 1, NodeID: 1}, {ID: 2, NodeID: 2}, {ID: 3, NodeID: 3}, {ID: learnerID, NodeID: learnerID, Role: keyspace.RoleLearner}}
	last := consensus.Position{Term: 6, Index: 20}
	newAnswer := func(nodeID keyspace.NodeID, term keyspace.Term, vote consensus.Vote) PeerEvidence {
		return PeerEvidence{NodeID: nodeID, Replicas: map[keyspace.RangeID]ReplicaEvidence{rangeID: {consensus.VoteLowerBound{Term: term, Last: last}, 5, members, false, 6, &vote, 0}}}
	}
	for name, test := range map[string]struct {
		term         keyspace.Term
		vote         consensus.Vote
		expectedLast consensus.Position
	}{
		"a vote for a voter":             {6, consensus.Vote{Term: 6, Candidate: 2}, last},
		"a later term without a vote":    {7, consensus.Vote{Term: 6}, last},
		"a vote for the learner":         {6, consensus.Vote{Term: 6, Candidate: learnerID}, consensus.UnknownPosition},
		"an unknown vote in term 6 or 7": {8, consensus.Vote{Term: 8, Candidate: 3}, consensus.UnknownPosition},
	} {
		answers := []PeerEvidence{newAnswer(2, 6, consensus.Vote{Term: 6}), newAnswer(3, test.term, test.vote)}
		expected := consensus.VoteLowerBound{Term: test.term + 1, Last: test.expectedLast}
		if floor, isSufficient, _ := ComputeBound(1, rangeID, keyspace.Descriptor{ConfigVersion: 5, Replicas: members}, answers); floor != expected || isSufficient != (floor.Last == last) {
			t.Errorf("%s: the floor is %+v (sufficient: %t), expected %+v", name, floor, isSufficient, expected)
		}
	}
}

// isFloorSufficientWithoutDemotedVoter computes the floor of node 1 after nodes 2 and 3 have applied the demotion of the highest ID, 4.
// That member is absent and may lead term 6, which is the term of node 2. lastVote is that of node 3.
func isFloorSufficientWithoutDemotedVoter(lastVote consensus.Vote, isCopyBeforePromotion bool, maxDemotedID keyspace.ReplicaID) bool {
	const rangeID = 2
	members := []keyspace.Replica{{ID: 1, NodeID: 1}, {ID: 2, NodeID: 2}, {ID: 3, NodeID: 3}, {ID: 4, NodeID: 4}}
	local := keyspace.Descriptor{ConfigVersion: 4, Replicas: slices.Clone(members)}
	if isCopyBeforePromotion {
		local = keyspace.Descriptor{ConfigVersion: 1, Replicas: members[:3]}
	}
	members[3].Role = keyspace.RoleLearner
	var answers []PeerEvidence
	for index, vote := range []consensus.Vote{{Term: 6}, lastVote} {
		floor := consensus.VoteLowerBound{Term: vote.Term, Last: consensus.Position{Term: 5, Index: 20}}
		answers = append(answers, PeerEvidence{NodeID: members[index+1].NodeID, Replicas: map[keyspace.RangeID]ReplicaEvidence{rangeID: {floor, 6, members, true, 0, &vote, maxDemotedID}}})
	}
	_, isSufficient, _ := ComputeBound(1, rangeID, local, answers)
	return isSufficient
}

func TestLastVoteRevealsDemotedVoter(t *testing.T) {
	for candidate, expected := range map[keyspace.ReplicaID]bool{0: true, 1: true, 4: false} {
		if isSufficient := isFloorSufficientWithoutDemotedVoter(consensus.Vote{Term: 6, Candidate: candidate}, true, 0); isSufficient != expected {
			t.Errorf("a vote for replica %d: isSufficient is %t, expected %t", candidate, isSufficient, expected)
		}
	}
}

// A vote in term 7 has replaced the one that may have elected the demoted voter.
func TestStoredDemotionRevealsDemotedVoter(t *testing.T) {
	vote := consensus.Vote{Term: 7, Candidate: 1}
	for _, isCopyBeforePromotion := range []bool{false, true} {
		if isFloorSufficientWithoutDemotedVoter(vote, isCopyBeforePromotion, 4) {
			t.Errorf("isCopyBeforePromotion=%t: the floor is sufficient without the answer of a possible leader", isCopyBeforePromotion)
		}
	}
	if !isFloorSufficientWithoutDemotedVoter(vote, true, 0) {
		t.Error("the floor needs the answer of a learner that never was a voter")
	}
}
