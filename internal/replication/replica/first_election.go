package replica

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
)

// After a restart of all nodes, thousands of elections take much longer than ElectionStagger, and the first nodes to be ready would win them all.
// So each range's first election is left to one voter for a while, which restores the former distribution of leaders (journal/power-loss-recovery.md).

// firstElection is zero unless the replica was loaded at its node's start, and has had no leader since.
type firstElection struct {
	preferredID keyspace.ReplicaID
	// delay is how long this replica will leave the election to another preferredID, from the moment when it could campaign itself.
	delay time.Duration
}

// DelayFirstCampaign prefers the voter that this replica last voted for. A leader that inherited its range from a split had no votes,
// so the first in the usual order replaces it.
func (r *Replica) DelayFirstCampaign(delay time.Duration) {
	if r.state == nil {
		return
	}
	descriptor := &r.state.Descriptor
	preferred, isMember := descriptor.FindReplica(r.group.GetLastVote().Candidate)
	if !isMember || preferred.Role == keyspace.RoleLearner {
		preferred, _ = descriptor.FindReplicaOnNode(descriptor.PredictSuccessor(0))
	}
	if r.election.first.preferredID = preferred.ID; preferred.ID != r.id {
		r.election.first.delay = delay
	}
}

// startFirstCampaignDelay reports whether the campaign that is due must wait.
func (r *Replica) startFirstCampaignDelay() bool {
	first := &r.election.first
	if first.preferredID == r.id && r.group.IsBelowFloor() {
		r.announceNotLeader()
	}
	if first.delay == 0 {
		return false
	}
	r.election.campaignAt, first.delay = r.host.GetTime().Add(first.delay+time.Duration(r.getElectionRank())*r.options.ElectionStagger), 0
	return true
}

// observePreferredVoter ends the delay if message shows that the preferred voter does not campaign, or would not get this replica's vote.
func (r *Replica) observePreferredVoter(message *consensus.Message) {
	if message.From != r.election.first.preferredID {
		return
	}
	last := consensus.Position{Index: message.Index, Term: message.LogTerm}
	if message.Kind == consensus.MessageNotLeader || consensus.ComparePositions(last, r.group.GetFloorForPeers().Last) < 0 {
		r.endFirstElection()
	}
}

// endFirstElection returns to the usual timers.
func (r *Replica) endFirstElection() {
	if preferredID := r.election.first.preferredID; preferredID != 0 && preferredID != r.id && r.election.campaignCount == 0 {
		r.election.campaignAt = r.host.GetTime().Add(time.Duration(r.getElectionRank()) * r.options.ElectionStagger)
	}
	r.election.first = firstElection{}
}
