package replica

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
)

// requestVote sends h a vote request for the first term of a new range.
func (h *fakeHost) requestVote(candidate keyspace.ReplicaID) {
	h.receiveMessage(consensus.Message{
		Kind: consensus.MessageVote, From: candidate, To: h.id, Term: InitialPosition.Term + 1, Index: InitialPosition.Index, LogTerm: InitialPosition.Term,
	})
	h.processEvents()
}

// initializeFromSplit gives h its data, from a checkpoint that has no vote.
func (h *fakeHost) initializeFromSplit() {
	h.InitializeFromSplit(&Checkpoint{RangeID: testRangeID, ReplicaID: h.id, State: newTestState(), Applied: InitialPosition}, h.group.newHotTier(), true)
}

func TestVoteCastWithoutDataSurvivesItsArrival(t *testing.T) {
	for name, supplyData := range map[string]func(*fakeHost){
		"by split": (*fakeHost).initializeFromSplit,
		"by snapshot": func(h *fakeHost) {
			snapshot := h.group.a.captureSnapshot(h)
			h.BeginSnapshotInstall(snapshot)
			h.InstallCheckpoint(snapshot, h.group.newHotTier())
		},
	} {
		t.Run(name, func(t *testing.T) {
			runGroup(t, func(g *testGroup) {
				g.c = g.newHost(3, nil)
				g.c.requestVote(1)
				supplyData(g.c)
				g.c.requestVote(2)
				if grantCount := g.c.countSent(consensus.MessageVoteResponse, false); grantCount != 1 {
					t.Errorf("the replica granted %d votes in one term, expected 1", grantCount)
				}
			})
		})
	}
}

func TestReplicaWithoutDataSyncsItsVoteBeforeGrantingIt(t *testing.T) {
	runGroup(t, func(g *testGroup) {
		g.c = g.newHost(3, nil)
		g.c.isDiskStalled = true
		if g.c.requestVote(1); g.c.persisted.Vote != 1 || len(g.c.sent) != 0 {
			t.Fatalf("before the sync the replica persisted %+v and sent %+v", g.c.persisted, g.c.sent)
		}
		g.c.isDiskStalled = false
		if g.c.processEvents(); g.c.countSent(consensus.MessageVoteResponse, false) != 1 {
			t.Errorf("after the sync the replica sent %+v, expected its vote", g.c.sent)
		}
	})
}

func TestChildElectsALeaderAndNeedsNoSnapshotWhileAParentLags(t *testing.T) {
	runGroup(t, func(g *testGroup) {
		g.b, g.c = g.newHost(2, nil), g.newHost(3, nil)
		if g.startElection(g.a); !g.a.isLeader || g.a.IsLeader() {
			t.Fatalf("replicas without data must vote but not acknowledge; the candidate has status %+v", g.a.GetRaftStatus())
		}
		g.b.initializeFromSplit()
		if g.runUntilIdle(); !g.a.IsLeader() || len(g.a.snapshotTargets) != 0 {
			t.Fatalf("the leader has status %+v and snapshot targets %v", g.a.GetRaftStatus(), g.a.snapshotTargets)
		}
		// The other parent may have skipped the split by a snapshot, so the wait ends.
		g.now = g.now.Add(2 * g.c.options.SplitWait)
		if g.broadcastCommit(g.a); len(g.a.snapshotTargets) != 1 || g.a.snapshotTargets[0].ID != g.c.id {
			t.Errorf("the snapshot targets are %v, expected replica 3", g.a.snapshotTargets)
		}
	})
}

func TestReplicaDoesNotCampaignUnderAnOldConfiguration(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		g.b.SetApplyPaused(true)
		members := append(newTestState().Descriptor.Replicas, keyspace.Replica{ID: 4, NodeID: 4, Role: keyspace.RoleLearner})
		g.a.proposeCommand(rangestate.Command{ChangeReplicas: &rangestate.ChangeReplicas{ConfigVersion: 1, Replicas: members}})
		g.isolateHost(g.a)
		if g.startElection(g.b); g.b.countSent(consensus.MessagePreVote, false) != 0 {
			t.Fatal("the replica campaigned with a committed membership change unapplied")
		}
		g.b.SetApplyPaused(false)
		g.electLeader(g.b)
	})
}

func TestUnconfirmedDiskNeitherVotesNorAcknowledges(t *testing.T) {
	runGroup(t, func(g *testGroup) {
		g.c.isUnconfirmed = true
		g.c.Campaign()
		g.electLeader(g.a)
		snapshot := g.a.captureSnapshot(g.c)
		if err := g.c.CheckSnapshot(snapshot.Applied, snapshot.State); len(g.c.sent) != 0 || err == nil {
			t.Fatalf("the unconfirmed replica sent %+v and answered a snapshot with %v", g.c.sent, err)
		}
		g.c.isUnconfirmed = false
		if g.broadcastCommit(g.a); g.c.GetRaftStatus().LastIndex != g.a.GetApplied().Index {
			t.Errorf("the confirmed replica has status %+v, expected last index %d", g.c.GetRaftStatus(), g.a.GetApplied().Index)
		}
	})
}

func TestLeaderStepsDownWhenFullFollowerHasPartOfInheritedLog(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		g.isLost = func(message *consensus.Message) bool { return message.To != g.b.id }
		g.a.submitRequest(g.newPut("k", "stored by b"))
		storedIndex := g.b.GetRaftStatus().LastIndex
		g.b.isDiskFull, g.c.isDiskFull, g.isLost = true, true, nil
		g.isolateHost(g.a)
		g.a.submitRequest(g.newPut("k", "stored by nobody"))
		g.isLost, g.reportedFullNodes = nil, []keyspace.NodeID{2, 3}
		g.a.Replica.group.StepDown()
		g.startElection(g.a)
		status := g.a.GetRaftStatus()
		if status.Role != consensus.RoleLeader || status.Commit >= storedIndex {
			t.Fatalf("got %+v, expected a leader that has not committed index %d", status, storedIndex)
		}
		// A long log is sent in several appends, of which b accepted the first.
		g.a.receiveMessage(consensus.Message{Kind: consensus.MessageAppendResponse, From: g.b.id, To: g.a.id, Term: status.Term, Index: storedIndex})
		for range 2 * maxBlockedTickCount {
			g.a.Tick()
			g.runUntilIdle()
		}
		if g.electLeader(g.b); g.b.GetApplied().Index <= storedIndex {
			t.Fatalf("the successor applied index %d, expected more than %d", g.b.GetApplied().Index, storedIndex)
		}
	})
}

func TestBlockedLeaderStaysWhenNoSuccessorCanBeElected(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		g.isolateHost(g.c)
		g.a.suspectedNode, g.b.isDiskFull = 3, true
		g.a.submitRequest(g.newPut("k", "stored by nobody"))
		g.reportedFullNodes = []keyspace.NodeID{2}
		for range 2 * maxBlockedTickCount {
			g.a.Tick()
			g.runUntilIdle()
			if !g.a.IsLeader() {
				t.Fatal("the leader stepped down, although the only other live voter needs its vote")
			}
		}
	})
}

func TestLastMessageOfSuspectedLeaderDoesNotRestoreIt(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		g.b.suspectedNode, g.b.isTicking = 1, false
		g.b.HandlePeerChange(1, false)
		g.b.receiveMessage(consensus.Message{Kind: consensus.MessageHeartbeat, From: g.a.id, To: g.b.id, Term: g.a.GetTerm()})
		g.b.processEvents()
		if g.b.isTicking {
			g.b.Tick()
			g.b.processEvents()
		}
		if leader := g.b.GetLeaderNode(); leader != 0 {
			t.Errorf("the replica still follows the suspected node %d", leader)
		}
	})
}

func TestPreVoteInStaleTermIsRepeatedWithoutBackoff(t *testing.T) {
	runGroup(t, func(g *testGroup) {
		g.isolateHost(g.a)
		g.a.Campaign()
		g.runUntilIdle()
		g.a.receiveMessage(consensus.Message{
			Kind: consensus.MessagePreVoteResponse, From: g.b.id, To: g.a.id, Term: g.a.term + 1, IsRejected: true,
		})
		g.runUntilIdle()
		g.now = g.now.Add(g.a.options.ElectionStagger)
		g.a.Tick()
		g.runUntilIdle()
		if count := g.a.countSent(consensus.MessagePreVote, false); count != 4 {
			t.Errorf("the replica sent %d pre-votes, expected two rounds of 2", count)
		}
	})
}

func TestSlowPreVoteLeavesTimeForTheVote(t *testing.T) {
	runGroup(t, func(g *testGroup) {
		g.isolateHost(g.a)
		g.a.Campaign()
		g.runUntilIdle()
		g.now = g.a.election.campaignAt
		g.a.receiveMessage(consensus.Message{
			Kind: consensus.MessagePreVoteResponse, From: g.b.id, To: g.a.id, Term: g.a.term + 1,
		})
		g.runUntilIdle()
		g.a.Tick()
		g.runUntilIdle()
		preVoteCount, voteCount := g.a.countSent(consensus.MessagePreVote, false), g.a.countSent(consensus.MessageVote, false)
		if preVoteCount != 2 || voteCount != 2 {
			t.Errorf("the replica sent %d pre-votes and %d votes, expected 2 of each", preVoteCount, voteCount)
		}
	})
}
