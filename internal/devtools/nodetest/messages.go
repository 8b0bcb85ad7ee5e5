package nodetest

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/peer"
	"github.com/curlew-grid/tierkv/internal/replication/raftwire"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
)

// RaftMessage is a message that one running node sends to another.
type RaftMessage struct {
	From, To *Member
	replica.Envelope
}

// MessageFilter reports whether the frame that carries a message is lost. It runs under the sender's locks, so it must not block or call a node.
type MessageFilter func(RaftMessage) (isLost bool)

// AddFilter passes every Raft message to filter until remove is called. Node heartbeats and method calls always arrive.
func (c *Cluster) AddFilter(filter MessageFilter) (remove func()) {
	c.filters = append(c.filters, &filter)
	return func() {
		c.filters = slices.DeleteFunc(c.filters, func(other *MessageFilter) bool { return other == &filter })
	}
}

func (c *Cluster) isFrameLost(from, to *Member, header, payload []byte) (isLost bool) {
	if len(c.filters) == 0 || !peer.IsMessageFrame(header) {
		return false
	}
	envelopes, err := c.decoder.DecodeEnvelopes(payload)
	c.RequireNoError(err)
	for _, envelope := range envelopes {
		for _, filter := range c.filters {
			isLost = (*filter)(RaftMessage{from, to, envelope}) || isLost
		}
	}
	return isLost
}

// StopRanges takes the quorum from ranges. Unlike a filter, it spares the other messages in their frames.
func (c *Cluster) StopRanges(rangeIDs ...keyspace.RangeID) { c.stoppedRanges = rangeIDs }

func (c *Cluster) omitStoppedRanges(header, payload []byte) (_, _ []byte) {
	if len(c.stoppedRanges) == 0 || !peer.IsMessageFrame(header) {
		return header, payload
	}
	payload, err := raftwire.OmitRanges(payload, c.stoppedRanges)
	c.RequireNoError(err)
	return peer.ResealHeader(header, payload), payload
}
