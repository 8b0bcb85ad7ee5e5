package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/multiraft"
	"github.com/curlew-grid/tierkv/internal/replication/peer"
	"github.com/curlew-grid/tierkv/internal/replication/raftwire"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
)

// maxFramesPerPoll is far above any legitimate burst. Beyond it frames are multiplying, and the run would not end in real time.
const maxFramesPerPoll = 20_000

// raftMessage is a message that a node is sending.
type raftMessage struct {
	from, to *host
	replica.Envelope
}

// messageFilter sees every Raft message, and reports whether the frame that carries it is lost. It runs under the sender's locks, so it must not block.
type messageFilter func(raftMessage) (isLost bool)

// replicaKey identifies a replica for ever, since neither ID is reused.
type replicaKey struct {
	rangeID   keyspace.RangeID
	replicaID keyspace.ReplicaID
}

// acknowledgements is what a replica has told others to be durable, in the newest term in which it has told them anything.
type acknowledgements struct {
	term      keyspace.Term
	vote      keyspace.ReplicaID
	lastIndex keyspace.LogIndex
	// termStartTime is when the replica first sent one of these in the term.
	termStartTime time.Time
}

type replicaPair struct {
	from replicaKey
	to   keyspace.ReplicaID
}

type heartbeatRound struct {
	term    keyspace.Term
	context uint64
}

// messageState is what the simulator derives from Raft traffic.
type messageState struct {
	filters      []*messageFilter
	decoder      raftwire.EnvelopeDecoder
	acknowledged map[replicaKey]acknowledgements
	// heartbeats has the last one from each replica to each other.
	heartbeats map[replicaPair]heartbeatRound
	// replay is set during the fault "stale frames".
	replay *frameReplay
	// frameCount counts the frames since the last poll.
	frameCount int
}

func (c *cluster) addFilter(filter messageFilter) (remove func()) {
	c.filters = append(c.filters, &filter)
	return func() {
		c.filters = slices.DeleteFunc(c.filters, func(other *messageFilter) bool { return other == &filter })
	}
}

// inspectFrame records a frame's acknowledgements and reports whether a filter drops it.
func (c *cluster) inspectFrame(from, to *host, header, payload []byte) (isLost bool) {
	if c.frameCount++; c.frameCount == maxFramesPerPoll {
		c.process.Go(func() {
			c.failRun("the nodes sent %d frames within %s, the last from %s to %s", maxFramesPerPoll, pollInterval, from, to)
		})
	}
	if !peer.IsMessageFrame(header) {
		return false
	}
	envelopes, err := c.decoder.DecodeEnvelopes(payload)
	if err != nil {
		c.process.Go(func() { c.failRun("%s sent a malformed frame: %w", from, err) })
	}
	sender := c.machines[slices.Index(c.network.hosts, from)]
	for _, envelope := range envelopes {
		c.recordMessage(sender, envelope)
		c.checkHeartbeatContext(envelope)
		for _, filter := range c.filters {
			isLost = (*filter)(raftMessage{from, to, envelope}) || isLost
		}
	}
	return c.replay != nil && c.replay.observeFrame(c, from, to, slices.Concat(header, payload), envelopes) || isLost
}

func (c *cluster) recordMessage(sender *machine, envelope replica.Envelope) {
	message := envelope.Message
	key := replicaKey{envelope.RangeID, message.From}
	if message.Kind != consensus.MessageNotLeader && !sender.activeReplicas[key] {
		sender.activeReplicas[key] = true
		// A leader soon sends again whatever the replica has lost, so the next poll would be too late.
		c.process.Go(sender.checkAcknowledgements)
	}
	known := c.acknowledged[key]
	// The responses that one sync releases leave in any order.
	isLate := message.Term < known.term && c.process.Now().After(known.termStartTime)
	if isLate && c.replay != nil && c.damagedMachine == nil && message.Kind == consensus.MessageAppendResponse {
		term := message.Term
		c.process.Go(func() {
			c.failRun("replica %+v acknowledged an append of term %d after term %d", key, term, known.term)
		})
	}
	if message.Term < known.term || message.IsRejected {
		return
	}
	if message.Term > known.term {
		known = acknowledgements{term: message.Term, termStartTime: c.process.Now()}
	}
	vote := known.vote
	switch message.Kind {
	case consensus.MessageAppendResponse:
		known.lastIndex = max(known.lastIndex, message.Index)
	case consensus.MessageVote:
		vote = message.From
	case consensus.MessageVoteResponse:
		vote = message.To
	default:
		return
	}
	if earlier := known.vote; earlier != 0 && earlier != vote {
		term := message.Term
		c.process.Go(func() { c.failRun("replica %+v voted for both %d and %d in term %d", key, earlier, vote, term) })
	}
	known.vote = vote
	c.acknowledged[key] = known
}

// checkHeartbeatContext checks that a leader's contexts never fall. A late response would otherwise confirm a later read (I9).
func (c *cluster) checkHeartbeatContext(envelope replica.Envelope) {
	message := envelope.Message
	if message.Kind != consensus.MessageHeartbeat {
		return
	}
	if c.heartbeats == nil {
		c.heartbeats = map[replicaPair]heartbeatRound{}
	}
	pair := replicaPair{replicaKey{envelope.RangeID, message.From}, message.To}
	last, next := c.heartbeats[pair], heartbeatRound{message.Term, message.Context}
	c.heartbeats[pair] = next
	if next.term == last.term && next.context < last.context {
		c.process.Go(func() { c.failRun("replicas %+v have the heartbeat %+v after %+v", pair, next, last) })
	}
}

// checkAcknowledgements checks that no replica has lost a term, vote or entry that it acknowledged (I9).
// On a damaged disk a replica may have, as long as it sends nothing (I11). No leader may count more than a member has acknowledged in its term.
func (m *machine) checkAcknowledgements() {
	c := m.cluster
	manager, isRunning := m.getHost().(interface{ ListRaftStatuses() []multiraft.RaftStatus })
	if !isRunning {
		return
	}
	for _, status := range manager.ListRaftStatuses() {
		key := replicaKey{status.RangeID, status.ReplicaID}
		if err := c.acknowledged[key].checkStatus(status.Status); err != nil && (m != c.damagedMachine || m.activeReplicas[key]) {
			c.failRun("replica %d of range %d on %s %w", status.ReplicaID, status.RangeID, m.address, err)
		}
		for _, match := range status.Matches {
			if known := c.acknowledged[replicaKey{status.RangeID, match.ID}]; known.term < status.Term || known.term == status.Term && known.lastIndex < match.Index {
				c.failRun("the leader of range %d in term %d counts index %d for replica %d, which has acknowledged index %d in term %d",
					status.RangeID, status.Term, match.Index, match.ID, known.lastIndex, known.term)
			}
		}
	}
}

// checkStatus accepts any log in a later term, whose leader may have replaced entries.
func (a acknowledgements) checkStatus(status consensus.Status) error {
	switch {
	case status.Term > a.term:
		return nil
	case status.Term < a.term:
		return fmt.Errorf("is in term %d after it acknowledged term %d", status.Term, a.term)
	case a.vote != 0 && status.Vote != a.vote:
		return fmt.Errorf("has vote %d in term %d after it voted for %d", status.Vote, a.term, a.vote)
	case status.LastIndex < a.lastIndex:
		return fmt.Errorf("has last index %d in term %d after it acknowledged index %d", status.LastIndex, a.term, a.lastIndex)
	default:
		return nil
	}
}
