package stream

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
)

// testSender has the range ID of each append as its entry.
type testSender struct {
	*Sender[keyspace.RangeID]
	now        time.Time
	closed     []ClosedFrame[keyspace.RangeID]
	lastFrames [8]FrameNumber
}

func newTestSender() *testSender {
	s := &testSender{now: time.Unix(1000, 0)}
	s.Sender = NewSender(math.MaxUint64, func(frame ClosedFrame[keyspace.RangeID]) {
		frame.SentAt = s.now
		s.closed = append(s.closed, frame)
	})
	return s
}

func (s *testSender) addAppend(rangeID keyspace.RangeID, quorumSize int, nodes consensus.FollowerNodes) {
	frame := s.EnsureFrame(&nodes)
	*s.AddEntry(frame, 1, quorumSize, &s.lastFrames[rangeID]) = rangeID
	frame.EncodeAppend(&Append{RangeID: rangeID}, new(rangestate.WriteBatch), 0)
}

func (s *testSender) sendFrame(quorumSize int, nodes consensus.FollowerNodes) ClosedFrame[keyspace.RangeID] {
	s.addAppend(1, quorumSize, nodes)
	s.CloseFrames()
	return s.closed[len(s.closed)-1]
}

func (s *testSender) acknowledgeFrame(id FrameID, from keyspace.NodeID, followerIndex int) {
	s.Window.RecordAcknowledgement(from, &Message{FrameID: id, FollowerIndex: followerIndex, Body: AcceptedSet{}.Add(0)})
}

// requireDelivery takes the sync and the acknowledgements of the first two followers.
func (s *testSender) requireDelivery(t *testing.T, step string, expected ...bool) {
	t.Helper()
	var actual []bool
	s.Window.DeliverResponses(s.now, func(frame *SentFrame[keyspace.RangeID]) {
		actual = append(actual, frame.HasNewSync, frame.Accepted[0].Contains(0), frame.Accepted[1].Contains(0))
	})
	if !slices.Equal(actual, expected) {
		t.Fatalf("%s: the sync and the acknowledgements are %v, expected %v", step, actual, expected)
	}
}

func TestWindowDeliversEachResponseOnce(t *testing.T) {
	s, nodes := newTestSender(), consensus.FollowerNodes{2, 3}
	first, second := s.sendFrame(2, nodes), s.sendFrame(2, nodes)
	s.Window.RecordSync(first.SentFrame)
	s.acknowledgeFrame(first.ID, 3, 0)
	s.acknowledgeFrame(first.ID-1, 2, 0)
	s.acknowledgeFrame(second.ID+1, 2, 0)
	s.requireDelivery(t, "another node and unknown frames")
	s.acknowledgeFrame(first.ID, 3, 1)
	s.requireDelivery(t, "majority", true, false, true)
	s.acknowledgeFrame(first.ID, 3, 1)
	s.requireDelivery(t, "duplicate")
	s.acknowledgeFrame(first.ID, 2, 0)
	s.requireDelivery(t, "late follower", false, true, false)

	s.now = s.now.Add(2 * maxFrameAge)
	s.requireDelivery(t, "stalled disk")
	s.Window.RecordSync(second.SentFrame)
	s.requireDelivery(t, "overdue sync", true, false, false)
	s.acknowledgeFrame(second.ID, 2, 0)
	s.requireDelivery(t, "forgotten frame")
	if w := &s.Window; len(w.frames) != 0 || w.entryCount != 0 || w.NeedsTicks() {
		t.Errorf("the window still has %d frames and %d entries", len(w.frames), w.entryCount)
	}
}

func TestWindowWaitsForTheSmallestQuorumOfAFrame(t *testing.T) {
	s, nodes := newTestSender(), consensus.FollowerNodes{2, 3, 4, 5}
	large := s.sendFrame(3, nodes)
	s.addAppend(2, 2, nodes)
	mixed := s.sendFrame(3, nodes)
	s.Window.RecordSync(large.SentFrame)
	s.acknowledgeFrame(large.ID, 2, 0)
	s.requireDelivery(t, "two of five")
	s.acknowledgeFrame(large.ID, 3, 1)
	s.requireDelivery(t, "three of five", true, true, true)
	s.Window.RecordSync(mixed.SentFrame)
	s.acknowledgeFrame(mixed.ID, 2, 0)
	s.requireDelivery(t, "two of three voters", true, true, false)
}

func TestWindowKeepsAPinnedFrame(t *testing.T) {
	s := newTestSender()
	frame := s.sendFrame(2, consensus.FollowerNodes{2, 3})
	frame.PinCount++
	s.Window.RecordSync(frame.SentFrame)
	s.now = s.now.Add(2 * maxFrameAge)
	s.requireDelivery(t, "overdue sync", true, false, false)
	if len(s.Window.ListFrames()) != 1 || !s.Window.NeedsTicks() {
		t.Fatal("the window has forgotten a pinned frame")
	}
	frame.PinCount--
	s.requireDelivery(t, "released frame")
	if len(s.Window.ListFrames()) != 0 {
		t.Error("the window keeps a released frame")
	}
}

func TestSenderClosesOnlyTheFrameWithARangesEarlierEntry(t *testing.T) {
	s, first, second := newTestSender(), consensus.FollowerNodes{2, 3}, consensus.FollowerNodes{2, 4}
	requireClosed := func(step string, expected ...[]keyspace.RangeID) {
		t.Helper()
		var actual [][]keyspace.RangeID
		for _, frame := range s.closed {
			actual = append(actual, frame.Entries)
		}
		if s.closed = nil; !slices.EqualFunc(actual, expected, slices.Equal) {
			t.Fatalf("%s: the closed frames have the ranges %v, expected %v", step, actual, expected)
		}
	}
	s.addAppend(1, 2, first)
	s.addAppend(2, 2, second)
	s.addAppend(1, 2, first)
	requireClosed("second entry for the same followers")
	s.addAppend(1, 2, second)
	requireClosed("entry for other followers", []keyspace.RangeID{1, 1})
	s.addAppend(3, 2, first)
	s.CloseFrameOf(s.lastFrames[2])
	s.CloseFrameOf(s.lastFrames[1])
	requireClosed("log update", []keyspace.RangeID{2, 1})
	s.CloseFrames()
	requireClosed("end of the batch", []keyspace.RangeID{3})
}
