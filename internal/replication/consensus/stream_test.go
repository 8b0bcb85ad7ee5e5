package consensus

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// streamCounts counts the calls that took the stream's path.
type streamCounts struct{ taken, accepted, acknowledged atomic.Int64 }

// streamingGroup is a shadowedGroup whose core takes the stream's path wherever it can. The library sees only ordinary messages.
type streamingGroup struct{ shadowedGroup }

// streamingCore turns the results of the stream's methods into the equivalent Output.
type streamingCore struct {
	*Core
	counts *streamCounts
	// isOutputNext is set if TakeOutput directly follows Step.
	isOutputNext bool
	accepted     *Output
}

func (g *streamingGroup) announceOutput() { g.Group.(*streamingCore).isOutputNext = true }

func (c *streamingCore) Step(message *Message) {
	a := StreamAppend{Term: message.Term, Commit: message.Commit}
	switch {
	case message.Kind == MessageAppendResponse && !message.IsRejected && message.Index > 0:
		a.Leader, a.Followers[1], a.PreviousIndex = message.To, message.From, message.Index-1
		if c.HandleStreamAcknowledgement(&a, 1) {
			c.counts.acknowledged.Add(1)
			return
		}
	case message.Kind == MessageAppend && c.isOutputNext && len(message.Entries) == 1 && message.LogTerm == message.Term && !message.Entries[0].IsMembershipChange:
		a.Leader, a.Followers[1], a.PreviousIndex, a.Data = message.From, message.To, message.Index, message.Entries[0].Data
		if vote, isAccepted := c.AcceptStreamAppend(&a, 1); isAccepted {
			c.AppendStreamEntry(slices.Clone(a.Data))
			c.counts.accepted.Add(1)
			c.accepted = newStreamOutput(&a, vote)
			c.accepted.SyncedMessages = make([]Message, 1)
			a.FillAcknowledgement(&c.accepted.SyncedMessages[0], 1)
			return
		}
	}
	c.Core.Step(message)
}

func newStreamOutput(a *StreamAppend, vote keyspace.ReplicaID) *Output {
	var message Message
	a.FillMessage(&message, 0)
	return &Output{MustPersist: true, HardState: HardState{Term: a.Term, Vote: vote, Commit: a.Commit}, Entries: message.Entries}
}

func (c *streamingCore) TakeOutput(output *Output) {
	accepted := c.accepted
	if c.isOutputNext, c.accepted = false, nil; accepted != nil {
		*output = *accepted
		return
	}
	var a StreamAppend
	*output = Output{HardState: c.state}
	if c.PrepareStreamAppend(c.log.getLastIndex()-1, &a, new(FollowerNodes)) && !c.log.hasMembershipChange(a.PreviousIndex, a.PreviousIndex+1) {
		c.counts.taken.Add(1)
		a.Data = c.log.getEntries(a.PreviousIndex, a.PreviousIndex+1)[0].Data
		vote, syncToken := c.TakeStreamAppend(&a, len(a.Data))
		*output = *newStreamOutput(&a, vote)
		for index := range slices.DeleteFunc(slices.Clone(a.Followers[:]), func(id keyspace.ReplicaID) bool { return id == 0 }) {
			output.Messages = append(output.Messages, Message{})
			a.FillMessage(&output.Messages[index], index)
		}
		if output.SyncToken = syncToken; c.HasLeaderOutput() {
			var rest Output
			c.Core.TakeOutput(&rest)
			output.Messages, output.Reads = append(output.Messages, rest.Messages...), rest.Reads
		}
	} else if c.HasLeaderOutput() {
		c.Core.TakeOutput(output)
	}
}

func TestStreamAgreesWithLibraryAtEveryStep(t *testing.T) {
	var counts streamCounts
	t.Cleanup(func() {
		if taken, accepted, acknowledged := counts.taken.Load(), counts.accepted.Load(), counts.acknowledged.Load(); min(taken, accepted, acknowledged) == 0 {
			t.Errorf("the schedules took %d stream appends, accepted %d and acknowledged %d, expected some of each", taken, accepted, acknowledged)
		}
	})
	runSchedules(t, func(t *testing.T) func(Config) Group {
		return func(config Config) Group {
			core := &streamingCore{Core: newCore(config).(*Core), counts: &counts}
			return &streamingGroup{shadowedGroup{Group: core, t: t, oracle: newEtcdGroup(config), oracleTokens: map[uint64]uint64{}}}
		}
	})
}
