package consensus

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// leadership is the state that a leader keeps for one term.
type leadership struct {
	// progress is parallel to the core's members.
	progress []memberProgress
	// inheritedIndex ends the entries of earlier terms. They are durable here, because vote requests wait for a sync.
	inheritedIndex keyspace.LogIndex
	// membershipIndex must be applied before the next membership change is proposed.
	membershipIndex keyspace.LogIndex
	// baseSyncToken plus n is the token of the term's nth entry, so tokens need no queue.
	baseSyncToken uint64
	transferee    keyspace.ReplicaID

	needsHeartbeats bool
	// lastReadContext goes into every heartbeat. A response that echoes it was sent after all reads up to it arrived.
	lastReadContext uint64
	reads           []pendingRead

	// inlineProgress keeps the progress of the usual three members in the same cache lines.
	inlineProgress [3]memberProgress
}

type pendingRead struct{ round, context uint64 }

func (c *Core) becomeLeader() {
	lastIndex := c.log.getLastIndex()
	c.role, c.leader, c.election = RoleLeader, c.id, nil
	c.inlineLeadership = leadership{inheritedIndex: lastIndex, membershipIndex: lastIndex, baseSyncToken: c.lastSyncToken}
	c.leadership = &c.inlineLeadership
	c.rebuildProgress(lastIndex + 1)
	c.findProgress(c.id).match = lastIndex
	c.appendOwnEntry(nil, false)
}

// rebuildProgress follows the members. A new member is probed at nextIndex.
func (c *Core) rebuildProgress(nextIndex keyspace.LogIndex) {
	l := c.leadership
	previous := slices.Clone(l.progress)
	l.progress = l.inlineProgress[:0]
	for _, member := range c.members {
		progress := memberProgress{id: member.ID, next: nextIndex}
		if index := slices.IndexFunc(previous, func(p memberProgress) bool { return p.id == member.ID }); index >= 0 {
			progress = previous[index]
		}
		l.progress = append(l.progress, progress)
	}
}

// findProgress returns nil unless this replica leads and id is a member.
func (c *Core) findProgress(id keyspace.ReplicaID) *memberProgress {
	if l := c.leadership; l != nil {
		for i := range l.progress {
			if l.progress[i].id == id {
				return &l.progress[i]
			}
		}
	}
	return nil
}

func (c *Core) adoptMembers() {
	if !c.isVoter(c.id) {
		c.becomeFollower(c.state.Term, 0)
		return
	}
	c.rebuildProgress(c.log.getLastIndex())
	if !c.isVoter(c.leadership.transferee) {
		c.leadership.transferee = 0
	}
	c.advanceCommit()
}

func (c *Core) appendOwnEntry(data []byte, isMembershipChange bool) Position {
	position := Position{Index: c.log.getLastIndex() + 1, Term: c.state.Term}
	c.log.appendEntry(Entry{Index: position.Index, Term: position.Term, IsMembershipChange: isMembershipChange, Data: data})
	return position
}

func (c *Core) canPropose() bool { return c.role == RoleLeader && c.leadership.transferee == 0 }

func (c *Core) Propose(data []byte) (Position, bool) {
	if !c.canPropose() {
		return Position{}, false
	}
	return c.appendOwnEntry(data, false), true
}

func (c *Core) ProposeMembership(target []keyspace.Replica, data []byte) (Position, bool) {
	if !c.canPropose() || c.applied < c.leadership.membershipIndex || !isLegalStep(c.members, target) {
		return Position{}, false
	}
	position := c.appendOwnEntry(data, true)
	c.leadership.membershipIndex = position.Index
	return position, true
}

func (c *Core) recordOwnMatch(index keyspace.LogIndex) {
	self := c.findProgress(c.id)
	self.match = max(self.match, index)
	c.advanceCommit()
}

// advanceCommit commits the highest entry of this term that a quorum has.
func (c *Core) advanceCommit() {
	l, previous := c.leadership, c.state.Commit
	for i := range l.progress {
		index := l.progress[i].match
		if index > max(c.state.Commit, l.inheritedIndex) && c.hasQuorum(func(member keyspace.Replica) bool { return c.findProgress(member.ID).match >= index }) {
			c.state.Commit = index
		}
	}
	if previous < l.membershipIndex && l.membershipIndex <= c.state.Commit && l.membershipIndex > l.inheritedIndex {
		// Applying the change may end this leadership before the next output.
		for i := range l.progress {
			if progress := &l.progress[i]; progress.id != c.id && progress.mode == modeStream && progress.next > c.log.getStart().Index {
				c.queueMessage(c.newAppend(progress.id, progress.next-1, progress.next-1))
			}
		}
	}
}

// issueSyncToken returns the token of a leader's log up to writtenIndex.
func (c *Core) issueSyncToken() uint64 {
	c.lastSyncToken = c.leadership.baseSyncToken + uint64(c.writtenIndex-c.leadership.inheritedIndex)
	return c.lastSyncToken
}

func (c *Core) takeLeaderOutput(output *Output) {
	l := c.leadership
	if len(output.Entries) > 0 {
		output.SyncToken = c.issueSyncToken()
	}
	for i := range l.progress {
		progress := &l.progress[i]
		if progress.id == c.id {
			continue
		}
		c.takeAppends(progress, output)
		if l.needsHeartbeats {
			output.Messages = append(output.Messages, Message{
				Kind: MessageHeartbeat, From: c.id, To: progress.id, Term: c.state.Term, Commit: min(progress.match, c.state.Commit), Context: l.lastReadContext,
			})
		}
	}
	l.needsHeartbeats = false
	if len(l.reads) > 0 && c.state.Commit > l.inheritedIndex {
		c.takeConfirmedReads(output)
	}
}

func (c *Core) takeConfirmedReads(output *Output) {
	l := c.leadership
	for _, read := range l.reads {
		if !c.hasQuorum(func(member keyspace.Replica) bool {
			return member.ID == c.id || c.findProgress(member.ID).readContext >= read.context
		}) {
			break
		}
		output.Reads = append(output.Reads, ReadState{Round: read.round, Index: c.state.Commit})
	}
	l.reads = slices.Delete(l.reads, 0, len(output.Reads))
}

func (c *Core) RequestRead(round uint64) {
	if l := c.leadership; l != nil {
		l.lastReadContext++
		l.reads = append(l.reads, pendingRead{round: round, context: l.lastReadContext})
		l.needsHeartbeats = true
	}
}

func (c *Core) SendHeartbeats() {
	if l := c.leadership; l != nil {
		l.needsHeartbeats = true
		for i := range l.progress {
			l.progress[i].isLossSuspected = true
		}
	}
}

func (c *Core) TransferLeadership(to keyspace.ReplicaID) {
	if c.role != RoleLeader || to == c.id || to == c.leadership.transferee || !c.isVoter(to) {
		return
	}
	c.leadership.transferee = to
	progress := c.findProgress(to)
	progress.isLossSuspected = true
	c.resumeReplication(progress)
	c.continueTransfer(progress)
}

// CancelTransfer makes a leader accept proposals again.
func (c *Core) CancelTransfer() {
	if c.role == RoleLeader {
		c.leadership.transferee = 0
	}
}

func (c *Core) continueTransfer(progress *memberProgress) {
	if progress.id == c.leadership.transferee && progress.match == c.log.getLastIndex() {
		c.queueMessage(Message{Kind: MessageTimeoutNow, To: progress.id})
	}
}

func (c *Core) GetProgress(id keyspace.ReplicaID) Progress {
	switch progress := c.findProgress(id); {
	case progress == nil:
		return Progress{}
	case id == c.id:
		return Progress{Match: progress.match, Commit: c.state.Commit}
	default:
		return Progress{Match: progress.match, Commit: progress.commit}
	}
}
