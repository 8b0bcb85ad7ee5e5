package raftwire

import (
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
)

func addHeartbeats(outbox *Outbox, nodeIDs ...keyspace.NodeID) {
	for _, nodeID := range nodeIDs {
		message := &consensus.Message{Kind: consensus.MessageHeartbeat, From: 1, To: 2, Term: 6}
		outbox.AddEnvelope(nodeID, &replica.Envelope{RangeID: 7, Message: message})
	}
}

func TestHeartbeatsWaitOnlyAmongConcurrentWrites(t *testing.T) {
	start := time.Unix(1000, 0)
	for _, test := range []struct {
		name            string
		entryCount      int
		frameAge, delay time.Duration
		isSent          bool
	}{
		{"lone caller", 1, 0, 0, true},
		{"writes have stopped", minBusyEntryCount, busyDuration + 1, 0, true},
		{"busy", minBusyEntryCount, 0, MaxHeartbeatDelay - 1, false},
		{"busy, but due", minBusyEntryCount, 0, MaxHeartbeatDelay, true},
		{"clock has jumped back", minBusyEntryCount, 0, -time.Millisecond, true},
	} {
		var heartbeats HeartbeatOutbox
		isSent := false
		send := func(keyspace.NodeID, []byte) { isSent = true }
		heartbeats.ObserveFrame(start.Add(-test.frameAge), test.entryCount)
		addHeartbeats(&heartbeats.Outbox, 2)
		heartbeats.SendDue(start, send)
		heartbeats.SendDue(start.Add(test.delay), send)
		if isSent != test.isSent || heartbeats.GetDueTime().IsZero() != isSent {
			t.Errorf("%s: isSent is %t with the due time %v, expected %t", test.name, isSent, heartbeats.GetDueTime(), test.isSent)
		}
	}
}

func TestHeartbeatsJoinOnlyThePayloadsOfTheirNodes(t *testing.T) {
	var heartbeats HeartbeatOutbox
	var other Outbox
	addHeartbeats(&heartbeats.Outbox, 2, 3, 4)
	addHeartbeats(&other, 3, 5)
	heartbeats.MoveTo(&other)
	heartbeats.ReleaseTo(&other, 4)
	heartbeats.ReleaseTo(&other, 6)
	var receivers []keyspace.NodeID
	send := func(to keyspace.NodeID, payload []byte) {
		envelopes, err := new(EnvelopeDecoder).DecodeEnvelopes(payload)
		if err != nil {
			t.Fatal(err)
		}
		receivers = append(receivers, slices.Repeat([]keyspace.NodeID{to}, len(envelopes))...)
	}
	other.SendAll(send)
	heartbeats.SendAll(send)
	if expected := []keyspace.NodeID{3, 3, 5, 4, 2}; !slices.Equal(receivers, expected) {
		t.Errorf("the envelopes went to the nodes %v, expected %v", receivers, expected)
	}
}
