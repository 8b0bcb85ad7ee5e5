package stream

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
)

// maxOpenFrameCount bounds the search for a frame. The ranges with further sets of followers use envelopes.
const maxOpenFrameCount = 16

// FrameNumber names the open frame that has a range's last entry. A repeated value only closes a frame early.
type FrameNumber uint16

// ClosedFrame is a frame that its owner logs and sends. Body and Votes are valid until the next frame is closed.
type ClosedFrame[Entry any] struct {
	*SentFrame[Entry]
	ID    FrameID
	Body  []byte
	Votes Votes
}

// OpenFrame collects the entries for one set of followers.
type OpenFrame[Entry any] struct {
	nodes consensus.FollowerNodes
	// Sent is nil while the frame is empty.
	Sent    *SentFrame[Entry]
	number  FrameNumber
	encoder Encoder
	votes   Votes
}

// Sender is the leaders' side of a worker's replication streams. The entries of one range leave it in log order.
type Sender[Entry any] struct {
	Window     Window[Entry]
	frames     []OpenFrame[Entry]
	lastNumber FrameNumber
	compressed []byte
	sendFrame  func(ClosedFrame[Entry])
}

// NewSender returns a sender that passes each closed frame to sendFrame, which sets its SentAt.
// firstID is random, so that no acknowledgement for an earlier process matches a frame.
func NewSender[Entry any](firstID FrameID, sendFrame func(ClosedFrame[Entry])) *Sender[Entry] {
	return &Sender[Entry]{Window: Window[Entry]{firstID: firstID}, sendFrame: sendFrame}
}

// EnsureFrame returns the open frame for nodes, or nil if too many are open. It is valid until the next call.
func (s *Sender[Entry]) EnsureFrame(nodes *consensus.FollowerNodes) *OpenFrame[Entry] {
	for i := range s.frames {
		if consensus.AreEqualIDs(&s.frames[i].nodes, nodes) {
			return &s.frames[i]
		}
	}
	if len(s.frames) == maxOpenFrameCount {
		return nil
	}
	// Growing within the capacity reuses the buffers of an earlier frame.
	s.frames = slices.Grow(s.frames, 1)[:len(s.frames)+1]
	frame := &s.frames[len(s.frames)-1]
	frame.nodes = *nodes
	return frame
}

// AddEntry extends frame by a zero entry for an append of dataSize bytes, which quorumSize responses can commit.
// lastNumber belongs to the entry's range. OpenFrame.EncodeAppend must follow.
func (s *Sender[Entry]) AddEntry(frame *OpenFrame[Entry], dataSize, quorumSize int, lastNumber *FrameNumber) *Entry {
	if len(s.frames) > 1 && (frame.Sent == nil || frame.number != *lastNumber) {
		s.CloseFrameOf(*lastNumber)
	}
	if !frame.encoder.HasCapacity(dataSize) {
		s.closeFrame(frame)
	}
	if frame.Sent == nil {
		s.startFrame(frame, quorumSize)
	}
	*lastNumber = frame.number
	sent := frame.Sent
	sent.quorumSize = min(sent.quorumSize, quorumSize)
	if len(sent.Entries) == cap(sent.Entries) {
		sent.Entries = slices.Grow(sent.Entries, 1)
	}
	sent.Entries = sent.Entries[:len(sent.Entries)+1]
	return &sent.Entries[len(sent.Entries)-1]
}

// startFrame gives frame a number that no other open frame has.
func (s *Sender[Entry]) startFrame(frame *OpenFrame[Entry], quorumSize int) {
	s.lastNumber++
	for s.findFrame(s.lastNumber) != nil {
		s.lastNumber++
	}
	frame.number = s.lastNumber
	frame.Sent = s.Window.newFrame(&frame.nodes, quorumSize)
}

// EncodeAppend copies the append of the last AddEntry into the frame. batch stands for its Data, and vote is the
// leader's.
func (f *OpenFrame[Entry]) EncodeAppend(a *Append, batch *rangestate.WriteBatch, vote keyspace.ReplicaID) {
	f.encoder.AddAppend(a, batch)
	f.votes = f.votes.AddAccepted(vote)
}

func (s *Sender[Entry]) findFrame(number FrameNumber) *OpenFrame[Entry] {
	for i := range s.frames {
		if frame := &s.frames[i]; frame.number == number && frame.Sent != nil {
			return frame
		}
	}
	return nil
}

// CloseFrameOf precedes a range's log update or append outside the frames, which must follow its entries in them.
func (s *Sender[Entry]) CloseFrameOf(lastNumber FrameNumber) {
	if frame := s.findFrame(lastNumber); frame != nil {
		s.closeFrame(frame)
	}
}

// CloseFrames ends each batch of events.
func (s *Sender[Entry]) CloseFrames() {
	for i := range s.frames {
		if frame := &s.frames[i]; frame.Sent != nil {
			s.closeFrame(frame)
		}
	}
	s.frames = s.frames[:0]
}

func (s *Sender[Entry]) closeFrame(frame *OpenFrame[Entry]) {
	s.compressed = frame.encoder.FinishFrame(s.compressed[:0])
	id := s.Window.addFrame(frame.Sent)
	s.sendFrame(ClosedFrame[Entry]{SentFrame: frame.Sent, ID: id, Body: s.compressed, Votes: frame.votes})
	frame.Sent = nil
	frame.votes = frame.votes[:0]
}
