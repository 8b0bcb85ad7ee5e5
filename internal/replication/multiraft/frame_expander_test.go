package multiraft

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/stream"
)

func TestExpandingAFrameAllocatesNothing(t *testing.T) {
	var encoder stream.Encoder
	a := stream.Append{RangeID: 7, StreamAppend: consensus.StreamAppend{Leader: 1, Term: 6, PreviousIndex: 20, Data: rangestate.BeginWriteBatch(nil, 1)}}
	a.Followers[0] = 2
	encoder.AddAppend(&a, new(rangestate.WriteBatch))
	body := stream.AppendMessage(nil, &stream.Message{Kind: stream.MessageFrame, WorkerCount: 1, Body: encoder.FinishFrame(nil)})
	var expander frameExpander
	if count := testing.AllocsPerRun(10, func() {
		if envelopes, err := expander.expandFrame(body); err != nil || len(envelopes) == 0 {
			t.Fatalf("the frame expands to %x with error %v", envelopes, err)
		}
	}); count != 0 {
		t.Errorf("a frame takes %v allocations", count)
	}
}
