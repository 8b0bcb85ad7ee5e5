package multiraft

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/stream"
)

func TestWindowDeliversEachResponseOnce(t *testing.T) {
	window, now := frameWindow{firstID: math.MaxUint64}, time.Unix(1000, 0)
	addFrame := func() (*sentFrame, stream.FrameID) {
		frame := window.newFrame(consensus.FollowerNodes{2, 3})
		frame.entries = append(frame.entries, sentEntry{})
		return frame, window.addFrame(frame, now)
	}
	acknowledge := func(id stream.FrameID, from keyspace.NodeID, followerIndex int) {
		window.recordAcknowledgement(from, &stream.Message{FrameID: id, FollowerIndex: followerIndex, Body: stream.AcceptedSet{}.Add(0)})
	}
	requireDelivery := func(step string, expected ...bool) {
		t.Helper()
		var actual []bool
		window.deliverResponses(now, func(frame *sentFrame) {
			actual = append(actual, frame.hasNewSync, frame.accepted[0].Contains(0), frame.accepted[1].Contains(0))
		})
		if !slices.Equal(actual, expected) {
			t.Fatalf("%s: the sync and the acknowledgements are %v, expected %v", step, actual, expected)
		}
	}
	first, firstID := addFrame()
	second, secondID := addFrame()
	window.recordSync(first)
	acknowledge(firstID, 3, 0)
	acknowledge(firstID-1, 2, 0)
	acknowledge(secondID+1, 2, 0)
	requireDelivery("another node and unknown frames")
	acknowledge(firstID, 3, 1)
	requireDelivery("majority", true, false, true)
	acknowledge(firstID, 3, 1)
	requireDelivery("duplicate")
	acknowledge(firstID, 2, 0)
	requireDelivery("late follower", false, true, false)

	now = now.Add(2 * maxFrameAge)
	requireDelivery("stalled disk")
	window.recordSync(second)
	requireDelivery("overdue sync", true, false, false)
	acknowledge(secondID, 2, 0)
	requireDelivery("forgotten frame")
	if len(window.frames) != 0 || window.entryCount != 0 || window.mayHoldResponses() {
		t.Errorf("the window still has %d frames and %d entries", len(window.frames), window.entryCount)
	}
}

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
