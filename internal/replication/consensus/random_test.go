package consensus

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
)

var scheduleCount = flag.Int("schedules", 300, "number of seeds in TestRandomSchedules")

const (
	stepsPerSchedule = 4000
	maxReplicaCount  = 9
)

// randomSchedule makes one legal call after another on a testCluster.
type randomSchedule struct {
	*testCluster
	random *rand.Rand
	// isolatedID receives no messages.
	isolatedID keyspace.ReplicaID
}

type weightedAction struct {
	weight int
	run    func(r *testReplica)
}

func (s *randomSchedule) listActions() []weightedAction {
	// Each seed disables some faults and amplifies others.
	pickWeight := func(weight int) int { return weight * s.random.IntN(4) }
	return []weightedAction{
		{900, func(*testReplica) { s.deliverMessage(0) }},
		{pickWeight(60), func(*testReplica) { s.deliverMessage(s.random.IntN(len(s.messages) + 1)) }},
		{pickWeight(15), func(*testReplica) { s.messages = s.messages[min(1, len(s.messages)):] }},
		{pickWeight(15), func(*testReplica) { s.messages = append(s.messages, s.messages[:min(1, len(s.messages))]...) }},
		{pickWeight(2), func(r *testReplica) { s.isolatedID = r.id * keyspace.ReplicaID(s.random.IntN(2)) }},
		{pickWeight(4), s.restartReplica},
		{150 + pickWeight(150), func(r *testReplica) {
			if len(r.unsynced) > 0 {
				s.syncOldestWrite(r)
			}
		}},
		{100 + pickWeight(150), func(r *testReplica) { s.applyNextEntry(r) }},
		{80, func(r *testReplica) { r.group.Propose(fmt.Append(nil, s.random.Uint32())) }},
		{pickWeight(30), s.requestRead},
		{pickWeight(30), func(r *testReplica) { s.proposeMembers(r, s.pickTarget(r)) }},
		{50, func(r *testReplica) { r.group.SendHeartbeats() }},
		{15, s.campaignWithoutLeader},
		{10 + pickWeight(5), func(r *testReplica) { r.group.ForgetLeader() }},
		{pickWeight(2), func(r *testReplica) { r.group.StepDown() }},
		{pickWeight(3), func(r *testReplica) { r.group.TransferLeadership(s.pickReplica().id) }},
		{pickWeight(5), func(r *testReplica) { r.group.ReportUnreachable(s.pickReplica().id) }},
		{pickWeight(10), s.markCommitted},
		{pickWeight(15), s.writeCheckpoint},
		{pickWeight(15), func(r *testReplica) { r.group.CompactLog(r.applied.Index - keyspace.LogIndex(s.random.IntN(3))) }},
		{pickWeight(30), func(r *testReplica) {
			if core, isCore := r.group.(*Core); isCore {
				core.PackLog()
			}
		}},
		{30, func(*testReplica) {
			if outcome := s.random.IntN(4); len(s.snapshots) > 0 {
				s.finishSnapshot(s.random.IntN(len(s.snapshots)), outcome > 0, outcome > 1)
			}
		}},
	}
}

func (s *randomSchedule) pickReplica() *testReplica {
	return s.replicas[s.random.IntN(len(s.replicas))]
}

func (s *randomSchedule) campaignWithoutLeader(r *testReplica) {
	if r.group.GetStatus().Leader == 0 {
		r.group.Campaign()
	}
}

func (s *randomSchedule) markCommitted(r *testReplica) {
	committed := s.pickReplica().applied
	if term, _ := r.group.GetTerm(committed.Index); term != committed.Term {
		return
	}
	leader := r.group.GetStatus().Leader
	r.group.MarkCommitted(committed.Index)
	if status := r.group.GetStatus(); status.Leader != leader || status.Role != RoleLeader && status.Commit < committed.Index {
		s.t.Fatalf("replica %d with leader %d has status %+v after MarkCommitted(%d)", r.id, leader, status, committed.Index)
	}
}

func (s *randomSchedule) deliverMessage(index int) {
	if index >= len(s.messages) {
		return
	}
	message := s.messages[index]
	s.messages = slices.Delete(s.messages, index, index+1)
	if message.To != s.isolatedID {
		r := s.getReplica(message.To)
		isOutputNext := s.random.IntN(4) > 0
		if group, isStreaming := r.group.(*streamingGroup); isStreaming && isOutputNext {
			group.announceOutput()
		}
		if r.group.Step(&message); isOutputNext {
			s.takeOutput(r)
		}
	}
}

// pickTarget leaves a joint configuration, adds or removes a learner, or promotes and demotes any number of members at once.
func (s *randomSchedule) pickTarget(r *testReplica) []keyspace.Replica {
	target, choice := slices.Clone(r.members), s.random.IntN(4)
	switch {
	case r.group.GetStatus().Role != RoleLeader:
	case isJoint(target):
		nextRoles := map[keyspace.Role]keyspace.Role{keyspace.RoleLearner: keyspace.RoleLearner, keyspace.RoleOutgoing: keyspace.RoleLearner}
		if choice == 0 {
			target = slices.DeleteFunc(target, func(member keyspace.Replica) bool { return member.Role == keyspace.RoleOutgoing })
		}
		for i := range target {
			target[i].Role = nextRoles[target[i].Role]
		}
	case choice == 0 && len(s.replicas) < maxReplicaCount:
		target = append(target, keyspace.Replica{ID: s.addReplica(Config{}).id, Role: keyspace.RoleLearner})
	case choice == 1:
		target = slices.DeleteFunc(target, func(member keyspace.Replica) bool {
			return member.Role == keyspace.RoleLearner && s.random.IntN(3) == 0
		})
	default:
		for i, member := range target {
			if member.Role == keyspace.RoleLearner && s.random.IntN(2) == 0 {
				target[i].Role = keyspace.RoleIncoming
			} else if member.Role == keyspace.RoleVoter && s.random.IntN(5) == 0 {
				target[i].Role = keyspace.RoleOutgoing
			}
		}
	}
	return target
}

func (s *randomSchedule) runSteps() {
	var actions []func(*testReplica)
	for _, action := range s.listActions() {
		actions = append(actions, slices.Repeat([]func(*testReplica){action.run}, action.weight)...)
	}
	for range stepsPerSchedule {
		r := s.pickReplica()
		actions[s.random.IntN(len(actions))](r)
		if s.random.IntN(4) > 0 {
			s.takeOutput(r)
		}
	}
}

// checkConvergence requires that, without faults, an election succeeds, every member applies a new entry and a read is confirmed.
func (s *randomSchedule) checkConvergence() {
	for range 200 {
		s.runUntilIdle()
		for _, r := range s.replicas {
			r.group.StepDown()
			r.group.ForgetLeader()
		}
		leader := s.pickReplica()
		leader.group.Campaign()
		s.runUntilIdle()
		position, isProposed := leader.group.Propose([]byte("last"))
		for range 4 {
			leader.group.SendHeartbeats()
			s.runUntilIdle()
		}
		if !isProposed || leader.group.GetStatus().Role != RoleLeader {
			continue
		}
		for _, member := range leader.members {
			expected := Progress{Match: position.Index, Commit: position.Index}
			if applied, progress := s.getReplica(member.ID).applied, leader.group.GetProgress(member.ID); applied != position || progress != expected {
				s.t.Fatalf("replica %d applied %+v with progress %+v, expected %+v", member.ID, applied, progress, position)
			}
		}
		s.requestRead(leader)
		s.runUntilIdle()
		if expected := (ReadState{Round: s.lastRound, Index: position.Index}); !slices.Contains(leader.reads, expected) {
			s.t.Fatalf("read %+v was not confirmed", expected)
		}
		return
	}
	for _, r := range s.replicas {
		s.t.Logf("replica %d: %+v, members %v", r.id, r.group.GetStatus(), r.members)
	}
	s.t.Fatal("no replica can win an election")
}

func runRandomSchedule(t *testing.T, newGroup func(Config) Group, seed uint64) *testCluster {
	voterCount := []int{1, 2, 3, 3, 3, 5}[seed%6]
	schedule := &randomSchedule{testCluster: newTestCluster(t, newGroup, voterCount), random: rand.New(rand.NewPCG(seed, 0))}
	schedule.runSteps()
	schedule.checkConvergence()
	return schedule.testCluster
}

func TestRandomSchedules(t *testing.T) {
	runOnAllCores(t, func(t *testing.T, newGroup func(Config) Group) {
		for seed := range testcheck.LimitSeedCount(uint64(*scheduleCount)) {
			t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
				t.Parallel()
				cluster := runRandomSchedule(t, newGroup, seed)
				t.Logf("%d entries, %d leaders, %d configurations", len(cluster.committed), len(cluster.leaders), len(cluster.configurations))
			})
		}
	})
}

func TestSameCallsGiveSameMessages(t *testing.T) {
	runOnAllCores(t, func(t *testing.T, newGroup func(Config) Group) {
		for seed := range uint64(12) {
			if first, second := runRandomSchedule(t, newGroup, seed), runRandomSchedule(t, newGroup, seed); first.traceChecksum != second.traceChecksum {
				t.Errorf("seed %d gave traces %08x and %08x", seed, first.traceChecksum, second.traceChecksum)
			}
		}
	})
}
