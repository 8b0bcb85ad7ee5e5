package stream

import (
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
)

const (
	// A frame that exceeds these limits is forgotten. Its ranges then repeat their appends, as after any lost
	// acknowledgement.
	maxWindowEntryCount = 1 << 15
	maxFrameAge         = 10 * time.Second
	maxSpareFrameCount  = 64
	// MinResponseCount is the number of responses, the leader's own sync among them, below which no entry of a frame can
	// commit.
	MinResponseCount = 2
	// maxResponseDelay is how long responses wait for further ones. An entry may be in the log of a follower that never
	// got the frame.
	maxResponseDelay = 20 * time.Millisecond
)

// SentFrame is a frame whose responses are incomplete. An Entry is what the leader keeps of one append.
type SentFrame[Entry any] struct {
	Nodes   consensus.FollowerNodes
	Entries []Entry
	SentAt  time.Time
	// Tags is memory for the owner's entries.
	Tags []uint32
	// PinCount keeps the frame in its window while it is above zero.
	PinCount int
	// Accepted, HasNewAnswer and HasNewSync are the responses that the ranges have yet to get.
	Accepted     [consensus.MaxStreamFollowerCount]AcceptedSet
	HasNewAnswer [consensus.MaxStreamFollowerCount]bool
	HasNewSync   bool

	hasAnswered [consensus.MaxStreamFollowerCount]bool
	isSynced    bool
	// responseCount counts those, and deliveredCount the ones that the ranges have got.
	responseCount, deliveredCount int
	// quorumSize is the least number of responses that commits an entry.
	quorumSize          int
	isOverdue, isQueued bool
}

// CountDelivered returns the number of responses that the ranges got before the new ones.
func (f *SentFrame[Entry]) CountDelivered() int { return f.deliveredCount }

// CountNewResponses returns the number of responses that the ranges have yet to get.
func (f *SentFrame[Entry]) CountNewResponses() int { return f.responseCount - f.deliveredCount }

// HasNewQuorum reports whether the new responses are the first that can commit an entry.
func (f *SentFrame[Entry]) HasNewQuorum() bool {
	return f.deliveredCount < f.quorumSize && f.responseCount >= f.quorumSize
}

// HasAllResponses reports whether the leader has synced the frame and every follower has answered it.
func (f *SentFrame[Entry]) HasAllResponses() bool {
	for i, nodeID := range f.Nodes {
		if nodeID != 0 && !f.hasAnswered[i] {
			return false
		}
	}
	return f.isSynced
}

// Window holds a worker's sent frames, whose IDs are consecutive.
// It collects their responses, so that one visit of a range commits its entry.
type Window[Entry any] struct {
	// firstID is that of frames[0].
	firstID FrameID
	frames  []*SentFrame[Entry]
	// overdueCount is the length of the prefix of frames that is older than maxResponseDelay.
	overdueCount int
	entryCount   int
	queued       []*SentFrame[Entry]
	spares       []*SentFrame[Entry]
}

// ListFrames returns the frames, oldest first. The slice is valid until the window changes.
func (w *Window[Entry]) ListFrames() []*SentFrame[Entry] { return w.frames }

// newFrame returns a frame without entries, for addFrame. The unused capacity of its Entries is zero.
func (w *Window[Entry]) newFrame(nodes *consensus.FollowerNodes, quorumSize int) *SentFrame[Entry] {
	last := len(w.spares) - 1
	if last < 0 {
		return &SentFrame[Entry]{Nodes: *nodes, quorumSize: quorumSize}
	}
	frame := w.spares[last]
	w.spares = w.spares[:last]
	*frame = SentFrame[Entry]{
		Nodes: *nodes, quorumSize: quorumSize, Entries: frame.Entries[:0], Tags: frame.Tags[:0], Accepted: frame.Accepted,
	}
	return frame
}

// addFrame returns the ID under which the caller sends frame.
func (w *Window[Entry]) addFrame(frame *SentFrame[Entry]) FrameID {
	w.frames = append(w.frames, frame)
	w.entryCount += len(frame.Entries)
	return w.firstID + FrameID(len(w.frames)-1)
}

// RecordAcknowledgement ignores an acknowledgement that is repeated, or whose frame is forgotten or went to another
// node.
func (w *Window[Entry]) RecordAcknowledgement(from keyspace.NodeID, message *Message) {
	offset, index := message.FrameID-w.firstID, message.FollowerIndex
	if offset >= FrameID(len(w.frames)) {
		return
	}
	if frame := w.frames[offset]; frame.Nodes[index] == from && !frame.hasAnswered[index] {
		frame.hasAnswered[index], frame.HasNewAnswer[index] = true, true
		frame.Accepted[index] = append(frame.Accepted[index], message.Body...)
		frame.responseCount++
		w.queueIfDue(frame)
	}
}

// RecordSync follows the leader's own sync of frame.
func (w *Window[Entry]) RecordSync(frame *SentFrame[Entry]) {
	frame.isSynced, frame.HasNewSync = true, true
	frame.responseCount++
	w.queueIfDue(frame)
}

func (w *Window[Entry]) queueIfDue(frame *SentFrame[Entry]) {
	isDue := frame.responseCount >= frame.quorumSize || frame.isOverdue
	if isDue && !frame.isQueued && frame.CountNewResponses() > 0 {
		frame.isQueued = true
		w.queued = append(w.queued, frame)
	}
}

// DeliverResponses calls deliver for each frame whose new responses are due, and then forgets the frames that need no
// more. deliver may add frames.
func (w *Window[Entry]) DeliverResponses(now time.Time, deliver func(*SentFrame[Entry])) {
	for w.overdueCount < len(w.frames) && now.Sub(w.frames[w.overdueCount].SentAt).Abs() >= maxResponseDelay {
		frame := w.frames[w.overdueCount]
		frame.isOverdue = true
		w.queueIfDue(frame)
		w.overdueCount++
	}
	for _, frame := range w.queued {
		deliver(frame)
		frame.isQueued, frame.HasNewSync = false, false
		frame.deliveredCount = frame.responseCount
		for i := range frame.Accepted {
			frame.Accepted[i] = frame.Accepted[i][:0]
			frame.HasNewAnswer[i] = false
		}
	}
	w.queued = slices.Delete(w.queued, 0, len(w.queued))
	w.forgetFrames(now)
}

func (w *Window[Entry]) forgetFrames(now time.Time) {
	count := 0
	for ; count < len(w.frames) && w.canForget(w.frames[count], now); count++ {
		frame := w.frames[count]
		w.entryCount -= len(frame.Entries)
		clear(frame.Entries)
		if len(w.spares) < maxSpareFrameCount {
			w.spares = append(w.spares, frame)
		}
	}
	w.firstID += FrameID(count)
	w.frames = slices.Delete(w.frames, 0, count)
	w.overdueCount = max(w.overdueCount-count, 0)
}

// canForget is false until the ranges have got the leader's own sync, which nothing would repeat.
func (w *Window[Entry]) canForget(frame *SentFrame[Entry], now time.Time) bool {
	if !frame.isSynced || frame.CountNewResponses() > 0 || frame.PinCount > 0 {
		return false
	}
	return frame.HasAllResponses() || w.entryCount > maxWindowEntryCount || now.Sub(frame.SentAt).Abs() > maxFrameAge
}

// NeedsTicks reports whether a frame is pinned, or DeliverResponses may have work later without another response.
func (w *Window[Entry]) NeedsTicks() bool {
	isPinned := func(frame *SentFrame[Entry]) bool { return frame.PinCount > 0 }
	return w.overdueCount < len(w.frames) || slices.ContainsFunc(w.frames, isPinned)
}
