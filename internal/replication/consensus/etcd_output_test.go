package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// maxRetainedMessages bounds the message buffer that an idle group keeps.
const maxRetainedMessages = 4

// pendingOutput is what the next TakeOutput returns.
type pendingOutput struct {
	// writtenIndex ends the prefix of the log that earlier outputs covered.
	writtenIndex    keyspace.LogIndex
	messages        []Message
	snapshotTargets []keyspace.ReplicaID
}

type ownResponse struct {
	syncToken uint64
	message   *raftpb.Message
}

type drainOptions struct {
	// isMembershipChange marks the entry that was just proposed.
	isMembershipChange bool
	// keepEmptyAppends passes appends without entries, which probe for lost ones. Otherwise their only content is the commit index.
	keepEmptyAppends bool
}

// drainLibrary moves the library's state changes, entries and messages into the group.
func (g *etcdGroup) drainLibrary(options drainOptions) {
	for g.node.HasReady() {
		ready := g.node.Ready()
		for _, entry := range ready.Entries {
			index := keyspace.LogIndex(entry.GetIndex())
			g.pending.writtenIndex = min(g.pending.writtenIndex, index-1)
			g.log.appendEntry(Entry{
				Index: index, Term: keyspace.Term(entry.GetTerm()), Data: entry.GetData(),
				IsMembershipChange: options.isMembershipChange || entry.GetType() == membershipEntryType,
			})
		}
		if state := ready.HardState; state != nil {
			g.state = HardState{Term: keyspace.Term(state.GetTerm()), Vote: keyspace.ReplicaID(state.GetVote()), Commit: keyspace.LogIndex(state.GetCommit())}
		}
		if ready.SoftState != nil {
			g.setRole(ready.SoftState)
		}
		for _, message := range ready.Messages {
			g.routeMessage(message, options)
		}
	}
}

func (g *etcdGroup) setRole(state *raft.SoftState) {
	g.leader, g.leadership = keyspace.ReplicaID(state.Lead), nil
	switch state.RaftState {
	case raft.StateLeader:
		g.role, g.leadership = RoleLeader, newEtcdLeadership(g.id, g.members, g.log.getLastIndex()-1)
	case raft.StateFollower:
		g.role = RoleFollower
	default:
		g.role = RoleCandidate
	}
}

func (g *etcdGroup) routeMessage(message *raftpb.Message, options drainOptions) {
	switch messageType := message.GetType(); {
	case messageType == raftpb.MsgStorageApply:
	case messageType == raftpb.MsgStorageAppend:
		for _, response := range message.GetResponses() {
			g.routeMessage(response, options)
		}
	case messageType == raftpb.MsgSnap:
		g.addSnapshotTarget(keyspace.ReplicaID(message.GetTo()))
	case message.GetTo() != uint64(g.id):
		g.queueMessage(message, options)
	case messageType == raftpb.MsgAppResp || messageType == raftpb.MsgVoteResp:
		g.ownResponses = append(g.ownResponses, ownResponse{syncToken: g.lastSyncToken + 1, message: message})
	default:
		g.stepLibrary(message)
	}
}

func (g *etcdGroup) queueMessage(libraryMessage *raftpb.Message, options drainOptions) {
	entryCount := keyspace.LogIndex(len(libraryMessage.GetEntries()))
	if libraryMessage.GetType() == raftpb.MsgApp && entryCount == 0 && !options.keepEmptyAppends && !g.isMembershipChangePending() {
		return
	}
	message := convertFromLibraryMessage(libraryMessage)
	switch message.Kind {
	case MessageAppend:
		message.Entries = slices.Clone(g.log.getEntries(message.Index, message.Index+entryCount))
	case MessageHeartbeat:
		message.Context = g.leadership.lastReadContext
	case MessageAppendResponse, MessageHeartbeatResponse:
		message.Commit = g.state.Commit
	case MessagePreVote, MessagePreVoteResponse:
		term, _ := g.log.getTerm(g.state.Commit)
		message.Commit, message.Context = g.state.Commit, uint64(term)
	default:
	}
	g.pending.messages = append(g.pending.messages, message)
}

func (g *etcdGroup) TakeOutput(output *Output) {
	*output = Output{
		Messages: output.Messages[:0], SyncedMessages: output.SyncedMessages[:0], Reads: output.Reads[:0], SnapshotTargets: output.SnapshotTargets[:0],
	}
	if g.leadership != nil {
		g.queueHeartbeats()
		output.Reads = g.takeConfirmedReads(output.Reads)
		output.SnapshotTargets = append(output.SnapshotTargets, g.pending.snapshotTargets...)
	}
	output.HardState = g.state
	output.Entries = g.log.getEntries(g.pending.writtenIndex, g.log.getLastIndex())
	output.MustPersist = len(output.Entries) > 0 || g.state.Term != g.outputState.Term || g.state.Vote != g.outputState.Vote
	g.saveOutputState()

	messages := g.pending.messages
	for i := range messages {
		if requiresSync(messages[i].Kind) {
			output.SyncedMessages = append(output.SyncedMessages, messages[i])
		} else {
			output.Messages = append(output.Messages, messages[i])
		}
	}
	if count := len(g.ownResponses); count > 0 && g.ownResponses[count-1].syncToken > g.lastSyncToken {
		g.lastSyncToken++
		output.SyncToken = g.lastSyncToken
	}
	g.pending = pendingOutput{writtenIndex: g.log.getLastIndex()}
	if cap(messages) <= maxRetainedMessages {
		clear(messages)
		g.pending.messages = messages[:0]
	}
}

func (g *etcdGroup) MarkSynced(token uint64) {
	syncedCount := 0
	for ; syncedCount < len(g.ownResponses) && g.ownResponses[syncedCount].syncToken <= token; syncedCount++ {
		message := g.ownResponses[syncedCount].message
		if g.leadership != nil && message.GetType() == raftpb.MsgAppResp && keyspace.Term(message.GetTerm()) == g.state.Term {
			g.leadership.findMember(g.id).Match = keyspace.LogIndex(message.GetIndex())
		}
		g.stepLibrary(message)
		g.drainLibrary(drainOptions{})
	}
	g.ownResponses = slices.Delete(g.ownResponses, 0, syncedCount)
}
