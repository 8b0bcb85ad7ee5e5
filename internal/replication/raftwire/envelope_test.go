package raftwire

import (
	"reflect"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/replication/stream"
)

func readEnvelope(reader *codec.Reader, envelope *replica.Envelope) error {
	rangeID, body := ReadEnvelopeHeader(reader)
	return DecodeEnvelope(rangeID, body, envelope)
}

func FuzzReadEnvelope(f *testing.F) {
	f.Add(AppendEnvelope(nil, &replica.Envelope{RangeID: 300, GroupID: 7, ReplicatedIndex: 9, Message: &consensus.Message{
		Kind: consensus.MessageAppend, From: 1, To: 2, Term: 6, Index: 10, Entries: []consensus.Entry{{Index: 11, Term: 6, Data: []byte("x")}},
	}}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		first, second := replica.Envelope{Message: &consensus.Message{}}, replica.Envelope{Message: &consensus.Message{}}
		if reader := codec.NewReader(payload); readEnvelope(&reader, &first) != nil {
			return
		}
		if reader := codec.NewReader(AppendEnvelope(nil, &first)); readEnvelope(&reader, &second) != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("envelope %+v became %+v", first.Message, second.Message)
		}
	})
}

func TestExpandingAFrameAllocatesNothing(t *testing.T) {
	var encoder stream.Encoder
	a := stream.Append{RangeID: 7, StreamAppend: consensus.StreamAppend{Leader: 1, Term: 6, PreviousIndex: 20, Data: rangestate.BeginWriteBatch(nil, 1)}}
	a.Followers[0] = 2
	encoder.AddAppend(&a, new(rangestate.WriteBatch))
	body := stream.AppendMessage(nil, &stream.Message{Kind: stream.MessageFrame, WorkerCount: 1, Body: encoder.FinishFrame(nil)})
	var expander FrameExpander
	if count := testing.AllocsPerRun(10, func() {
		if envelopes, err := expander.ExpandFrame(body); err != nil || len(envelopes) == 0 {
			t.Fatalf("the frame expands to %x with error %v", envelopes, err)
		}
	}); count != 0 {
		t.Errorf("a frame takes %v allocations", count)
	}
}
