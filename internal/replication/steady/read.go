package steady

import (
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
)

// A log runs one ReadIndex round at a time with the ordinary heartbeats, so a get visits one replica once.

// StartRead is Replica.HandleCall for a log with IsOpenLeader. A refusal has no effect.
func (t *Table) StartRead(l *Log, call *kv.Call) (isStarted bool) {
	switch {
	case call.Kind != kv.KindGet || call.IsReverse || l.hasFlag(flagRead):
		return false
	case !l.state.Span.Contains(call.Key) || !t.hasHealthyQuorum(l):
		return false
	}
	l.flags |= flagRead
	l.read = pendingRead{call: call, startTick: uint32(t.tickCount), confirmers: 1 << consensus.OwnMatchIndex}
	l.state.ReadContext++
	progress := &l.state.Progress
	for i, follower := range progress.Followers[:progress.FollowerCount] {
		t.sendMessage(l, l.state.Nodes[i], consensus.Message{
			Kind: consensus.MessageHeartbeat, To: follower,
			Commit: min(progress.Match[i], l.state.Commit), Context: l.state.ReadContext,
		})
	}
	return true
}

func (t *Table) sendMessage(l *Log, to keyspace.NodeID, message consensus.Message) {
	t.message = message
	t.message.From, t.message.Term = l.state.ID, l.state.Term
	t.envelope.RangeID, t.envelope.GroupID = l.rangeID, l.state.GroupID
	t.envelope.ReplicatedIndex = l.state.ReplicatedIndex
	t.Host.SendHeartbeat(to, &t.envelope)
}

func (l *Log) hasConfirmedRead() bool {
	return l.hasFlag(flagRead) && l.state.Progress.HasQuorum(l.read.confirmers)
}

func (l *Log) takeRead() *kv.Call {
	call := l.read.call
	l.read = pendingRead{}
	l.flags &^= flagRead
	return call
}

// HandleMessage is Replica.HandleMessage for a heartbeat or its response, in a log that may be nil or closed.
// A refusal has no effect.
func (t *Table) HandleMessage(l *Log, from keyspace.NodeID, envelope *replica.Envelope) (isHandled bool) {
	switch message := envelope.Message; {
	case !l.IsOpen() || len(envelope.Configurations) > 0:
		return false
	case message.Term != l.state.Term || message.To != l.state.ID || envelope.GroupID != l.state.GroupID:
		return false
	case l.isLeader():
		return message.Kind == consensus.MessageHeartbeatResponse && t.recordConfirmation(l, message)
	default:
		return message.Kind == consensus.MessageHeartbeat && t.answerHeartbeat(l, from, envelope)
	}
}

func (t *Table) answerHeartbeat(l *Log, from keyspace.NodeID, envelope *replica.Envelope) (isAnswered bool) {
	message := envelope.Message
	if message.From != l.state.Leader || message.Commit > l.state.LastIndex {
		return false
	}
	l.state.Commit = max(l.state.Commit, message.Commit)
	l.state.ReplicatedIndex = max(l.state.ReplicatedIndex, envelope.ReplicatedIndex)
	t.sendMessage(l, from, consensus.Message{
		Kind: consensus.MessageHeartbeatResponse, To: l.state.Leader, Commit: l.state.Commit, Context: message.Context,
	})
	return true
}

func (t *Table) recordConfirmation(l *Log, response *consensus.Message) (isRecorded bool) {
	if response.From == 0 || response.From == l.state.ID {
		return false
	}
	index, isFollower := l.state.Progress.FindMember(response.From, l.state.ID)
	// A response with another context was sent before the read arrived.
	if isFollower && l.hasFlag(flagRead) && response.Context == l.state.ReadContext {
		l.read.confirmers |= 1 << index
		if l.hasConfirmedRead() {
			t.markUrgent(l)
		}
	}
	return isFollower
}
