package multiraft

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/prefetch"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/replication/stream"
)

// maxOpenFrameCount bounds the search for a frame. The ranges with further sets of followers use envelopes.
const maxOpenFrameCount = 16

// openFrame collects the entries for one set of followers.
type openFrame struct {
	sent    *sentFrame
	encoder stream.Encoder
	votes   stream.Votes
}

// streamSender is the leaders' side of a worker's replication streams. No frame stays open after its batch.
type streamSender struct {
	frames []openFrame
	// epoch counts the calls of closeFrames. A repeated value only closes frames early.
	epoch  uint16
	window frameWindow

	next       stream.Append
	batch      rangestate.WriteBatch
	nodes      consensus.FollowerNodes
	compressed []byte
}

// streamEntry moves a leader's open batch to a frame, if that is all that it has to log and to append.
func (w *worker) streamEntry(s *hostedReplica) (isStreamed bool) {
	if !s.replica.HasStreamableBatch() {
		return false
	}
	frame := w.prepareAppend(s)
	if frame != nil {
		s.replica.ParseOpenBatch(&w.sender.batch)
		w.addAppend(s, frame, &w.sender.batch)
	}
	return frame != nil
}

// proposePuts follows Replica.AdmitPuts. Among many ranges, one without pending writes is unlikely to get more in this batch,
// so its puts go straight to a frame.
func (w *worker) proposePuts(s *hostedReplica, call *kv.Call, puts *replica.PutRun) {
	var frame *openFrame
	if w.isUncached() && !s.isDirty && !s.replica.HasPendingWrites() && puts.Batch.Size <= stream.MaxDataBytes/2 {
		frame = w.prepareAppend(s)
	}
	if frame == nil {
		s.replica.BatchPuts(call, puts)
		return
	}
	s.replica.AddStreamedPuts(call, puts)
	w.addAppend(s, frame, &puts.Batch)
	if s.isDirty || s.replica.HasOutput() {
		s.ScheduleProcessing()
	} else {
		w.finishLogs(s, s.replica.FinishEvents(&w.scratch))
	}
}

// prepareAppend returns the frame for the replica's next entry, or nil if it must take the ordinary path.
func (w *worker) prepareAppend(s *hostedReplica) *openFrame {
	if !s.replica.PrepareStreamAppend(&w.sender.next, &w.sender.nodes) {
		return nil
	}
	return w.sender.ensureFrame()
}

// addAppend proposes batch as the entry of the last prepareAppend.
func (w *worker) addAppend(s *hostedReplica, frame *openFrame, batch *rangestate.WriteBatch) {
	sender := &w.sender
	a := &sender.next
	// An earlier entry of the range may be in another frame.
	if !frame.encoder.HasCapacity(batch.Size) || len(sender.frames) > 1 && s.streamEpoch == sender.epoch {
		w.closeFrames()
		frame = sender.ensureFrame()
	}
	frame.encoder.AddAppend(a, batch)
	vote, token := s.replica.TakeStreamAppend(a, batch, &w.scratch)
	frame.votes = frame.votes.AddAccepted(vote)
	frame.sent.entries = append(frame.sent.entries, sentEntry{syncWaiter{s, token}, *a})
	s.streamEpoch = sender.epoch
	s.recordPersisted(a.PreviousIndex + 1)
}

// ensureFrame returns the open frame for sender.nodes, or nil if too many are open.
func (sender *streamSender) ensureFrame() *openFrame {
	for i := range sender.frames {
		if consensus.AreEqualIDs(&sender.frames[i].sent.nodes, &sender.nodes) {
			return &sender.frames[i]
		}
	}
	if len(sender.frames) == maxOpenFrameCount {
		return nil
	}
	// Growing within the capacity reuses the buffers of an earlier frame.
	sender.frames = slices.Grow(sender.frames, 1)[:len(sender.frames)+1]
	frame := &sender.frames[len(sender.frames)-1]
	frame.sent, frame.votes = sender.window.newFrame(sender.nodes), frame.votes[:0]
	return frame
}

// closeOwnFrame precedes a replica's log update or append outside the frames, which must follow its entries in them.
func (s *hostedReplica) closeOwnFrame() {
	if s.streamEpoch == s.worker.sender.epoch {
		s.worker.closeFrames()
	}
}

// closeFrames adds the open frames to the WAL record and to the outbox.
func (w *worker) closeFrames() {
	sender := &w.sender
	for i := range sender.frames {
		frame := &sender.frames[i]
		if len(frame.sent.entries) == 0 {
			continue
		}
		sender.compressed = frame.encoder.FinishFrame(sender.compressed[:0])
		w.record = stream.AppendLoggedFrame(w.record, stream.LeaderIndex, sender.compressed, frame.votes)
		w.current.frames = append(w.current.frames, frame.sent)
		message := stream.Message{
			Kind: stream.MessageFrame, WorkerIndex: w.index, WorkerCount: len(w.manager.workers),
			FrameID: sender.window.addFrame(frame.sent, w.now), Body: sender.compressed,
		}
		for index, nodeID := range frame.sent.nodes {
			if message.FollowerIndex = index; nodeID != 0 {
				w.outbox.addStreamMessage(nodeID, &message)
			}
		}
		w.manager.metrics.streamedEntries.Add(float64(len(frame.sent.entries)))
	}
	sender.frames = sender.frames[:0]
	sender.epoch++
}

// recordEarlyAcknowledgements lets the acknowledgements of a batch overtake its other messages, since callers wait for them.
// They stay behind a rejection, which the leader would otherwise take for a stale one.
func (w *worker) recordEarlyAcknowledgements(events *inbox) {
	for from, envelopes := range events.listRuns {
		lookahead := prefetch.NewLookahead(envelopes)
		for reader := codec.NewReader(envelopes); reader.HasMore() && len(w.sender.window.frames) > 0; {
			lookahead.Advance(reader.GetRemaining())
			rangeID, body := readEnvelopeHeader(&reader)
			if rangeID != streamRangeID {
				if consensus.IsRejectedAppend(body) {
					return
				}
			} else if message, err := stream.DecodeMessage(body); err == nil && message.Kind == stream.MessageAcknowledgement {
				w.sender.window.recordAcknowledgement(from, &message)
			}
		}
	}
}

func (w *worker) deliverResponses() {
	w.sender.window.deliverResponses(w.now, w.deliverFrameResponses)
	w.finishEvents()
}

// deliverFrameResponses gives each range of a frame the new responses.
func (w *worker) deliverFrameResponses(frame *sentFrame) {
	entries, isLate := frame.entries, frame.deliveredCount >= minResponseCount
	loadReplica := func(index int) { prefetch.LoadLines(entries[index].hostedReplica, leaderLines) }
	loadQueues := func(index int) { entries[index].hostedReplica.inlineReplica.PrefetchQueues() }
	if isLate {
		loadReplica = func(index int) { prefetch.LoadLines(entries[index].hostedReplica, lateLines) }
		loadQueues = func(index int) {
			if entry := &entries[index]; !entry.hostedReplica.inlineReplica.CanDeferResponse(&entry.Append) {
				prefetch.LoadLines(entry.hostedReplica, leaderLines)
			}
		}
	}
	mayBeOldCopy := w.manager.peers.MayBeOldCopy()
	expectsResponse := w.isUncached() && !frame.hasAllResponses()
	mayDefer := isLate && !mayBeOldCopy && frame.responseCount == frame.deliveredCount+1
	for index := range prefetch.Iterate(len(entries), loadReplica, loadQueues) {
		entry := &entries[index]
		s := entry.hostedReplica
		if mayDefer && frame.deferResponse(index) {
			continue
		}
		for followerIndex, nodeID := range frame.nodes {
			if !frame.accepted[followerIndex].Contains(index) {
				continue
			}
			if s.isDestroyed || mayBeOldCopy && s.oldCopyFilter.isApplicable(w.manager.peers, s.replica, nodeID) ||
				!s.replica.HandleStreamAcknowledgement(&entry.Append, followerIndex) {
				fillAcknowledgement(&w.envelope, &w.message, &entry.Append, followerIndex)
				w.deliverEnvelope(nodeID, &w.envelope)
			}
		}
		if frame.hasNewSync {
			s.replica.MarkStreamSynced(entry.token)
		}
		if !s.isDirty && !s.isDestroyed && s.replica.NeedsFinishing(isLate) {
			w.finishLogs(s, s.replica.FinishEvents(&w.scratch))
		}
		if expectsResponse && s.isTicking && !s.isDirty {
			s.replica.ExpectLateResponse(&entry.Append)
		}
		w.processUncached()
	}
}

// deferResponse leaves the frame's only new response with the replica of an entry, if that has no use for it yet.
func (f *sentFrame) deferResponse(index int) (isDeferred bool) {
	entry := &f.entries[index]
	r := &entry.hostedReplica.inlineReplica
	if !r.CanDeferResponse(&entry.Append) {
		return false
	}
	if f.hasNewSync {
		r.DeferSync(&entry.Append, entry.token)
	}
	for followerIndex := range f.accepted {
		if f.accepted[followerIndex].Contains(index) {
			r.DeferAcknowledgement(&entry.Append, followerIndex)
		}
	}
	return true
}

func fillAcknowledgement(envelope *replica.Envelope, message *consensus.Message, a *stream.Append, followerIndex int) {
	a.FillAcknowledgement(message, followerIndex)
	envelope.RangeID, envelope.GroupID, envelope.ReplicatedIndex, envelope.Message, envelope.Configurations = a.RangeID, a.GroupID, 0, message, nil
}
