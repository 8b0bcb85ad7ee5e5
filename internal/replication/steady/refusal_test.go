package steady

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/replication/stream"
)

func TestPutWaitsForTheWriteHoldOfASnapshot(t *testing.T) {
	runGroup(t, listVoters(3), func(g *testGroup) {
		leader := g.nodes[0]
		leader.replica.BeginWriteHold()
		g.deliverAll()
		put := leader.submitPut("key", "value")
		g.deliverAll()
		g.requireResponse(put, statusPending, "")
		leader.replica.EndWriteHold(nil)
		g.deliverAll()
		g.requireResponse(put, kv.StatusOK, "")
	})
}

func TestPutIsRefusedDuringTheWriteHoldOfAMove(t *testing.T) {
	runGroup(t, listVoters(3), func(g *testGroup) {
		g.nodes[0].replica.AddWriteHolds(1)
		g.deliverAll()
		put := g.nodes[0].submitPut("key", "value")
		g.deliverAll()
		g.requireResponse(put, kv.StatusRetry, "")
	})
}

// Apply ignores the writes of a frozen range, so an answer at commit would acknowledge a put without an effect.
func TestPutIsRefusedInAFrozenRange(t *testing.T) {
	runGroup(t, listVoters(3), func(g *testGroup) {
		leader := g.nodes[0]
		attempt := rangestate.Attempt{LeftID: 99, PrepareIndex: 1, RightID: testRangeID, RightEpoch: 1, RightConfigVersion: 1}
		leader.replica.ProposeCommand(&rangestate.Command{Freeze: &rangestate.Freeze{Attempt: attempt}}, nil)
		g.deliverAll()
		for range 4 {
			put := leader.submitPut("key", "value")
			g.deliverAll()
			g.requireResponse(put, kv.StatusRetry, "")
		}
	})
}

func TestLogRefusesPutsWithTooFewVoters(t *testing.T) {
	runGroup(t, listVoters(3), func(g *testGroup) {
		leader := g.nodes[0]
		proposal := leader.newProposal(g.newCall(g.newPut("key", "value")))
		proposal.RequiredVoterCount = 4
		if leader.table.ProposePuts(leader.getLog(), proposal) {
			t.Error("a log with 3 voters took a put that requires 4")
		}
	})
}

// The same replica can lead several terms, and the contexts of its heartbeats start again in each.
func TestLogHandlesOnlyTheMessagesOfItsTerm(t *testing.T) {
	runGroup(t, listVoters(3), func(g *testGroup) {
		leader, follower := g.nodes[0], g.nodes[1]
		logTerm := leader.getLog().state.Term
		for _, term := range []keyspace.Term{logTerm - 1, logTerm + 1, logTerm} {
			heartbeat := &consensus.Message{Kind: consensus.MessageHeartbeat, From: 1, To: 2, Term: term}
			response := &consensus.Message{Kind: consensus.MessageHeartbeatResponse, From: 2, To: 1, Term: term}
			var a stream.Append
			leader.getLog().describeNextAppend(&a)
			a.Term = term
			batch := &leader.newProposal(g.newCall(g.newPut("key", "value"))).Run.Batch

			isAnswered := follower.table.HandleMessage(follower.getLog(), leader.id, &replica.Envelope{Message: heartbeat})
			isRecorded := leader.table.HandleMessage(leader.getLog(), follower.id, &replica.Envelope{Message: response})
			_, isAccepted := follower.table.AcceptAppend(follower.getLog(), &a, batch, 0)
			expected := term == logTerm
			if actual := [3]bool{isAnswered, isRecorded, isAccepted}; actual != [3]bool{expected, expected, expected} {
				t.Errorf("logs of term %d handled a heartbeat, a response and an append of term %d: %v, expected %t",
					logTerm, term, actual, expected)
			}
		}
	})
}
