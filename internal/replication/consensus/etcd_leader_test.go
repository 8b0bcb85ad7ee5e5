package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// etcdLeadership is the state that a leader keeps for one term.
//
// ReadIndex is implemented here and not by the library, which answers a sole voter before an entry of its term has committed,
// carries queued reads into a later term, and broadcasts once per request.
type etcdLeadership struct {
	members []memberState
	// inheritedIndex ends the entries of earlier terms.
	inheritedIndex keyspace.LogIndex
	// membershipIndex must be applied before the next membership change is proposed.
	membershipIndex keyspace.LogIndex
	reads           []pendingRead
	// lastReadContext goes into every heartbeat. A response that echoes it was sent after all reads up to it arrived.
	lastReadContext uint64
	needsHeartbeats bool
	isTransferring  bool
}

type memberState struct {
	Progress
	id                keyspace.ReplicaID
	isSnapshotPending bool
	readContext       uint64
}

// newEtcdLeadership relies on the inherited entries being durable, which they are because vote requests wait for a sync.
func newEtcdLeadership(id keyspace.ReplicaID, members []keyspace.Replica, inheritedIndex keyspace.LogIndex) *etcdLeadership {
	l := &etcdLeadership{inheritedIndex: inheritedIndex, membershipIndex: inheritedIndex}
	l.setMembers(members)
	l.findMember(id).Match = inheritedIndex
	return l
}

func (l *etcdLeadership) setMembers(members []keyspace.Replica) {
	states := make([]memberState, len(members))
	for i, member := range members {
		states[i].id = member.ID
		if state := l.findMember(member.ID); state != nil {
			states[i] = *state
		}
	}
	l.members = states
}

// findMember returns nil if l is nil or id is not a member.
func (l *etcdLeadership) findMember(id keyspace.ReplicaID) *memberState {
	if l == nil {
		return nil
	}
	for i := range l.members {
		if l.members[i].id == id {
			return &l.members[i]
		}
	}
	return nil
}

// isMembershipChangePending makes the leader announce each commit, because applying the change may end its leadership.
func (g *etcdGroup) isMembershipChangePending() bool {
	l := g.leadership
	return l != nil && l.membershipIndex > l.inheritedIndex && g.applied < l.membershipIndex
}

// recordResponse takes a message of the leader's own term.
func (g *etcdGroup) recordResponse(message *Message) {
	member := g.leadership.findMember(message.From)
	if member == nil {
		return
	}
	// Commit is not a maximum, because a member that restarts forgets commit indexes that it did not persist.
	switch message.Kind {
	case MessageAppendResponse:
		member.Commit = message.Commit
		if !message.IsRejected {
			member.Match = max(member.Match, message.Index)
		}
	case MessageHeartbeatResponse:
		member.Commit = message.Commit
		member.readContext = max(member.readContext, min(message.Context, g.leadership.lastReadContext))
	default:
	}
}

// probeCompactedPosition handles a member that reached the retained log without this leader, through a snapshot or by applying a split.
// The library would only ask for a snapshot again; an empty append makes the member acknowledge its log instead.
func (g *etcdGroup) probeCompactedPosition(response *Message) bool {
	member, compacted := g.leadership.findMember(response.From), g.log.compacted
	if member == nil || member.Match >= compacted.Index || response.Commit < compacted.Index {
		return false
	}
	g.pending.messages = append(g.pending.messages, Message{
		Kind: MessageAppend, From: g.id, To: member.id, Term: g.state.Term, Index: compacted.Index, LogTerm: compacted.Term, Commit: g.state.Commit,
	})
	return true
}

func (g *etcdGroup) RequestRead(round uint64) {
	if l := g.leadership; l != nil {
		l.lastReadContext++
		l.reads = append(l.reads, pendingRead{round: round, context: l.lastReadContext})
		l.needsHeartbeats = true
	}
}

func (g *etcdGroup) takeConfirmedReads(confirmed []ReadState) []ReadState {
	l := g.leadership
	if g.state.Commit <= l.inheritedIndex {
		return confirmed
	}
	descriptor := keyspace.Descriptor{Replicas: g.members}
	confirmedCount := 0
	for _, read := range l.reads {
		if !descriptor.HasQuorum(func(r keyspace.Replica) bool { return r.ID == g.id || l.findMember(r.ID).readContext >= read.context }) {
			break
		}
		confirmed = append(confirmed, ReadState{Round: read.round, Index: g.state.Commit})
		confirmedCount++
	}
	l.reads = slices.Delete(l.reads, 0, confirmedCount)
	return confirmed
}

func (g *etcdGroup) SendHeartbeats() {
	if g.leadership != nil {
		g.leadership.needsHeartbeats = true
	}
}

// queueHeartbeats sends one broadcast for all requests since the last TakeOutput.
func (g *etcdGroup) queueHeartbeats() {
	if g.leadership.needsHeartbeats {
		g.leadership.needsHeartbeats = false
		g.stepLibrary(&raftpb.Message{Type: raftpb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)})
		g.drainLibrary(drainOptions{})
	}
}

func (g *etcdGroup) TransferLeadership(to keyspace.ReplicaID) {
	if g.leadership != nil && to != g.id {
		g.node.TransferLeader(uint64(to))
		g.drainLibrary(drainOptions{keepEmptyAppends: true})
		g.leadership.isTransferring = g.node.BasicStatus().LeadTransferee != raft.None
	}
}

func (g *etcdGroup) ReportUnreachable(to keyspace.ReplicaID) {
	if g.leadership != nil && to != g.id {
		g.node.ReportUnreachable(uint64(to))
	}
}

func (g *etcdGroup) addSnapshotTarget(id keyspace.ReplicaID) {
	if member := g.leadership.findMember(id); member != nil && !member.isSnapshotPending {
		member.isSnapshotPending = true
		g.pending.snapshotTargets = append(g.pending.snapshotTargets, id)
	}
}

func (g *etcdGroup) ReportSnapshot(to keyspace.ReplicaID, isSuccess bool) {
	member := g.leadership.findMember(to)
	if member == nil {
		return
	}
	member.isSnapshotPending = false
	status := raft.SnapshotFailure
	if isSuccess {
		// The library resumes only on a heartbeat response.
		status, g.leadership.needsHeartbeats = raft.SnapshotFinish, true
	}
	g.node.ReportSnapshot(uint64(to), status)
}

func (g *etcdGroup) GetProgress(id keyspace.ReplicaID) Progress {
	member := g.leadership.findMember(id)
	switch {
	case member == nil:
		return Progress{}
	case id == g.id:
		return Progress{Match: member.Match, Commit: g.state.Commit}
	}
	return member.Progress
}
