package consensus

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

const maxInflightMessages = 512

// etcdGroup implements Group on go.etcd.io/raft. It is the oracle that tests compare the core with.
//
// The library is never ticked, so neither its timers nor its random election timeout have any effect.
// Every call drains the library into pending, which keeps the fields of this struct current.
// The library sees its writes as stable at once; durability is enforced by delaying votes and append responses, this replica's own included.
type etcdGroup struct {
	node    *raft.RawNode
	id      keyspace.ReplicaID
	members []keyspace.Replica
	log     entryLog
	state   HardState
	applied keyspace.LogIndex
	role    Role
	leader  keyspace.ReplicaID
	// leadership is nil unless role is RoleLeader.
	leadership *etcdLeadership

	pending pendingOutput
	// outputState and outputEntries are the hard state and the log as of the last TakeOutput.
	outputState   HardState
	outputEntries []Entry
	// ownResponses are this replica's vote and append responses to itself, in token order.
	ownResponses  []ownResponse
	lastSyncToken uint64
}

func newEtcdGroup(config Config) Group {
	g := &etcdGroup{id: config.ID, members: config.Members, log: entryLog{compacted: config.Applied}, state: config.HardState, applied: config.Applied.Index}
	for _, entry := range config.Entries {
		if entry.Index != g.log.getLastIndex()+1 {
			panic(fmt.Sprintf("replica %d: recovered entry %d does not follow index %d", g.id, entry.Index, g.log.getLastIndex()))
		}
		g.log.appendEntry(entry)
	}
	g.state.Commit = max(g.state.Commit, g.applied)
	if g.state.Term < config.Applied.Term {
		g.state.Term, g.state.Vote = config.Applied.Term, 0
	}
	g.pending.writtenIndex = g.log.getLastIndex()
	g.saveOutputState()
	g.resetLibrary()
	return g
}

// resetLibrary builds the library's state from this struct, as a follower.
func (g *etcdGroup) resetLibrary() {
	node, err := raft.NewRawNode(&raft.Config{
		ID: uint64(g.id), Storage: (*libraryStorage)(g), Applied: uint64(g.applied), Logger: libraryLogger{},
		ElectionTick: 2, HeartbeatTick: 1,
		MaxSizePerMsg: maxAppendBytes, MaxInflightMsgs: maxInflightMessages, MaxInflightBytes: maxInflightBytes,
		// The library stops handing out committed entries after the first, since they are read from log instead.
		MaxCommittedSizePerReady: 1,
		// Without ticks, CheckQuorum only makes a replica that knows a leader ignore vote requests.
		CheckQuorum: true, PreVote: true, AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
	})
	if err != nil {
		panic(fmt.Sprintf("replica %d: create Raft state: %v", g.id, err))
	}
	g.node, g.role, g.leader, g.leadership = node, RoleFollower, 0, nil
	g.drainLibrary(drainOptions{}) // the library must read its one committed entry before that entry can be compacted
}

// stepLibrary ignores the library's error, which only says that the sender of a response is not a member.
func (g *etcdGroup) stepLibrary(message *raftpb.Message) { _ = g.node.Step(message) }

// reportApplied tells the library the applied index, which it needs only to decide whether it may campaign.
func (g *etcdGroup) reportApplied() {
	g.stepLibrary(&raftpb.Message{
		Type: raftpb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), Entries: []*raftpb.Entry{{Index: new(uint64(g.applied))}},
	})
}

// isUsable rejects the messages that would break an assertion of the library.
func (g *etcdGroup) isUsable(message *Message) bool {
	if message.Kind < MessageAppend || message.Kind > MessageTimeoutNow || message.Term == 0 || message.To != g.id || message.From == g.id || message.From == 0 {
		return false
	}
	switch message.Kind {
	case MessageAppend:
		return len(message.Entries) == 0 || message.Entries[0].Index == message.Index+1
	case MessageHeartbeat:
		return message.Term < g.state.Term || message.Commit <= g.log.getLastIndex()
	case MessageAppendResponse:
		// Index 0 answers a message of an earlier term. The library would take it for an empty log and ask for a snapshot.
		return message.Term != g.state.Term || message.Index > 0 && message.Index <= g.log.getLastIndex()
	default:
		return true
	}
}

func (g *etcdGroup) Step(message *Message) {
	if !g.isUsable(message) {
		return
	}
	if g.leadership != nil && message.Term == g.state.Term {
		g.recordResponse(message)
		if message.Kind == MessageHeartbeatResponse && g.probeCompactedPosition(message) {
			return
		}
	}
	switch message.Kind {
	case MessageTimeoutNow:
		g.reportApplied()
	case MessagePreVote, MessagePreVoteResponse:
		g.learnCommit(Position{Index: message.Commit, Term: keyspace.Term(message.Context)})
	default:
	}
	g.stepLibrary(convertToLibraryMessage(message))
	g.drainLibrary(drainOptions{keepEmptyAppends: message.Kind == MessageHeartbeatResponse})
}

// learnCommit takes the committed position in a pre-vote message, if it commits a membership change here.
// Otherwise an election can deadlock: the replicas that know of the change are no longer voters, and refuse their votes to the shorter logs of the others.
func (g *etcdGroup) learnCommit(committed Position) {
	// Entries of one term come from one leader, so a matching term proves that the logs agree up to index.
	index := min(committed.Index, g.log.getLastIndex())
	if term, _ := g.log.getTerm(index); g.leader != 0 || index <= g.state.Commit || term != committed.Term {
		return
	}
	if slices.ContainsFunc(g.log.getEntries(g.state.Commit, index), func(entry Entry) bool { return entry.IsMembershipChange }) {
		g.MarkCommitted(index)
	}
}

func (g *etcdGroup) MarkCommitted(index keyspace.LogIndex) {
	if g.leadership != nil || index <= g.state.Commit || index > g.log.getLastIndex() {
		return
	}
	if g.leader == 0 {
		g.state.Commit = index
		g.resetLibrary()
		return
	}
	// The library takes a commit index only from a leader, so this is a heartbeat whose response is discarded.
	messageCount := len(g.pending.messages)
	g.Step(&Message{Kind: MessageHeartbeat, From: g.leader, To: g.id, Term: g.state.Term, Commit: index})
	g.pending.messages = g.pending.messages[:messageCount]
}

func (g *etcdGroup) Propose(data []byte) (Position, bool) {
	return g.proposeEntry(data, false)
}

func (g *etcdGroup) ProposeMembership(target []keyspace.Replica, data []byte) (Position, bool) {
	if g.leadership == nil || g.applied < g.leadership.membershipIndex || !isLegalStep(g.members, target) {
		return Position{}, false
	}
	position, isAppended := g.proposeEntry(data, true)
	if isAppended {
		g.leadership.membershipIndex = position.Index
	}
	return position, isAppended
}

func (g *etcdGroup) proposeEntry(data []byte, isMembershipChange bool) (Position, bool) {
	if g.leadership == nil || g.node.Propose(data) != nil {
		return Position{}, false
	}
	g.drainLibrary(drainOptions{isMembershipChange: isMembershipChange})
	return Position{Index: g.log.getLastIndex(), Term: g.state.Term}, true
}

func (g *etcdGroup) Campaign() {
	g.reportApplied()
	g.stepLibrary(&raftpb.Message{Type: raftpb.MsgHup.Enum(), From: new(raft.LocalAppendThread)})
	g.drainLibrary(drainOptions{})
}

func (g *etcdGroup) ForgetLeader() {
	if g.role == RoleFollower && g.leader != 0 {
		g.stepLibrary(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum()})
		g.drainLibrary(drainOptions{})
	}
}

func (g *etcdGroup) StepDown() {
	if g.leadership != nil {
		g.resetLibrary()
	}
}

func (g *etcdGroup) GetNextCommitted() (Entry, bool) {
	if g.applied >= min(g.state.Commit, g.pending.writtenIndex) {
		return Entry{}, false
	}
	return g.log.getEntries(g.applied, g.applied+1)[0], true
}

func (g *etcdGroup) MarkApplied(members []keyspace.Replica) {
	if _, isCommitted := g.GetNextCommitted(); !isCommitted {
		panic(fmt.Sprintf("replica %d: entry %d is applied but not committed", g.id, g.applied+1))
	}
	g.applied++
	if members == nil {
		return
	}
	for _, change := range listLibraryChanges(g.members, members) {
		g.node.ApplyConfChange(change)
	}
	g.members = members
	g.drainLibrary(drainOptions{keepEmptyAppends: true})
	if g.leadership != nil {
		g.leadership.setMembers(members)
		g.leadership.isTransferring = g.node.BasicStatus().LeadTransferee != raft.None
	}
}

func (g *etcdGroup) CompactLog(index keyspace.LogIndex) {
	g.log.compactPrefix(min(index, g.applied))
}

func (g *etcdGroup) GetTerm(index keyspace.LogIndex) (keyspace.Term, bool) {
	return g.log.getTerm(index)
}

func (g *etcdGroup) GetPersisted(index keyspace.LogIndex) (HardState, []Entry) {
	state, entries := g.outputState, g.outputEntries
	state.Commit = max(state.Commit, g.applied)
	if len(entries) > 0 && index >= entries[0].Index {
		entries = entries[min(int(index+1-entries[0].Index), len(entries)):]
	}
	return state, slices.Clone(entries)
}

func (g *etcdGroup) GetStatus() Status {
	return Status{
		HardState: g.state, Role: g.role, Leader: g.leader,
		CompactedIndex: g.log.compacted.Index, LastIndex: g.log.getLastIndex(),
		IsTransferring: g.leadership != nil && g.leadership.isTransferring,
	}
}

func (g *etcdGroup) saveOutputState() {
	g.outputState, g.outputEntries = g.state, append(g.outputEntries[:0], g.log.getEntries(g.applied, g.log.getLastIndex())...)
}
