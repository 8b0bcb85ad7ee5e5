package consensus

import (
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// Core implements Group. Replicating an entry allocates nothing: appends and acknowledgements are not queued, but derived from the state by TakeOutput.
// All that a healthy group touches is inside the struct, which its owner embeds and must not copy after Reset.
type Core struct {
	// The fields are grouped as in ListFollowerFields and ListLeaderFields.
	state  HardState
	id     keyspace.ReplicaID
	leader keyspace.ReplicaID
	role   Role
	// hasUnknownFloor is set while floor.Last is UnknownPosition.
	hasUnknownFloor bool
	applied         keyspace.LogIndex
	// writtenIndex ends the prefix of the log that outputs have covered, and written is the hard state of the last output.
	writtenIndex keyspace.LogIndex
	written      HardState
	// acknowledgedIndex, if not zero, goes to the leader in the next output. It covers all appends since the last one.
	acknowledgedIndex keyspace.LogIndex
	// conflictIndex, if not zero, is where this replica and a leader have committed different entries.
	conflictIndex keyspace.LogIndex
	// messages are the less frequent ones for the next output.
	messages []Message
	// replacedLog is the log as of the last output, while a conflict has replaced part of it since.
	replacedLog []Entry
	log         entryLog

	// election is set in RoleCandidate.
	election *election
	// floor matters only in elections.
	floor VoteLowerBound
	// lastVote outlives its term.
	lastVote Vote
	// repairIndex is the least index of a snapshot that may replace the log after a conflict.
	repairIndex keyspace.LogIndex
	// hasMarkedCommit is set once the commit index has risen without the term of the leader that committed it.
	hasMarkedCommit bool

	// leadership is set in RoleLeader.
	leadership       *leadership
	lastSyncToken    uint64
	members          []keyspace.Replica
	inlineMembers    [5]keyspace.Replica
	inlineLeadership leadership
}

// Reset makes c a follower that knows no leader.
func (c *Core) Reset(config Config) {
	*c = Core{id: config.ID, log: entryLog{compacted: config.Applied, pool: config.Pool, stage: config.Stage}, state: config.HardState, applied: config.Applied.Index}
	c.log.buffer = c.log.inlineBuffer[:0]
	c.setMembers(config.Members)
	if config.OwnsEntries && len(config.Entries) > len(c.log.inlineBuffer) {
		c.log.buffer = config.Entries[:0]
	}
	for _, entry := range config.Entries {
		if entry.Index != c.log.getLastIndex()+1 {
			panic(fmt.Sprintf("replica %d: recovered entry %d does not follow index %d", c.id, entry.Index, c.log.getLastIndex()))
		}
		if config.OwnsEntries {
			c.log.appendEntry(entry)
		} else {
			c.log.appendCopy(entry)
		}
	}
	c.state.Commit = max(c.state.Commit, c.applied)
	if c.state.Commit > c.log.getLastIndex() {
		panic(fmt.Sprintf("replica %d: recovered commit index %d is beyond the last index %d", c.id, c.state.Commit, c.log.getLastIndex()))
	}
	if c.state.Term < config.Applied.Term {
		c.state.Term, c.state.Vote = config.Applied.Term, 0
	}
	c.writtenIndex, c.written = c.log.getLastIndex(), c.state
	c.lastVote = Vote{Term: c.state.Term, Candidate: c.state.Vote}
}

func (c *Core) setMembers(members []keyspace.Replica) {
	c.members = append(c.inlineMembers[:0], members...)
}

// GetMembers returns the configuration as of the applied index. The slice is valid until the next MarkApplied or Reset.
func (c *Core) GetMembers() []keyspace.Replica { return c.members }

func (c *Core) hasQuorum(isCounted func(keyspace.Replica) bool) bool {
	descriptor := keyspace.Descriptor{Replicas: c.members}
	return descriptor.HasQuorum(isCounted)
}

func (c *Core) isVoter(id keyspace.ReplicaID) bool {
	return slices.ContainsFunc(c.members, func(member keyspace.Replica) bool { return member.ID == id && member.Role != keyspace.RoleLearner })
}

func (c *Core) becomeFollower(term keyspace.Term, leader keyspace.ReplicaID) {
	if term != c.state.Term {
		c.state.Term, c.state.Vote = term, 0
	}
	c.flushAcknowledgement()
	c.role, c.leader, c.leadership, c.election = RoleFollower, leader, nil, nil
}

// queueMessage sends message in the current term, unless it names another.
func (c *Core) queueMessage(message Message) {
	message.From = c.id
	if message.Term == 0 {
		message.Term = c.state.Term
	}
	c.messages = append(c.messages, message)
}

func (c *Core) isUsable(message *Message) bool {
	if message.Kind < MessageAppend || message.Kind > MessageTimeoutNow || message.Term == 0 || message.To != c.id || message.From == c.id || message.From == 0 {
		return false
	}
	switch message.Kind {
	case MessageAppend:
		return len(message.Entries) == 0 || message.Entries[0].Index == message.Index+1
	case MessageHeartbeat:
		return message.Term < c.state.Term || message.Commit <= c.log.getLastIndex()
	case MessageAppendResponse:
		// Index 0 answers a message of an earlier term, and says nothing about the sender's log.
		return message.Term != c.state.Term || message.Index > 0 && message.Index <= c.log.getLastIndex()
	default:
		return true
	}
}

func (c *Core) Step(message *Message) {
	if !c.isUsable(message) {
		return
	}
	if message.Kind == MessagePreVote || message.Kind == MessagePreVoteResponse {
		c.learnCommit(Position{Index: message.Commit, Term: keyspace.Term(message.Context)})
	}
	if message.Term != c.state.Term && (c.isNonMemberResponse(message) || !c.reconcileTerm(message)) {
		return
	}
	switch message.Kind {
	case MessageAppend, MessageHeartbeat:
		c.handleLeaderMessage(message)
	case MessageAppendResponse, MessageHeartbeatResponse:
		if c.role == RoleLeader {
			c.handleResponse(message)
		}
	case MessagePreVote, MessageVote:
		c.handleVoteRequest(message)
	case MessagePreVoteResponse, MessageVoteResponse:
		if c.role == RoleCandidate && c.election.isPreVote == (message.Kind == MessagePreVoteResponse) {
			c.recordVote(message.From, !message.IsRejected)
		}
	default:
		if c.role == RoleFollower && c.canCampaign() {
			c.startElection(transferFlag)
		}
	}
}

// isNonMemberResponse reports a response from a replica that is not a member, whose term must not depose this one.
func (c *Core) isNonMemberResponse(message *Message) bool {
	isResponse := message.Kind == MessageAppendResponse || message.Kind == MessageHeartbeatResponse ||
		message.Kind == MessagePreVoteResponse || message.Kind == MessageVoteResponse
	return isResponse && !slices.ContainsFunc(c.members, func(member keyspace.Replica) bool { return member.ID == message.From })
}

// reconcileTerm handles a message of another term, and reports whether it is still to be processed.
func (c *Core) reconcileTerm(message *Message) bool {
	isVoteRequest := message.Kind == MessagePreVote || message.Kind == MessageVote && message.Context != transferFlag
	switch {
	case message.Term < c.state.Term:
		// The answer carries the term, which makes a deposed leader or a stale candidate step down.
		switch message.Kind {
		case MessageAppend, MessageHeartbeat:
			c.queueMessage(Message{Kind: MessageAppendResponse, To: message.From, Commit: c.state.Commit})
		case MessagePreVote:
			c.queuePreVoteMessage(Message{Kind: MessagePreVoteResponse, To: message.From, IsRejected: true})
		}
		return false
	case isVoteRequest && c.leader != 0:
		return false
	case message.Kind == MessagePreVote || message.Kind == MessagePreVoteResponse && !message.IsRejected:
		// These name a term that nobody has entered yet.
		return true
	default:
		c.acknowledgedIndex = 0
		c.becomeFollower(message.Term, 0)
		return true
	}
}

func (c *Core) handleLeaderMessage(message *Message) {
	if c.role == RoleLeader {
		return
	}
	if c.leader != message.From {
		c.becomeFollower(message.Term, message.From)
	}
	c.resolveUnknownFloor(message)
	switch {
	case message.Kind == MessageHeartbeat:
		c.state.Commit = max(c.state.Commit, message.Commit)
		c.queueMessage(Message{Kind: MessageHeartbeatResponse, To: message.From, Commit: c.state.Commit, Context: message.Context})
	case c.conflictIndex != 0 || message.Index <= c.state.Commit && c.detectConflict(message, min(c.state.Commit, message.Commit)):
		c.queueMessage(Message{Kind: MessageAppendResponse, To: message.From, Index: message.Index, IsRejected: true, Context: conflictFlag})
	case message.Index < c.state.Commit:
		c.acknowledgedIndex = max(c.acknowledgedIndex, c.state.Commit)
	case c.log.hasEntry(message.Index, message.LogTerm):
		c.appendEntries(message.Entries)
		lastIndex := message.Index + keyspace.LogIndex(len(message.Entries))
		c.state.Commit = max(c.state.Commit, min(message.Commit, lastIndex))
		c.acknowledgedIndex = max(c.acknowledgedIndex, lastIndex)
	default:
		hintIndex, hintTerm := c.log.findPossibleMatch(min(message.Index, c.log.getLastIndex()), message.LogTerm)
		c.queueMessage(Message{
			Kind: MessageAppendResponse, To: message.From, Index: message.Index, IsRejected: true, RejectHint: hintIndex, LogTerm: hintTerm, Commit: c.state.Commit,
		})
	}
}

// appendEntries keeps the entries that the log already has, so that a delayed append cannot truncate it.
func (c *Core) appendEntries(entries []Entry) {
	for _, entry := range entries {
		if entry.Index <= c.log.getLastIndex() && c.log.hasEntry(entry.Index, entry.Term) {
			continue
		}
		if entry.Index <= c.writtenIndex {
			if c.replacedLog == nil {
				c.replacedLog = c.log.detachEntries(c.log.getEntries(c.log.compacted.Index, c.writtenIndex))
			}
			c.writtenIndex = entry.Index - 1
		}
		c.log.appendCopy(entry)
	}
}

func (c *Core) newAcknowledgement() Message {
	return Message{Kind: MessageAppendResponse, From: c.id, To: c.leader, Term: c.state.Term, Index: c.acknowledgedIndex, Commit: c.state.Commit}
}

// flushAcknowledgement queues the pending acknowledgement while its addressee is still known.
func (c *Core) flushAcknowledgement() {
	if c.acknowledgedIndex != 0 {
		c.messages = append(c.messages, c.newAcknowledgement())
		c.acknowledgedIndex = 0
	}
}

func (c *Core) MarkCommitted(index keyspace.LogIndex) {
	if c.role != RoleLeader && index > c.state.Commit && index <= c.log.getLastIndex() {
		c.state.Commit, c.hasMarkedCommit = index, true
		c.becomeFollower(c.state.Term, c.leader)
	}
}

func (c *Core) ForgetLeader() {
	if c.role == RoleFollower {
		c.becomeFollower(c.state.Term, 0)
	}
}

func (c *Core) StepDown() {
	if c.role == RoleLeader {
		c.becomeFollower(c.state.Term, 0)
	}
}

// requiresSync includes vote requests. A candidate could otherwise win and lead before its term is durable, crash,
// and win the same term again with duplicated responses.
func requiresSync(kind MessageKind) bool {
	return kind == MessageAppendResponse || kind == MessageVoteResponse || kind == MessageVote
}

func (c *Core) TakeOutput(output *Output) {
	output.PackedAppends, output.Messages, output.SyncedMessages = output.PackedAppends[:0], output.Messages[:0], output.SyncedMessages[:0]
	output.Reads, output.SnapshotTargets, output.SyncToken = output.Reads[:0], output.SnapshotTargets[:0], 0
	output.HardState, output.Entries = c.state, c.log.getEntries(c.writtenIndex, c.log.getLastIndex())
	output.MustPersist = len(output.Entries) > 0 || c.state.Term != c.written.Term || c.state.Vote != c.written.Vote
	c.writtenIndex, c.written = c.log.getLastIndex(), c.state
	if c.replacedLog != nil {
		c.replacedLog = nil
	}
	if c.acknowledgedIndex != 0 {
		output.SyncedMessages = append(output.SyncedMessages, c.newAcknowledgement())
		c.acknowledgedIndex = 0
	}
	if len(c.messages) > 0 {
		c.takeQueuedMessages(output)
	}
	if c.role == RoleLeader {
		c.takeLeaderOutput(output)
	} else if c.role == RoleCandidate && !c.election.isPreVote && c.election.syncToken == 0 {
		c.lastSyncToken++
		c.election.syncToken, output.SyncToken = c.lastSyncToken, c.lastSyncToken
	}
}

func (c *Core) takeQueuedMessages(output *Output) {
	for i := range c.messages {
		if requiresSync(c.messages[i].Kind) {
			output.SyncedMessages = append(output.SyncedMessages, c.messages[i])
		} else {
			output.Messages = append(output.Messages, c.messages[i])
		}
	}
	if c.messages = c.messages[:0]; cap(c.messages) > 1 {
		c.messages = nil
	}
}

func (c *Core) MarkSynced(token uint64) {
	switch {
	case c.role == RoleLeader && token > c.leadership.baseSyncToken:
		c.recordOwnMatch(c.leadership.inheritedIndex + keyspace.LogIndex(token-c.leadership.baseSyncToken))
	case c.role == RoleCandidate && c.election.syncToken != 0 && token >= c.election.syncToken:
		c.recordVote(c.id, true)
	}
}

func (c *Core) GetNextCommitted() (Entry, bool) {
	if c.applied >= min(c.state.Commit, c.writtenIndex) {
		return Entry{}, false
	}
	c.UnstageEntries()
	return c.log.buffer[c.log.getBufferIndex(c.applied)], true
}

func (c *Core) MarkApplied(members []keyspace.Replica) {
	if c.applied >= min(c.state.Commit, c.writtenIndex) {
		panic(fmt.Sprintf("replica %d: entry %d is applied but not committed", c.id, c.applied+1))
	}
	c.applied++
	if members == nil {
		return
	}
	c.setMembers(members)
	if c.role == RoleLeader {
		c.adoptMembers()
	}
}

func (c *Core) CompactLog(index keyspace.LogIndex) {
	if c.log.packed != nil {
		c.log.packed = c.log.packed.dropBlocks(index)
	}
	c.log.compactPrefix(min(index, c.applied))
}

// GetLogMemoryBytes estimates the memory of the retained log.
func (c *Core) GetLogMemoryBytes() int64 {
	// The array of entries and their buffers have unused capacity.
	return c.log.dataBytes + int64(c.log.getLastIndex()-c.log.compacted.Index)*2*entryOverheadBytes + c.log.packed.getMemoryBytes()
}

func (c *Core) GetTerm(index keyspace.LogIndex) (keyspace.Term, bool) { return c.log.getTerm(index) }

func (c *Core) GetPersisted(index keyspace.LogIndex) (HardState, []Entry) {
	state, entries := c.written, c.replacedLog
	state.Commit = max(state.Commit, c.applied)
	if entries == nil {
		entries = c.log.getEntries(c.log.compacted.Index, c.writtenIndex)
	}
	if len(entries) > 0 && index >= entries[0].Index {
		entries = entries[min(int(index+1-entries[0].Index), len(entries)):]
	}
	return state, c.log.detachEntries(entries)
}

func (c *Core) GetStatus() Status {
	return Status{
		HardState: c.state, Role: c.role, Leader: c.leader,
		CompactedIndex: c.log.getStart().Index, LastIndex: c.log.getLastIndex(),
		IsTransferring: c.leadership != nil && c.leadership.transferee != 0,
	}
}

// HasTermAndLeader compares two fields of GetStatus, at a fraction of its cost.
func (c *Core) HasTermAndLeader(term keyspace.Term, leader keyspace.ReplicaID) bool {
	return c.state.Term == term && c.leader == leader
}

// CountCommitted returns the number of entries that GetNextCommitted has yet to return.
func (c *Core) CountCommitted() int { return int(min(c.state.Commit, c.writtenIndex) - c.applied) }
