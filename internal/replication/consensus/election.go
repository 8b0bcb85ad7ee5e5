package consensus

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// transferFlag is the Context of a vote request that the leader asked for. Followers grant it although they know a leader.
const transferFlag = 1

// election is a candidate's count of one pre-vote or vote.
type election struct {
	isPreVote bool
	// syncToken is the output that made the candidate's own vote durable.
	syncToken         uint64
	granted, rejected []keyspace.ReplicaID
}

// canCampaign is false while a committed membership change is unapplied, because the replica would count the wrong quorum.
func (c *Core) canCampaign() bool {
	return c.role != RoleLeader && c.isVoter(c.id) && !c.HasUnappliedMembers() && !c.IsBelowFloor() && c.conflictIndex == 0
}

func (c *Core) Campaign() {
	if !c.canCampaign() {
		return
	}
	c.becomeFollower(c.state.Term, 0)
	c.role, c.election = RoleCandidate, &election{isPreVote: true}
	last := c.log.getLastPosition()
	for _, id := range c.listOtherVoters() {
		c.queuePreVoteMessage(Message{Kind: MessagePreVote, To: id, Term: c.state.Term + 1, Index: last.Index, LogTerm: last.Term})
	}
	c.recordVote(c.id, true)
}

func (c *Core) startElection(context uint64) {
	c.acknowledgedIndex = 0
	c.becomeFollower(c.state.Term+1, 0)
	c.role, c.election, c.state.Vote = RoleCandidate, &election{}, c.id
	last := c.log.getLastPosition()
	for _, id := range c.listOtherVoters() {
		c.queueMessage(Message{Kind: MessageVote, To: id, Index: last.Index, LogTerm: last.Term, Context: context})
	}
}

func (c *Core) listOtherVoters() (ids []keyspace.ReplicaID) {
	for _, member := range c.members {
		if member.ID != c.id && member.Role != keyspace.RoleLearner {
			ids = append(ids, member.ID)
		}
	}
	return ids
}

// queuePreVoteMessage adds the committed position, for learnCommit.
func (c *Core) queuePreVoteMessage(message Message) {
	term, _ := c.log.getTerm(c.state.Commit)
	message.Commit, message.Context = c.state.Commit, uint64(term)
	c.queueMessage(message)
}

// learnCommit takes the committed position in a pre-vote message, if it commits a membership change here.
// Otherwise an election can deadlock: the replicas that know of the change are no longer voters, and refuse their votes to the shorter logs of the others.
func (c *Core) learnCommit(committed Position) {
	// Entries of one term come from one leader, so a matching term proves that the logs agree up to index.
	index := min(committed.Index, c.log.getLastIndex())
	if c.leader == 0 && index > c.state.Commit && c.log.hasEntry(index, committed.Term) && c.log.hasMembershipChange(c.state.Commit, index) {
		c.MarkCommitted(index)
	}
}

// handleVoteRequest answers whatever the local configuration is: a learner or a replica without data may be a voter in a newer one.
func (c *Core) handleVoteRequest(request *Message) {
	isPreVote, candidateLast := request.Kind == MessagePreVote, Position{Index: request.Index, Term: request.LogTerm}
	isFree := c.state.Vote == request.From || c.state.Vote == 0 && c.leader == 0 || isPreVote && request.Term > c.state.Term
	isUpToDate := !candidateLast.isBefore(c.log.getLastPosition()) && !candidateLast.isBefore(c.floor.Last)
	response := Message{Kind: MessageVoteResponse, To: request.From, IsRejected: !isFree || !isUpToDate}
	if !response.IsRejected {
		response.Term = request.Term
	}
	if isPreVote {
		response.Kind = MessagePreVoteResponse
		c.queuePreVoteMessage(response)
		return
	}
	if !response.IsRejected {
		c.state.Vote, c.lastVote = request.From, Vote{Term: c.state.Term, Candidate: request.From}
	}
	c.queueMessage(response)
}

func (c *Core) recordVote(from keyspace.ReplicaID, isGranted bool) {
	e := c.election
	switch {
	case slices.Contains(e.granted, from) || slices.Contains(e.rejected, from):
	case isGranted:
		e.granted = append(e.granted, from)
	default:
		e.rejected = append(e.rejected, from)
	}
	hasWon := c.hasQuorum(func(member keyspace.Replica) bool { return slices.Contains(e.granted, member.ID) })
	switch {
	case hasWon && e.isPreVote:
		c.startElection(0)
	case hasWon:
		c.becomeLeader()
	case !c.hasQuorum(func(member keyspace.Replica) bool { return !slices.Contains(e.rejected, member.ID) }):
		c.becomeFollower(c.state.Term, 0)
	}
}
