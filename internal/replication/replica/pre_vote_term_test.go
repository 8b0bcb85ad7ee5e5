package replica

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/replication/consensus"
)

// Floors assume that no candidate is more than one term ahead of every voter that granted its pre-vote.
func TestPreVoteRaisesTermToThatOfItsSender(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		senderTerm := g.b.GetTerm() + 3
		g.b.receiveMessage(consensus.Message{Kind: consensus.MessagePreVote, From: g.c.id, To: g.b.id, Term: senderTerm + 1})
		if status := g.b.GetRaftStatus(); status.Term != senderTerm || status.Leader != 0 {
			t.Fatalf("the voter has the status %+v, expected term %d without a leader", status, senderTerm)
		}
	})
}
