package multiraft

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/bytepool"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/kv"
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
	calls []*kv.Call
	// messages lists the consecutive parts of messageData.
	messages    []messageRun
	messageData []byte
	peerChanges []peerChange
}

func (i *inbox) isEmpty() bool { return len(i.calls)+len(i.messages)+len(i.peerChanges) == 0 }

// takeBatch removes the oldest events of each kind.
func (i *inbox) takeBatch() inbox {
	callCount, runCount, byteCount := min(len(i.calls), maxBatchCallCount), 0, 0
	for ; runCount < len(i.messages) && byteCount < maxBatchMessageBytes; runCount++ {
		byteCount += i.messages[runCount].size
	}
	batch := inbox{calls: i.calls[:callCount], messages: i.messages[:runCount], messageData: i.messageData[:byteCount], peerChanges: i.peerChanges}
	*i = inbox{calls: i.calls[callCount:], messages: i.messages[runCount:], messageData: i.messageData[byteCount:]}
	return batch
}

func (w *worker) enqueueCall(call *kv.Call) {
	w.inboxMutex.Lock()
	queuedCount := len(w.inbox.calls)
	if queuedCount < maxQueuedCallCount {
		w.inbox.calls = append(w.inbox.calls, call)
	}
	w.inboxMutex.Unlock()
	if queuedCount == 0 {
		w.signal.Notify()
	} else if queuedCount >= maxQueuedCallCount {
		call.Complete(kv.Response{Status: kv.StatusRetry, Message: overloadMessage})
	}
}

// enqueueMessages copies envelopes that belong to this worker, unless its inbox is full.
func (w *worker) enqueueMessages(from keyspace.NodeID, envelopes []byte) {
	m := w.manager
	w.inboxMutex.Lock()
	// Leaders need only a majority, so nothing else limits what reaches a node that is slower than the others. They send dropped entries again.
	if int64(len(w.inbox.messageData))*int64(len(m.workers)) > m.MemoryLimit/32 {
		m.metrics.droppedMessageBytes.Add(float64(len(envelopes)))
	} else {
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
