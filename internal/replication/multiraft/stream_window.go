package multiraft

import (
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/stream"
)

const (
	// A frame that exceeds these limits is forgotten. Its ranges then repeat their appends, as after any lost acknowledgement.
	maxWindowEntryCount = 1 << 15
	maxFrameAge         = 10 * time.Second
	maxSpareFrameCount  = 64
	// minResponseCount is the number of responses, the leader's own sync among them, below which a streamed entry cannot commit.
	minResponseCount = 2
	// maxResponseDelay is how long a single response waits for another. The entry may be in the log of a follower that never got the frame.
	maxResponseDelay = 20 * time.Millisecond
)

// sentEntry is what a leader keeps of an append in a frame. It has no Data.
type sentEntry struct {
	syncWaiter
	stream.Append
}

// sentFrame is a frame whose responses are incomplete.
type sentFrame struct {
	nodes   consensus.FollowerNodes
	entries []sentEntry
	sentAt  time.Time
	// accepted and hasNewSync are the responses that the replicas have yet to get.
	accepted   [consensus.MaxStreamFollowerCount]stream.AcceptedSet
	hasNewSync bool

	hasAnswered [consensus.MaxStreamFollowerCount]bool
	isSynced    bool
	// responseCount counts those, and deliveredCount the ones that the replicas have got.
	responseCount, deliveredCount int
	isOverdue, isQueued           bool
}

// frameWindow holds a worker's sent frames, whose IDs are consecutive.
// It collects their responses, so that one visit of a replica commits its entry.
type frameWindow struct {
	// firstID is that of frames[0]. It starts at a random value, so that no acknowledgement for an earlier process matches a frame.
	firstID stream.FrameID
	frames  []*sentFrame
	// overdueCount is the length of the prefix of frames that is older than maxResponseDelay.
	overdueCount int
	entryCount   int
	queued       []*sentFrame
	spares       []*sentFrame
}

// newFrame returns a frame without entries, for addFrame.
func (w *frameWindow) newFrame(nodes consensus.FollowerNodes) *sentFrame {
	last := len(w.spares) - 1
	if last < 0 {
		return &sentFrame{nodes: nodes}
	}
	frame := w.spares[last]
	w.spares, *frame = w.spares[:last], sentFrame{nodes: nodes, entries: frame.entries[:0], accepted: frame.accepted}
	return frame
}

// addFrame returns the ID under which the caller sends frame.
func (w *frameWindow) addFrame(frame *sentFrame, now time.Time) stream.FrameID {
	frame.sentAt = now
	w.frames, w.entryCount = append(w.frames, frame), w.entryCount+len(frame.entries)
	return w.firstID + stream.FrameID(len(w.frames)-1)
}

// recordAcknowledgement ignores an acknowledgement that is repeated, or whose frame is forgotten or went to another node.
func (w *frameWindow) recordAcknowledgement(from keyspace.NodeID, message *stream.Message) {
	offset, index := message.FrameID-w.firstID, message.FollowerIndex
	if offset >= stream.FrameID(len(w.frames)) {
		return
	}
	if frame := w.frames[offset]; frame.nodes[index] == from && !frame.hasAnswered[index] {
		frame.hasAnswered[index], frame.accepted[index] = true, append(frame.accepted[index], message.Body...)
		frame.responseCount++
		w.queueIfDue(frame)
	}
}

func (w *frameWindow) recordSync(frame *sentFrame) {
	frame.isSynced, frame.hasNewSync = true, true
	frame.responseCount++
	w.queueIfDue(frame)
}

func (w *frameWindow) queueIfDue(frame *sentFrame) {
	if !frame.isQueued && frame.responseCount > frame.deliveredCount && (frame.responseCount >= minResponseCount || frame.isOverdue) {
		frame.isQueued, w.queued = true, append(w.queued, frame)
	}
}

// deliverResponses calls deliver for each frame whose new responses are due, and then forgets the frames that need no more. deliver may add frames.
func (w *frameWindow) deliverResponses(now time.Time, deliver func(*sentFrame)) {
	for ; w.overdueCount < len(w.frames) && now.Sub(w.frames[w.overdueCount].sentAt).Abs() >= maxResponseDelay; w.overdueCount++ {
		frame := w.frames[w.overdueCount]
		frame.isOverdue = true
		w.queueIfDue(frame)
	}
	for _, frame := range w.queued {
		deliver(frame)
		frame.isQueued, frame.hasNewSync, frame.deliveredCount = false, false, frame.responseCount
		for i := range frame.accepted {
			frame.accepted[i] = frame.accepted[i][:0]
		}
	}
	w.queued = slices.Delete(w.queued, 0, len(w.queued))
	count := 0
	for ; count < len(w.frames) && w.canForget(w.frames[count], now); count++ {
		frame := w.frames[count]
		w.entryCount -= len(frame.entries)
		if clear(frame.entries); len(w.spares) < maxSpareFrameCount {
			w.spares = append(w.spares, frame)
		}
	}
	w.firstID, w.frames, w.overdueCount = w.firstID+stream.FrameID(count), slices.Delete(w.frames, 0, count), max(w.overdueCount-count, 0)
}

// canForget is false until the replicas have got the leader's own sync, which nothing would repeat.
func (w *frameWindow) canForget(frame *sentFrame, now time.Time) bool {
	if !frame.isSynced || frame.deliveredCount < frame.responseCount {
		return false
	}
	return frame.hasAllResponses() || w.entryCount > maxWindowEntryCount || now.Sub(frame.sentAt).Abs() > maxFrameAge
}

func (f *sentFrame) hasAllResponses() bool {
	for i, nodeID := range f.nodes {
		if nodeID != 0 && !f.hasAnswered[i] {
			return false
		}
	}
	return f.isSynced
}

// mayHoldResponses reports whether deliverResponses may have work at a later time even without another response.
func (w *frameWindow) mayHoldResponses() bool { return w.overdueCount < len(w.frames) }
