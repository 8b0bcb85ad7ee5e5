package raftwire

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/replication/stream"
)

// EnvelopeDecoder lets a simulated network read the payloads of all nodes. Its zero value is ready.
type EnvelopeDecoder struct {
	// frames holds the appends that acknowledgements refer to, without their data.
	frames map[stream.FrameID][]stream.Append
}

// DecodeEnvelopes returns the messages that payload stands for. It omits the acknowledgement of a frame that it has not seen. The entries may alias payload.
func (d *EnvelopeDecoder) DecodeEnvelopes(payload []byte) (envelopes []replica.Envelope, err error) {
	for reader := codec.NewReader(payload); reader.HasMore() && err == nil; {
		if rangeID, body := ReadEnvelopeHeader(&reader); rangeID == StreamRangeID {
			envelopes, err = d.decodeStreamMessage(envelopes, body)
		} else {
			envelopes = append(envelopes, replica.Envelope{Message: &consensus.Message{}})
			err = DecodeEnvelope(rangeID, body, &envelopes[len(envelopes)-1])
		}
	}
	return envelopes, err
}

func (d *EnvelopeDecoder) decodeStreamMessage(envelopes []replica.Envelope, body []byte) ([]replica.Envelope, error) {
	message, err := stream.DecodeMessage(body)
	if err != nil {
		return nil, err
	}
	if message.Kind == stream.MessageAcknowledgement {
		for i, a := range d.frames[message.FrameID] {
			if stream.AcceptedSet(message.Body).Contains(i) {
				envelopes = append(envelopes, replica.Envelope{})
				FillAcknowledgement(&envelopes[len(envelopes)-1], &consensus.Message{}, &a, message.FollowerIndex)
			}
		}
		return envelopes, nil
	}
	appends, err := new(stream.Decoder).DecodeFrame(message.Body)
	var kept []stream.Append
	for i := range appends {
		envelopes = append(envelopes, replica.Envelope{})
		FillAppend(&envelopes[len(envelopes)-1], &consensus.Message{}, &appends[i].Append, message.FollowerIndex)
		appends[i].Data = nil
		kept = append(kept, appends[i].Append)
	}
	if d.frames == nil {
		d.frames = map[stream.FrameID][]stream.Append{}
	}
	d.frames[message.FrameID] = kept
	return envelopes, err
}

// OmitRanges lets a simulated network remove the messages of some ranges from the payload of a Raft frame. The result has no stream's frame.
func OmitRanges(payload []byte, rangeIDs []keyspace.RangeID) (kept []byte, _ error) {
	for reader := codec.NewReader(payload); reader.HasMore(); {
		remaining := reader.GetRemaining()
		rangeID, body := ReadEnvelopeHeader(&reader)
		part := remaining[:len(remaining)-len(reader.GetRemaining())]
		if err := reader.GetError(); err != nil {
			return nil, err
		}
		if rangeID == StreamRangeID {
			envelopes, err := new(FrameExpander).ExpandFrame(body)
			if err == nil && len(envelopes) > 0 {
				part, err = OmitRanges(envelopes, rangeIDs)
			}
			if err != nil {
				return nil, err
			}
		}
		if !slices.Contains(rangeIDs, rangeID) {
			kept = append(kept, part...)
		}
	}
	return kept, nil
}
