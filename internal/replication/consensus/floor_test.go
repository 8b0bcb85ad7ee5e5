package consensus

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// A replica that waits for a snapshot must be able to elect a successor of its leader, but none that lacks a counted entry.
func TestAppendResolvesUnknownFloor(t *testing.T) {
	for _, test := range []struct {
		name          string
		leaderMessage Message
		candidateLast Position
		isGranted     bool
	}{
		{"log of the leader", Message{Kind: MessageAppend, Term: 5, Index: 90, LogTerm: 4, Commit: 80}, Position{Index: 91, Term: 5}, true},
		{"log of an earlier term", Message{Kind: MessageAppend, Term: 5, Index: 90, LogTerm: 4, Commit: 80}, Position{Index: 99, Term: 4}, false},
		{"log before the commit index", Message{Kind: MessageAppend, Term: 5, Index: 70, LogTerm: 5, Commit: 80}, Position{Index: 79, Term: 5}, false},
		{"log before a possible acknowledgement", Message{Kind: MessageAppend, Term: 5, Index: 90, LogTerm: 5, Commit: 80}, Position{Index: 89, Term: 5}, false},
		{"leader before the floor's term", Message{Kind: MessageAppend, Term: 4, Index: 90, LogTerm: 4, Commit: 80}, Position{Index: 91, Term: 5}, false},
		{"heartbeat", Message{Kind: MessageHeartbeat, Term: 5}, Position{Index: 91, Term: 5}, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			var core Core
			core.Reset(Config{ID: 1, Members: []keyspace.Replica{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}}})
			core.SetFloor(VoteLowerBound{Term: 5, Last: UnknownPosition})
			test.leaderMessage.From, test.leaderMessage.To = 2, 1
			core.Step(&test.leaderMessage)
			core.ForgetLeader()
			core.Step(&Message{Kind: MessageVote, From: 3, To: 1, Term: 6, Index: test.candidateLast.Index, LogTerm: test.candidateLast.Term})
			if isGranted := core.GetStatus().Vote == 3; isGranted != test.isGranted || !core.IsBelowFloor() {
				t.Fatalf("isGranted is %t and IsBelowFloor is %t, expected %t and true", isGranted, core.IsBelowFloor(), test.isGranted)
			}
		})
	}
}
