package rangestate

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

const (
	voter    = keyspace.RoleVoter
	learner  = keyspace.RoleLearner
	incoming = keyspace.RoleIncoming
	outgoing = keyspace.RoleOutgoing
	absent   = keyspace.Role(255)
)

// planChange gives replica i+1, on node i+1, the role roles[i].
func (r *testRange) planChange(roles ...keyspace.Role) Command {
	change := &ChangeReplicas{ConfigVersion: r.Descriptor.ConfigVersion}
	for i, role := range roles {
		if role != absent {
			change.Replicas = append(change.Replicas, keyspace.Replica{ID: keyspace.ReplicaID(i + 1), NodeID: keyspace.NodeID(i + 1), Role: role})
		}
	}
	return Command{ChangeReplicas: change}
}

func (r *testRange) abortMerge(right *testRange, attempt Attempt) {
	r.requireAccepted(Command{AbortMerge: &AbortMerge{attempt}})
	right.requireAccepted(Command{Unfreeze: &Unfreeze{attempt}})
	r.requireAccepted(Command{FinishMerge: &FinishMerge{attempt}})
}

func TestFrozenRangeAcceptsOnlyItsOwnUnfreeze(t *testing.T) {
	left := newTestRange(t)
	right := left.splitAt("m")
	first := left.prepareMerge(right)
	left.abortMerge(right, first)
	second := left.prepareMerge(right)
	right.requireAccepted(Command{Freeze: &Freeze{second}})
	for _, command := range []Command{
		{Unfreeze: &Unfreeze{first}}, {Freeze: &Freeze{second}}, {Seal: &Seal{1}}, {AdvanceGCEpoch: &AdvanceGCEpoch{Epoch: 1}}, right.planSplit("t"),
	} {
		right.requireRefused(command, ErrFrozen)
	}
	left.abortMerge(right, second)
	if right.IsFrozen() || left.HasMerge() {
		t.Fatalf("after the abort left is %+v and right is %+v", left.State, right.State)
	}
}

func TestLateFreezeOfAnyAbortedAttemptIsRefused(t *testing.T) {
	left := newTestRange(t)
	right := left.splitAt("m")
	var attempts []Attempt
	for range 3 {
		attempts = append(attempts, left.prepareMerge(right))
		left.abortMerge(right, left.Merge.Attempt)
	}
	current := left.prepareMerge(right)
	for _, attempt := range attempts {
		right.requireRefused(Command{Freeze: &Freeze{attempt}}, ErrRefused)
		right.requireAccepted(Command{Unfreeze: &Unfreeze{attempt}})
		left.requireRefused(Command{CommitMerge: &CommitMerge{attempt}}, ErrRefused)
		left.requireRefused(Command{AbortMerge: &AbortMerge{attempt}}, ErrRefused)
	}
	// The repeated Unfreeze entries did not invalidate the current attempt.
	right.requireAccepted(Command{Freeze: &Freeze{current}})
}

func TestFirstOfCommitAndAbortWins(t *testing.T) {
	left := newTestRange(t)
	right := left.splitAt("m")
	attempt := left.prepareMerge(right)
	left.requireRefused(Command{FinishMerge: &FinishMerge{attempt}}, ErrRefused)
	left.requireAccepted(Command{AbortMerge: &AbortMerge{attempt}})
	left.requireRefused(Command{CommitMerge: &CommitMerge{attempt}}, ErrRefused)
	left.abortMerge(right, attempt)
	left.mergeWith(right)
	left.requireRefused(Command{AbortMerge: &AbortMerge{right.FrozenBy}}, ErrRefused)
	left.requireRefused(Command{CommitMerge: &CommitMerge{}}, ErrRefused)
}

func TestMergePanicsUnlessTheRightIsFrozenByTheAttempt(t *testing.T) {
	left := newTestRange(t)
	right := left.splitAt("m")
	left.prepareMerge(right)
	defer func() {
		if recover() == nil {
			t.Error("Merge absorbed a replica that had not applied Freeze")
		}
	}()
	Merge(left.State, right.State)
}

func TestFreezeIsRefusedAfterTheRightChanges(t *testing.T) {
	for name, change := range map[string]func(right, next *testRange){
		"split":      func(right, _ *testRange) { right.splitAt("p") },
		"own merge":  func(right, next *testRange) { right.prepareMerge(next) },
		"membership": func(right, _ *testRange) { right.requireAccepted(right.planChange(voter, voter, voter, learner)) },
	} {
		t.Run(name, func(t *testing.T) {
			left := newTestRange(t)
			next, right := left.splitAt("t"), left.splitAt("m")
			left.requireRefused(left.planMerge(next), ErrRefused)
			attempt := left.prepareMerge(right)
			change(right, next)
			right.requireRefused(Command{Freeze: &Freeze{attempt}}, ErrRefused)
			next.requireRefused(Command{Freeze: &Freeze{attempt}}, ErrRefused)
		})
	}
}

func TestUnfinishedChangesBlockOtherChanges(t *testing.T) {
	left := newTestRange(t)
	right := &testRange{State: left.requireAccepted(left.planSplit("m")).Child, t: t}
	requireBlocked := func() {
		t.Helper()
		for _, command := range []Command{left.planSplit("f"), left.planMerge(right), left.planChange(voter, voter, voter, learner)} {
			left.requireRefused(command, ErrRefused)
		}
	}
	requireBlocked()
	left.requireRefused(Command{SettleSplit: &SettleSplit{2}}, ErrRefused)
	left.requireAccepted(Command{SettleSplit: &SettleSplit{1}})
	attempt := left.prepareMerge(right)
	requireBlocked()
	left.abortMerge(right, attempt)
	left.requireAccepted(left.planChange(voter, voter, voter, learner))
	requireBlocked()
}

func TestMergeNeedsBothRangesOnTheSameNodes(t *testing.T) {
	left := newTestRange(t)
	right := left.splitAt("m")
	right.requireAccepted(right.planChange(voter, voter, outgoing))
	left.requireRefused(left.planMerge(right), ErrRefused)
	right.requireAccepted(right.planChange(voter, voter, learner))
	right.requireAccepted(right.planChange(voter, voter))
	left.requireRefused(left.planMerge(right), ErrRefused)
}

func TestReplicaMoveTakesOneLegalStepAtATime(t *testing.T) {
	r := newTestRange(t)
	steps := []struct {
		refused  [][]keyspace.Role
		accepted []keyspace.Role
	}{
		{[][]keyspace.Role{{}, {voter, voter, voter}, {voter, voter}, {voter, voter, learner}, {voter, voter, voter, voter}, {voter, voter, voter, incoming}, {outgoing, outgoing, outgoing}},
			[]keyspace.Role{voter, voter, voter, learner}},
		{[][]keyspace.Role{{voter, voter, voter, voter}, {absent, voter, voter, incoming}, {voter, voter, voter, outgoing}},
			[]keyspace.Role{outgoing, voter, voter, incoming}},
		{[][]keyspace.Role{{absent, voter, voter, voter}, {voter, voter, voter, learner}, {outgoing, outgoing, voter, incoming}},
			[]keyspace.Role{learner, voter, voter, voter}},
		{nil, []keyspace.Role{absent, voter, voter, voter}},
		// Replica ID 1 is not reused.
		{[][]keyspace.Role{{learner, voter, voter, voter}}, []keyspace.Role{absent, voter, voter, voter, learner}},
	}
	for _, step := range steps {
		for _, roles := range step.refused {
			r.requireRefused(r.planChange(roles...), ErrRefused)
		}
		change := r.planChange(step.accepted...)
		r.requireAccepted(change)
		r.requireRefused(change, ErrRefused)
	}
	if r.Descriptor.ConfigVersion != 6 || r.Descriptor.NextReplicaID != 6 {
		t.Fatalf("descriptor is %+v, expected config version 6 and next replica ID 6", r.Descriptor)
	}
	duplicateNode := r.planChange(absent, voter, voter, voter, learner, learner)
	duplicateNode.ChangeReplicas.Replicas[4].NodeID = 2
	r.requireRefused(duplicateNode, ErrRefused)
}
