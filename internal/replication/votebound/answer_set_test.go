package votebound

import (
	"errors"
	"flag"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
)

const testNodeID, testNodeCount, testRangeCount = 1, 8, 2

// TestMain fixes the default seed and count; -rapid.seed and -rapid.checks override them.
func TestMain(m *testing.M) {
	if err := errors.Join(flag.Set("rapid.seed", "1"), flag.Set("rapid.checks", "500")); err != nil {
		panic(err)
	}
	m.Run()
}

func drawInteger[T ~uint32 | ~uint64](t *rapid.T, minimum, maximum int) T {
	return T(rapid.IntRange(minimum, maximum).Draw(t, "integer"))
}

func drawNodeIDs(t *rapid.T, minCount, maxCount int) []keyspace.NodeID {
	nodeID := rapid.Custom(func(t *rapid.T) keyspace.NodeID { return drawInteger[keyspace.NodeID](t, 1, testNodeCount) })
	return rapid.SliceOfNDistinct(nodeID, minCount, maxCount, rapid.ID).Draw(t, "nodeIDs")
}

// drawDescriptors returns the empty descriptor and a few others, so that answers often agree on the members.
func drawDescriptors(t *rapid.T) []keyspace.Descriptor {
	roles := rapid.SampledFrom([]keyspace.Role{keyspace.RoleVoter, keyspace.RoleVoter, keyspace.RoleLearner, keyspace.RoleIncoming, keyspace.RoleOutgoing})
	descriptors := make([]keyspace.Descriptor, 4)
	for index := 1; index < len(descriptors); index++ {
		descriptors[index].ConfigVersion = drawInteger[keyspace.ConfigVersion](t, 1, 3)
		for memberIndex, nodeID := range drawNodeIDs(t, 1, 6) {
			member := keyspace.Replica{ID: keyspace.ReplicaID(memberIndex + 1), NodeID: nodeID, Role: roles.Draw(t, "role")}
			descriptors[index].Replicas = append(descriptors[index].Replicas, member)
		}
	}
	return descriptors
}

func drawAnswer(t *rapid.T, descriptors []keyspace.Descriptor) PeerEvidence {
	answer := PeerEvidence{
		NodeID:   drawInteger[keyspace.NodeID](t, testNodeID+1, testNodeCount),
		Replicas: map[keyspace.RangeID]ReplicaEvidence{}, Tombstones: map[keyspace.RangeID]keyspace.ReplicaID{},
	}
	for rangeID := range keyspace.RangeID(testRangeCount) {
		if rapid.IntRange(0, 3).Draw(t, "tombstone") == 3 {
			answer.Tombstones[rangeID] = drawInteger[keyspace.ReplicaID](t, 1, 7)
		}
		if !rapid.Bool().Draw(t, "hasReplica") {
			continue
		}
		descriptor := rapid.SampledFrom(descriptors).Draw(t, "descriptor")
		last := consensus.Position{Term: drawInteger[keyspace.Term](t, 0, 2), Index: drawInteger[keyspace.LogIndex](t, 0, 2)}
		evidence := ReplicaEvidence{
			Floor:         consensus.VoteLowerBound{Term: drawInteger[keyspace.Term](t, 0, 3), Last: last},
			ConfigVersion: descriptor.ConfigVersion, Members: descriptor.Replicas, IsComplete: rapid.Bool().Draw(t, "isComplete"),
			PendingJointVersion: drawInteger[keyspace.ConfigVersion](t, 0, 4), MaxDemotedID: drawInteger[keyspace.ReplicaID](t, 0, 6),
		}
		if rapid.Bool().Draw(t, "hasLastVote") {
			evidence.LastVote = &consensus.Vote{Term: drawInteger[keyspace.Term](t, 0, 3), Candidate: drawInteger[keyspace.ReplicaID](t, 0, 6)}
		}
		answer.Replicas[rangeID] = evidence
	}
	return answer
}

// fullComputation is the oracle for AnswerSet. It passes every answer to ComputeBound, and caches nothing.
type fullComputation []PeerEvidence

func (f *fullComputation) storeAnswer(answer PeerEvidence) {
	isOfSender := func(kept PeerEvidence) bool { return kept.NodeID == answer.NodeID }
	if !slices.ContainsFunc(*f, func(kept PeerEvidence) bool {
		return isOfSender(kept) && len(kept.PrecedingNodes) > len(answer.PrecedingNodes)
	}) {
		*f = append(slices.DeleteFunc(*f, isOfSender), answer)
	}
}

func (f *fullComputation) computeBound(rangeID keyspace.RangeID, local keyspace.Descriptor) (bound Bound) {
	bound.Floor, bound.IsSufficient, bound.StaleWitnesses = ComputeBound(testNodeID, rangeID, local, *f)
	bound.ForcesElection = !slices.ContainsFunc(*f, func(answer PeerEvidence) bool { return answer.Replicas[rangeID].Floor.Term >= bound.Floor.Term })
	return bound
}

func (f *fullComputation) listMemberRanges() (rangeIDs []keyspace.RangeID) {
	for rangeID := range keyspace.RangeID(testRangeCount) {
		if slices.ContainsFunc(*f, func(answer PeerEvidence) bool {
			evidence, hasReplica := answer.Replicas[rangeID]
			return hasReplica && (evidence.Members == nil || evidence.HasMemberOnNode(testNodeID))
		}) {
			rangeIDs = append(rangeIDs, rangeID)
		}
	}
	return rangeIDs
}

func TestAnswerSetEqualsFullComputation(t *testing.T) {
	const stepCount = 60
	rapid.Check(t, func(t *rapid.T) {
		descriptors, set := drawDescriptors(t), NewAnswerSet(testNodeID)
		var full fullComputation
		var locals [testRangeCount]keyspace.Descriptor
		for range stepCount {
			answer := drawAnswer(t, descriptors)
			answer.PrecedingNodes = drawNodeIDs(t, 0, testNodeCount)
			set.StoreAnswer(answer)
			full.storeAnswer(answer)
			if actual := slices.Sorted(slices.Values(set.AppendMemberRanges(nil))); !slices.Equal(actual, full.listMemberRanges()) {
				t.Fatalf("the member ranges are %v, expected %v", actual, full.listMemberRanges())
			}
			// Several answers can arrive between two lookups of a range, and its descriptor can change without an answer.
			for range rapid.IntRange(0, 3).Draw(t, "lookupCount") {
				rangeID := drawInteger[keyspace.RangeID](t, 0, testRangeCount-1)
				if rapid.IntRange(0, 3).Draw(t, "localChange") == 3 {
					locals[rangeID] = rapid.SampledFrom(descriptors).Draw(t, "local")
				}
				if actual, expected := set.GetBound(rangeID, locals[rangeID]), full.computeBound(rangeID, locals[rangeID]); !reflect.DeepEqual(actual, expected) {
					t.Fatalf("the bound of range %d is %+v, expected %+v", rangeID, actual, expected)
				}
			}
		}
	})
}

// newClusterAnswers returns the answers of peerCount nodes, of which each consecutive two share one range with testNodeID.
func newClusterAnswers(peerCount int) (answers []PeerEvidence, locals []keyspace.Descriptor) {
	for index := range peerCount {
		nodeID, firstID := keyspace.NodeID(index+2), keyspace.NodeID(index/2*2+2)
		members := []keyspace.Replica{{ID: 1, NodeID: testNodeID}, {ID: 2, NodeID: firstID}, {ID: 3, NodeID: firstID + 1}}
		if nodeID == firstID {
			locals = append(locals, keyspace.Descriptor{ID: keyspace.RangeID(firstID), ConfigVersion: 1, Replicas: members})
		}
		evidence := ReplicaEvidence{Floor: consensus.VoteLowerBound{Term: 6, Last: consensus.Position{Term: 6, Index: 20}}, ConfigVersion: 1, Members: members}
		answers = append(answers, PeerEvidence{NodeID: nodeID, Replicas: map[keyspace.RangeID]ReplicaEvidence{keyspace.RangeID(firstID): evidence}})
	}
	return answers, locals
}

func TestWorkPerRangeIsIndependentOfPeerCount(t *testing.T) {
	// A range is computed with one answer, and then with two.
	const expectedInputCount = 3
	for _, peerCount := range []int{2, 24, 200} {
		set := NewAnswerSet(testNodeID)
		answers, locals := newClusterAnswers(peerCount)
		for _, answer := range answers {
			set.StoreAnswer(answer)
			for _, local := range locals {
				set.GetBound(local.ID, local)
			}
		}
		if set.inputCount != expectedInputCount*len(locals) {
			t.Errorf("%d peers: ComputeBound has read %d answers for %d ranges, expected %d for each", peerCount, set.inputCount, len(locals), expectedInputCount)
		}
	}
}

// This is why an answer cannot omit the replicas whose descriptors lack the caller.
func TestFloorIncludesLogOfVoterThatHasNotAppliedTheMove(t *testing.T) {
	const rangeID = 2
	old := []keyspace.Replica{{ID: 1, NodeID: 2}, {ID: 2, NodeID: 3}, {ID: 3, NodeID: 4}}
	current := []keyspace.Replica{{ID: 1, NodeID: 2}, {ID: 2, NodeID: 3}, {ID: 4, NodeID: testNodeID}}
	shorter := consensus.VoteLowerBound{Term: 6, Last: consensus.Position{Term: 6, Index: 20}}
	longer := consensus.VoteLowerBound{Term: 7, Last: consensus.Position{Term: 6, Index: 30}}
	set := NewAnswerSet(testNodeID)
	set.StoreAnswer(PeerEvidence{NodeID: 2, Replicas: map[keyspace.RangeID]ReplicaEvidence{rangeID: {Floor: longer, ConfigVersion: 1, Members: old}}})
	set.GetBound(rangeID, keyspace.Descriptor{})
	set.StoreAnswer(PeerEvidence{NodeID: 3, Replicas: map[keyspace.RangeID]ReplicaEvidence{rangeID: {Floor: shorter, ConfigVersion: 5, Members: current}}})
	if bound := set.GetBound(rangeID, keyspace.Descriptor{}); bound.Floor != longer || !bound.IsSufficient {
		t.Errorf("the bound is %+v, expected the sufficient floor %+v", bound, longer)
	}
}
