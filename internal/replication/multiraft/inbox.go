package multiraft

import (
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

const (
	// maxQueuedCallCount bounds a worker's inbox; further calls are refused.
	maxQueuedCallCount = 1 << 16
	// A batch takes about a millisecond. A longer one would leave the WAL and the peers waiting for its output, which would also outgrow the CPU cache.
	maxBatchCallCount    = 256
	maxBatchMessageBytes = 128 << 10
)

type peerChange struct {
	nodeID       keyspace.NodeID
	hasRestarted bool
}

// inbox holds the events that wait for a worker.
type inbox struct {
	calls []queuedCall
	// requestCount is the number of requests that were added to calls.
	requestCount int
	// messages lists the consecutive parts of messageData.
	messages    []messageRun
	messageData []byte
	peerChanges []peerChange
	// queuedAt is the arrival of the oldest call or message, or zero.
	queuedAt time.Time
}

func (i *inbox) isEmpty() bool { return len(i.calls)+len(i.messages)+len(i.peerChanges) == 0 }

func (i *inbox) listRuns(yield func(from keyspace.NodeID, envelopes []byte) bool) {
	data := i.messageData
	for _, run := range i.messages {
		if !yield(run.from, data[:run.size]) {
			return
		}
		data = data[run.size:]
	}
}

// takeBatch removes the oldest events of each kind.
func (i *inbox) takeBatch() inbox {
	callCount, runCount, byteCount := 0, 0, 0
	for requestCount := 0; callCount < len(i.calls) && requestCount < maxBatchCallCount; callCount++ {
		requestCount += i.calls[callCount].getRequestCount()
	}
	for ; runCount < len(i.messages) && byteCount < maxBatchMessageBytes; runCount++ {
		byteCount += i.messages[runCount].size
	}
	batch := inbox{calls: i.calls[:callCount], messages: i.messages[:runCount], messageData: i.messageData[:byteCount], peerChanges: i.peerChanges, queuedAt: i.queuedAt}
	*i = inbox{calls: i.calls[callCount:], messages: i.messages[runCount:], messageData: i.messageData[byteCount:], queuedAt: i.queuedAt}
	return batch
}

// recordArrival requires inboxMutex.
func (w *worker) recordArrival() {
	if w.inbox.queuedAt.IsZero() {
		w.inbox.queuedAt = w.manager.Scheduler.Now()
	}
}

// enqueueMessages copies envelopes that belong to this worker, unless its inbox is full.
func (w *worker) enqueueMessages(from keyspace.NodeID, envelopes []byte) {
	m := w.manager
	w.inboxMutex.Lock()
	// Leaders need only a majority, so nothing else limits what reaches a node that is slower than the others. They send dropped entries again.
	if int64(len(w.inbox.messageData)) > m.getInboxLimit() {
		m.metrics.droppedMessageBytes.Add(float64(len(envelopes)))
	} else {
		w.recordArrival()
		w.queuedMessageBytes.Add(int64(len(envelopes)))
		w.inbox.messages = append(w.inbox.messages, messageRun{from: from, size: len(envelopes)})
		w.inbox.messageData = append(bytepool.Grow(w.inbox.messageData, len(envelopes)), envelopes...)
	}
	w.inboxMutex.Unlock()
	w.signal.Notify()
}

func (w *worker) enqueuePeerChange(change peerChange) {
	w.inboxMutex.Lock()
	if !slices.Contains(w.inbox.peerChanges, change) {
		w.inbox.peerChanges = append(w.inbox.peerChanges, change)
	}
	w.inboxMutex.Unlock()
	w.signal.Notify()
}

// isBacklogged reports whether a worker's messages fill a quarter of its inbox.
func (m *Manager) isBacklogged() bool {
	return slices.ContainsFunc(m.workers, (*worker).isBacklogged)
}

func (w *worker) isBacklogged() bool {
	return w.queuedMessageBytes.Load() > w.manager.getInboxLimit()/4
}

func (m *Manager) getInboxLimit() int64 { return m.MemoryLimit / 32 / int64(len(m.workers)) }
