package consensus

import "github.com/curlew-grid/tierkv/internal/base/keyspace"

// MaxStreamFollowerCount is the most receivers of a StreamAppend.
const MaxStreamFollowerCount = 4

// StreamAppend is the steady state's Output in one value: the entry at PreviousIndex+1, for several followers.
// That entry changes no members, and both it and its predecessor have the leader's Term. Commit is at most PreviousIndex.
type StreamAppend struct {
	Leader keyspace.ReplicaID
	// Followers is zero after the last follower.
	Followers             [MaxStreamFollowerCount]keyspace.ReplicaID
	Term                  keyspace.Term
	PreviousIndex, Commit keyspace.LogIndex
	Data                  []byte
}

// FollowerNodes are the nodes of StreamAppend.Followers, in ascending order.
type FollowerNodes = [MaxStreamFollowerCount]keyspace.NodeID

// AreEqualIDs is *a == *b for arrays that were just written by element. A wider load would wait for all earlier stores.
func AreEqualIDs[ID comparable](a, b *[MaxStreamFollowerCount]ID) bool {
	return a[0] == b[0] && a[2] == b[2] && a[1] == b[1] && a[3] == b[3]
}

// FillMessage overwrites message with the equivalent append for one follower.
func (a *StreamAppend) FillMessage(message *Message, followerIndex int) {
	*message = Message{
		Kind: MessageAppend, From: a.Leader, To: a.Followers[followerIndex], Term: a.Term, Index: a.PreviousIndex, LogTerm: a.Term, Commit: a.Commit,
		Entries: append(message.Entries[:0], Entry{Index: a.PreviousIndex + 1, Term: a.Term, Data: a.Data}),
	}
}

// FillAcknowledgement overwrites message with the response of a follower whose AcceptStreamAppend has succeeded.
func (a *StreamAppend) FillAcknowledgement(message *Message, followerIndex int) {
	message.Kind, message.From, message.To, message.Term = MessageAppendResponse, a.Followers[followerIndex], a.Leader, a.Term
	message.Index, message.LogTerm, message.Commit = a.PreviousIndex+1, 0, a.Commit
	message.IsRejected, message.RejectHint, message.Context, message.Entries = false, 0, 0, message.Entries[:0]
}

// isWrittenUpTo reports whether outputs have covered the term, the vote, all messages and the log up to index, which is of the current term.
func (c *Core) isWrittenUpTo(index keyspace.LogIndex) bool {
	return c.writtenIndex == index && c.written.Term == c.state.Term && c.written.Vote == c.state.Vote &&
		c.acknowledgedIndex == 0 && len(c.messages) == 0 && c.replacedLog == nil && c.log.hasEntry(index, c.state.Term)
}

// PrepareStreamAppend reports whether, in a log that ends with an ordinary entry after previousIndex, the next Output would write and send only that entry.
// It then describes the entry, which need not be proposed yet, in a and nodes, but leaves a.Data alone.
// One of the followers is a voter, so the leader cannot commit alone. The call changes nothing.
func (c *Core) PrepareStreamAppend(previousIndex keyspace.LogIndex, a *StreamAppend, nodes *FollowerNodes) bool {
	if c.role != RoleLeader || !c.isWrittenUpTo(previousIndex) || c.state.Commit > previousIndex {
		return false
	}
	followerCount, hasVoter := 0, false
	a.Followers, *nodes = [MaxStreamFollowerCount]keyspace.ReplicaID{}, FollowerNodes{}
	for memberIndex := range c.leadership.progress {
		p := &c.leadership.progress[memberIndex]
		if p.id == c.id || p.mode == modeSnapshot || p.mode == modeProbe && p.isPaused {
			continue
		}
		if p.mode != modeStream || p.next != previousIndex+1 || p.getSendableBytes() <= 0 || followerCount == MaxStreamFollowerCount {
			return false
		}
		index, nodeID := followerCount, c.members[memberIndex].NodeID
		for ; index > 0 && nodes[index-1] > nodeID; index-- {
			nodes[index], a.Followers[index] = nodes[index-1], a.Followers[index-1]
		}
		nodes[index], a.Followers[index] = nodeID, p.id
		followerCount, hasVoter = followerCount+1, hasVoter || c.members[memberIndex].Role == keyspace.RoleVoter
	}
	a.Leader, a.Term, a.PreviousIndex, a.Commit = c.id, c.state.Term, previousIndex, c.state.Commit
	return hasVoter
}

// CanProposeAfter reports whether Propose would append the entry after index.
func (c *Core) CanProposeAfter(index keyspace.LogIndex) bool {
	return c.canPropose() && c.log.getLastIndex() == index
}

// TakeStreamAppend follows a successful PrepareStreamAppend and the proposal of its entry, which has dataSize bytes. It removes a from the next Output.
// The owner writes the entry with a.Term, a.Commit and vote, sends it, and passes syncToken to MarkSynced once that write is synced.
func (c *Core) TakeStreamAppend(a *StreamAppend, dataSize int) (vote keyspace.ReplicaID, syncToken uint64) {
	c.writtenIndex, c.written.Commit = a.PreviousIndex+1, a.Commit
	for i := range c.leadership.progress {
		if p := &c.leadership.progress[i]; p.id != c.id && p.mode == modeStream {
			p.recordSent(c.writtenIndex, GetEntryWireBytes(dataSize))
		}
	}
	return c.state.Vote, c.issueSyncToken()
}

// HandleStreamAcknowledgement is Step for the result of FillAcknowledgement, on the leader that took a. It refuses any other, without an effect.
func (c *Core) HandleStreamAcknowledgement(a *StreamAppend, followerIndex int) (isHandled bool) {
	return c.id == a.Leader && c.HandleEntryAcknowledgement(a.Followers[followerIndex], Position{Index: a.PreviousIndex + 1, Term: a.Term}, a.Commit)
}

// HandleEntryAcknowledgement is HandleStreamAcknowledgement for the append of this replica with the given follower, entry and commit index.
func (c *Core) HandleEntryAcknowledgement(from keyspace.ReplicaID, entry Position, commit keyspace.LogIndex) (isHandled bool) {
	if c.role != RoleLeader || c.state.Term != entry.Term || entry.Index > c.writtenIndex {
		return false
	}
	if p := c.findProgress(from); p != nil {
		p.commit = commit
		c.handleAcknowledgement(p, entry.Index)
	}
	return true
}

// IsSettledAt reports whether the replica leads without a transfer, and its log ends at index, which is committed.
func (c *Core) IsSettledAt(index keyspace.LogIndex) bool {
	return c.CanProposeAfter(index) && c.state.Commit == index
}

// HasLeaderOutput is false only on a leader whose next Output would be empty.
func (c *Core) HasLeaderOutput() bool {
	l, lastIndex := c.leadership, c.log.getLastIndex()
	if c.role != RoleLeader || c.writtenIndex != lastIndex || len(c.messages) > 0 || l.needsHeartbeats || len(l.reads) > 0 {
		return true
	}
	for i := range l.progress {
		if p := &l.progress[i]; p.id != c.id && p.needsAppend(lastIndex) {
			return true
		}
	}
	return false
}

// AcceptStreamAppend and AppendStreamEntry are Step and TakeOutput for an append that only extends the log of a follower of that leader. It refuses any other, without an effect.
// Between the two calls, the owner may only apply write entries and compact the log. It does not read a.Data.
// The owner writes the entry with a.Term, a.Commit and vote. Once that write is synced, it may send the result of FillAcknowledgement.
func (c *Core) AcceptStreamAppend(a *StreamAppend, followerIndex int) (vote keyspace.ReplicaID, isAccepted bool) {
	isFollower := c.role == RoleFollower && c.id == a.Followers[followerIndex] && c.leader == a.Leader && c.state.Term == a.Term
	if !isFollower || c.log.getLastIndex() != a.PreviousIndex || !c.isWrittenUpTo(a.PreviousIndex) ||
		a.Commit < c.state.Commit || a.Commit > a.PreviousIndex || c.conflictIndex != 0 || c.hasUnknownFloor {
		return 0, false
	}
	c.state.Commit, c.written.Commit = a.Commit, a.Commit
	return c.state.Vote, true
}

// AppendStreamEntry appends the entry of the last AcceptStreamAppend. The log then owns data.
func (c *Core) AppendStreamEntry(data []byte) {
	c.log.appendEntry(Entry{Index: c.writtenIndex + 1, Term: c.state.Term, Data: data})
	c.writtenIndex++
}
