package system

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/settings"
)

func newTestState(t testing.TB, nodeCount int) *State {
	state := NewState(keyspace.ClusterID{1}, Node{Address: "n1", Token: Token{1}}, settings.GetDefaults())
	for i := 2; i <= nodeCount; i++ {
		state, _ = requireApplied(t, state, Command{JoinNode: &JoinNode{Address: fmt.Sprint("n", i), Token: Token{byte(i)}}})
	}
	return state
}

func requireApplied(t testing.TB, state *State, command Command) (*State, Result) {
	t.Helper()
	before := codec.Marshal(state)
	next, result, err := Apply(state, &command)
	if err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(before, codec.Marshal(state)) {
		t.Fatal("Apply modified its input state")
	}
	return next, result
}

func newStateCommand(state NodeState, ids ...keyspace.NodeID) Command {
	return Command{SetNodeState: &SetNodeState{IDs: ids, State: state}}
}

func TestRepeatedJoinReturnsSameNode(t *testing.T) {
	state := newTestState(t, 3)
	next, result := requireApplied(t, state, Command{JoinNode: &JoinNode{Address: "n2", Token: Token{2}}})
	if result.NodeID != 2 || next.Version != state.Version {
		t.Fatalf("node ID = %d, version = %d, expected 2 and %d", result.NodeID, next.Version, state.Version)
	}
}

func TestJoinAtUsedAddressReplacesNode(t *testing.T) {
	state, result := requireApplied(t, newTestState(t, 3), Command{JoinNode: &JoinNode{Address: "n2", Token: Token{9}, NextNodeID: 4}})
	if node, _ := state.FindNode(2); result.NodeID != 4 || node.State != NodeReplaced || state.IsRemoved(2) || state.GetAddresses()[2] != "" {
		t.Fatalf("new node ID = %d, old node = %+v", result.NodeID, node)
	}
	if _, _, err := Apply(state, &Command{JoinNode: &JoinNode{Address: "n2", Token: Token{8}, NextNodeID: 4}}); err == nil {
		t.Fatal("the delayed join of an earlier process replaced its successor")
	}
	delayed, _ := requireApplied(t, state, Command{UpdateNode: &UpdateNode{ID: 2, Address: "n2"}})
	if node, _ := delayed.FindNode(2); node.State != NodeReplaced {
		t.Fatalf("a delayed report made the replaced node %s", node.State)
	}
	returned, _ := requireApplied(t, state, Command{UpdateNode: &UpdateNode{ID: 2, Address: "other"}})
	if node, _ := returned.FindNode(2); node.State != NodeActive || returned.GetAddresses()[2] != "other" {
		t.Fatalf("node that returned at a new address = %+v", node)
	}
	removed, _ := requireApplied(t, state, Command{RemoveNode: &RemoveNode{ID: 2}})
	if !removed.IsRemoved(2) || removed.IsRemoved(5) {
		t.Fatalf("IsRemoved(2) = %t, IsRemoved(5) = %t, expected true and false", removed.IsRemoved(2), removed.IsRemoved(5))
	}
}

func TestDecommissionIsFinal(t *testing.T) {
	state, _ := requireApplied(t, newTestState(t, 4), newStateCommand(NodeDecommissioning, 4))
	state, _ = requireApplied(t, state, Command{RemoveNode: &RemoveNode{ID: 4}})
	state, _ = requireApplied(t, state, newStateCommand(NodeDecommissioning, 4))
	if !state.IsDecommissioned(4) || state.IsRemoved(4) {
		t.Fatalf("nodes = %+v, expected node 4 to be decommissioned", state.Nodes)
	}
	command := newStateCommand(NodeActive, 4)
	if _, _, err := Apply(state, &command); err == nil {
		t.Fatal("a decommissioned node became active")
	}
}

func TestImpossibleCommandsAreRefused(t *testing.T) {
	state, _ := requireApplied(t, newTestState(t, 4), Command{IssueGCEpoch: &IssueGCEpoch{IssuedAt: 100}})
	for expected, command := range map[string]Command{
		"no known variant":       {},
		"nonzero token":          {JoinNode: &JoinNode{Address: "n9"}},
		"only 2 nodes":           newStateCommand(NodeDecommissioning, 1, 2),
		"no active node":         newStateCommand(NodeDraining, 1, 2, 3, 4),
		"not a member":           newStateCommand(NodeDraining, 7),
		"cannot be set":          newStateCommand(NodeReplaced, 1),
		"was checked at version": {RemoveNode: &RemoveNode{ID: 1, Version: 1000}},
		"cannot be removed":      {RemoveNode: &RemoveNode{ID: 1}},
		"range ID count 0":       {AllocateRangeIDs: &AllocateRangeIDs{}},
		"the cluster has 4":      {SetSettings: &SetSettings{Assignments: []settings.Assignment{{Name: "replicas", Value: "5"}}}},
		"unknown name":           {SetSettings: &SetSettings{Assignments: []settings.Assignment{{Name: "x", Value: "5"}}}},
		"than the interval of":   {IssueGCEpoch: &IssueGCEpoch{IssuedAt: 200, MinInterval: time.Second}},
	} {
		if _, _, err := Apply(state, &command); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected one that contains %q", err, expected)
		}
	}
}

func TestRangeIDsAreDistinctAndKeepVersion(t *testing.T) {
	initial := newTestState(t, 1)
	state, first := requireApplied(t, initial, Command{AllocateRangeIDs: &AllocateRangeIDs{Count: 10}})
	state, second := requireApplied(t, state, Command{AllocateRangeIDs: &AllocateRangeIDs{Count: 1}})
	if first.FirstRangeID != 3 || second.FirstRangeID != 13 || state.Version != initial.Version {
		t.Fatalf("first IDs = %d and %d, version = %d, expected 3, 13 and %d", first.FirstRangeID, second.FirstRangeID, state.Version, initial.Version)
	}
}

func FuzzApply(f *testing.F) {
	f.Add(codec.Marshal(newStateCommand(NodeDecommissioning, 2)))
	f.Add(codec.Marshal(Command{JoinNode: &JoinNode{Address: "n1", Token: Token{7}}}))
	state := newTestState(f, 4)
	encoded := codec.Marshal(state)
	f.Fuzz(func(t *testing.T, data []byte) {
		var command Command
		if codec.Unmarshal(data, &command) != nil {
			return
		}
		next, _, err := Apply(state, &command)
		if err == nil && next.Version < state.Version || !bytes.Equal(encoded, codec.Marshal(state)) {
			t.Fatalf("command %+v lowered the version or modified its input state", command)
		}
	})
}
