package rangestate

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

func newTwoVoterState() *State {
	return NewState(keyspace.Descriptor{
		ID: 2, Epoch: 1, ConfigVersion: 1, Replicas: []keyspace.Replica{{ID: 1, NodeID: 1}, {ID: 2, NodeID: 2}}, NextReplicaID: 3,
	})
}

func applyAcceptedCommand(t *testing.T, state *State, command Command) Result {
	t.Helper()
	result, err := Apply(state, &command, 20, 6)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func TestSplitRecordsLineage(t *testing.T) {
	splitRange := func(parent *State, groupID GroupID) *State {
		descriptor := parent.Descriptor
		split := &Split{Epoch: descriptor.Epoch, Key: descriptor.Span.Start + "m", ChildID: descriptor.ID + 1, ChildGroupID: groupID}
		return applyAcceptedCommand(t, parent, Command{Split: split}).Child
	}
	child, forked := splitRange(newTwoVoterState(), 7), splitRange(newTwoVoterState(), 8)
	descendant := splitRange(child, 9)
	if descendant.Lineage.HasConflictWith(child.Lineage) || !descendant.Lineage.HasConflictWith(forked.Lineage) {
		t.Errorf("expected %+v to conflict with %+v, and not with %+v", descendant.Lineage, forked.Lineage, child.Lineage)
	}
	for groupID := GroupID(10); groupID < 20; groupID++ {
		if descendant = splitRange(descendant, groupID); descendant.Lineage.GetGroupID() != groupID || len(descendant.Lineage) > maxLineageLength {
			t.Errorf("a split with group ID %d gives the lineage %+v", groupID, descendant.Lineage)
		}
	}
	if lineage := splitRange(descendant, 0).Lineage; lineage != nil {
		t.Errorf("a split without a group ID gives the lineage %+v", lineage)
	}
}

func TestRaiseEpochNeverLowersEpoch(t *testing.T) {
	state := newTwoVoterState()
	for _, epoch := range []keyspace.Epoch{5, 3} {
		if state = applyAcceptedCommand(t, state, Command{RaiseEpoch: &RaiseEpoch{Epoch: epoch}}).State; state.Descriptor.Epoch != 5 {
			t.Errorf("the epoch is %d, expected 5", state.Descriptor.Epoch)
		}
	}
}

func TestDemotionIsRecordedUntilRemoval(t *testing.T) {
	for recordsDemotion, expected := range map[bool][]keyspace.ReplicaID{false: {0, 0, 0}, true: {0, 2, 0}} {
		state, joint := newTwoVoterState(), []keyspace.Replica{{ID: 1, NodeID: 1}, {ID: 2, NodeID: 2, Role: keyspace.RoleOutgoing}}
		for step, members := range [][]keyspace.Replica{joint, ListMembersAfterJoint(joint), joint[:1]} {
			change := &ChangeReplicas{ConfigVersion: state.Descriptor.ConfigVersion, Replicas: members, RecordsDemotion: recordsDemotion}
			if state = applyAcceptedCommand(t, state, Command{ChangeReplicas: change}).State; state.MaxDemotedID != expected[step] {
				t.Errorf("recordsDemotion=%t, step %d: MaxDemotedID is %d, expected %d", recordsDemotion, step, state.MaxDemotedID, expected[step])
			}
		}
	}
}
