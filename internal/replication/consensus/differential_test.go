package consensus

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
)

// shadowedGroup gives every call to the core and to the library, and fails when they disagree on anything but the pacing of appends:
// state, log, persisted data, votes, committed entries and confirmed reads. The cluster sees the core's messages.
type shadowedGroup struct {
	Group
	t            testing.TB
	oracle       Group
	oracleTokens map[uint64]uint64
}

func (g *shadowedGroup) requireEqual(subject string, actual, expected any) {
	if !reflect.DeepEqual(actual, expected) {
		g.t.Fatalf("%s: the core has %+v, the library %+v", subject, actual, expected)
	}
}

func (g *shadowedGroup) callBoth(subject any, call func(Group)) {
	call(g.Group)
	call(g.oracle)
	if actual, expected := g.GetStatus(), g.oracle.GetStatus(); actual != expected {
		g.requireEqual(fmt.Sprintf("status after %+v", subject), actual, expected)
	}
}

func (g *shadowedGroup) proposeBoth(subject string, propose func(Group) (Position, bool)) (Position, bool) {
	var positions []Position
	g.callBoth(subject, func(group Group) {
		position, _ := propose(group)
		positions = append(positions, position)
	})
	g.requireEqual(subject, positions[0], positions[1])
	return positions[0], positions[0].Index != 0
}

func (g *shadowedGroup) Propose(data []byte) (Position, bool) {
	return g.proposeBoth("Propose", func(group Group) (Position, bool) { return group.Propose(data) })
}

func (g *shadowedGroup) ProposeMembership(target []keyspace.Replica, data []byte) (Position, bool) {
	return g.proposeBoth("ProposeMembership", func(group Group) (Position, bool) { return group.ProposeMembership(target, data) })
}

func (g *shadowedGroup) Step(message *Message) {
	g.callBoth(message, func(group Group) { group.Step(message) })
}

func (g *shadowedGroup) RequestRead(round uint64) {
	g.callBoth("RequestRead", func(group Group) { group.RequestRead(round) })
}
func (g *shadowedGroup) Campaign()       { g.callBoth("Campaign", Group.Campaign) }
func (g *shadowedGroup) ForgetLeader()   { g.callBoth("ForgetLeader", Group.ForgetLeader) }
func (g *shadowedGroup) SendHeartbeats() { g.callBoth("SendHeartbeats", Group.SendHeartbeats) }
func (g *shadowedGroup) StepDown()       { g.callBoth("StepDown", Group.StepDown) }

func (g *shadowedGroup) TransferLeadership(to keyspace.ReplicaID) {
	g.callBoth("TransferLeadership", func(group Group) { group.TransferLeadership(to) })
}

func (g *shadowedGroup) MarkCommitted(index keyspace.LogIndex) {
	g.callBoth("MarkCommitted", func(group Group) { group.MarkCommitted(index) })
}

func (g *shadowedGroup) CompactLog(index keyspace.LogIndex) {
	g.callBoth("CompactLog", func(group Group) { group.CompactLog(index) })
}

func (g *shadowedGroup) MarkApplied(members []keyspace.Replica) {
	actual, _ := g.GetNextCommitted()
	expected, _ := g.oracle.GetNextCommitted()
	g.requireEqual("committed entry", actual, expected)
	g.callBoth("MarkApplied", func(group Group) { group.MarkApplied(members) })
}

func (g *shadowedGroup) MarkSynced(token uint64) {
	g.oracle.MarkSynced(g.oracleTokens[token])
	g.Group.MarkSynced(token)
	g.callBoth("MarkSynced", func(Group) {})
}

func (g *shadowedGroup) TakeOutput(output *Output) {
	var expected Output
	g.Group.TakeOutput(output)
	g.oracle.TakeOutput(&expected)
	g.oracleTokens[output.SyncToken] = expected.SyncToken
	g.requireEqual("output", summarizeOutput(output), summarizeOutput(&expected))
}

// summarizeOutput leaves out appends, heartbeats and their responses, whose number and grouping are each implementation's choice.
func summarizeOutput(output *Output) Output {
	selectVotes := func(messages []Message) (votes []Message) {
		for _, message := range messages {
			if message.Kind >= MessagePreVote && message.Kind <= MessageVoteResponse {
				votes = append(votes, message)
			}
		}
		return votes
	}
	return Output{
		MustPersist: output.MustPersist, HardState: output.HardState, Entries: slices.Concat(output.Entries), Reads: slices.Concat(output.Reads),
		Messages: selectVotes(output.Messages), SyncedMessages: selectVotes(output.SyncedMessages),
	}
}

func runSchedules(t *testing.T, newFactory func(t *testing.T) func(Config) Group) {
	for seed := range testcheck.LimitSeedCount(uint64(*scheduleCount)) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runRandomSchedule(t, newFactory(t), seed)
		})
	}
}

func TestCoreAgreesWithLibraryAtEveryStep(t *testing.T) {
	runSchedules(t, func(t *testing.T) func(Config) Group {
		return func(config Config) Group {
			return &shadowedGroup{Group: newCore(config), t: t, oracle: newEtcdGroup(config), oracleTokens: map[uint64]uint64{}}
		}
	})
}

// TestCoreAndLibraryShareARange covers the messages that summarizeOutput leaves out: each implementation must understand the other's.
func TestCoreAndLibraryShareARange(t *testing.T) {
	runSchedules(t, func(*testing.T) func(Config) Group {
		groupCount := 0
		return func(config Config) Group {
			groupCount++
			return cores[groupCount%len(cores)].newGroup(config)
		}
	})
}
