package raftwire

import (
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/replication/stream"
)

// FrameExpander is the memory in which a frame becomes envelopes. A node with another worker count than its peers needs it for every frame.
type FrameExpander struct {
	decoder   stream.Decoder
	message   consensus.Message
	envelopes []byte
}

// ExpandFrame returns the envelopes that are equivalent to the frame in a stream's envelope, which are none for an acknowledgement.
// They are valid until the next call.
func (e *FrameExpander) ExpandFrame(body []byte) ([]byte, error) {
	message, err := stream.DecodeMessage(body)
	if err != nil || message.Kind != stream.MessageFrame {
		return nil, err
	}
	appends, err := e.decoder.DecodeFrame(message.Body)
	var envelope replica.Envelope
	e.envelopes = e.envelopes[:0]
	for i := range appends {
		FillAppend(&envelope, &e.message, &appends[i].Append, message.FollowerIndex)
		e.envelopes = AppendEnvelope(e.envelopes, &envelope)
	}
	return e.envelopes, err
}

// FillAppend overwrites envelope and message with the append of a frame, for one follower.
func FillAppend(envelope *replica.Envelope, message *consensus.Message, a *stream.Append, followerIndex int) {
	a.FillMessage(message, followerIndex)
	*envelope = replica.Envelope{RangeID: a.RangeID, GroupID: a.GroupID, ReplicatedIndex: a.ReplicatedIndex, Message: message}
}

// FillAcknowledgement overwrites envelope and message with the response of a follower that has accepted a.
func FillAcknowledgement(envelope *replica.Envelope, message *consensus.Message, a *stream.Append, followerIndex int) {
	a.FillAcknowledgement(message, followerIndex)
	envelope.RangeID, envelope.GroupID, envelope.ReplicatedIndex, envelope.Message, envelope.Configurations = a.RangeID, a.GroupID, 0, message, nil
}
