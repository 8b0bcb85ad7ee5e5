package multiraft

import (
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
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

// queuedCall repeats the call's range ID, so that the worker can load the replica and the call at the same time.
type queuedCall struct {
	call    *kv.Call
	rangeID keyspace.RangeID
}

// inbox holds the events that wait for a worker.
type inbox struct {
	calls []queuedCall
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
	callCount, runCount, byteCount := min(len(i.calls), maxBatchCallCount), 0, 0
	for ; runCount < len(i.messages) && byteCount < maxBatchMessageBytes; runCount++ {
		byteCount += i.messages[runCount].size
	}
	batch := inbox{calls: i.calls[:callCount], messages: i.messages[:runCount], messageData: i.messageData[:byteCount], peerChanges: i.peerChanges, queuedAt: i.queuedAt}
	*i = inbox{calls: i.calls[callCount:], messages: i.messages[runCount:], messageData: i.messageData[byteCount:], queuedAt: i.queuedAt}
	return batch
}

// SubmitCalls starts valid calls of any kind but node methods, and overwrites the slice. It never blocks.
func (m *Manager) SubmitCalls(calls []*kv.Call) {
	calls = slices.DeleteFunc(calls, func(call *kv.Call) bool {
		isDeletion := call.Kind == kv.KindDeleteRange
		if isDeletion {
			m.deletionQueue.enqueueCall(m, call)
		} else if call.Kind != kv.KindScan && call.Kind != kv.KindRangeMethod {
			m.Admission.ObserveRequests()
		}
		return isDeletion
	})
	for len(calls) > 0 {
		calls = m.getWorker(calls[0].RangeID).enqueueCalls(calls)
	}
}

// recordArrival requires inboxMutex.
func (w *worker) recordArrival() {
	if w.inbox.queuedAt.IsZero() {
		w.inbox.queuedAt = w.manager.Scheduler.Now()
	}
}

// enqueueCalls takes the calls that belong to this worker, and returns the others.
func (w *worker) enqueueCalls(calls []*kv.Call) []*kv.Call {
	var refused []*kv.Call
	others := calls[:0]
	w.inboxMutex.Lock()
	w.recordArrival()
	for _, call := range calls {
		switch {
		case w.manager.getWorker(call.RangeID) != w:
			others = append(others, call)
		case len(w.inbox.calls) < maxQueuedCallCount:
			w.inbox.calls = append(w.inbox.calls, queuedCall{call: call, rangeID: call.RangeID})
		default:
			refused = append(refused, call)
		}
	}
	w.inboxMutex.Unlock()
	w.signal.Notify()
	for _, call := range refused {
		call.Complete(kv.Response{Status: kv.StatusRetry, Message: overloadMessage})
	}
	return others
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
	return slices.ContainsFunc(m.workers, func(w *worker) bool { return w.queuedMessageBytes.Load() > m.getInboxLimit()/4 })
}

func (m *Manager) getInboxLimit() int64 { return m.MemoryLimit / 32 / int64(len(m.workers)) }
