package multiraft

import (
	"sync"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// maxRunLength bounds the consecutive puts to one range that are admitted together.
const maxRunLength = 16

// submission divides the calls of one SubmitCalls by worker, so that each inbox is locked once.
type submission struct {
	manager *Manager
	// shares is indexed by worker, and usedIndexes lists those that are not empty.
	shares      []workerShare
	usedIndexes []int
}

type workerShare struct {
	calls []queuedCall
	// runs holds the worker's puts of the current batch.
	runs   [][]kv.Put
	isUsed bool
}

var submissions = sync.Pool{New: func() any { return new(submission) }}

// SubmitCalls starts valid calls of any kind but node methods. It never blocks.
func (m *Manager) SubmitCalls(calls []*kv.Call) {
	s := submissions.Get().(*submission)
	if s.manager = m; len(s.shares) < len(m.workers) {
		s.shares = make([]workerShare, len(m.workers))
	}
	for _, call := range calls {
		if call.Kind == kv.KindDeleteRange {
			m.deletionQueue.enqueueCall(m, call)
			continue
		}
		if call.Kind != kv.KindScan && call.Kind != kv.KindRangeMethod {
			m.Admission.ObserveRequests()
		}
		if call.Batch != nil {
			s.addBatch(call.Batch)
		} else {
			share := s.getShare(call.RangeID)
			share.calls = append(share.calls, newQueuedCall(call))
		}
	}
	for _, index := range s.usedIndexes {
		share := &s.shares[index]
		m.workers[index].enqueueCalls(share.calls...)
		clear(share.calls)
		share.calls, share.isUsed = share.calls[:0], false
	}
	s.manager, s.usedIndexes = nil, s.usedIndexes[:0]
	submissions.Put(s)
}

func (s *submission) getShare(rangeID keyspace.RangeID) *workerShare {
	index := s.manager.getWorkerIndex(rangeID)
	share := &s.shares[index]
	if !share.isUsed {
		share.isUsed, s.usedIndexes = true, append(s.usedIndexes, index)
	}
	return share
}

func (s *submission) addBatch(batch *kv.PutBatch) {
	for puts := batch.Puts; len(puts) > 0; {
		count := 1
		for count < min(len(puts), maxRunLength) && puts[count].RangeID == puts[0].RangeID {
			count++
		}
		share := s.getShare(puts[0].RangeID)
		share.runs, puts = append(share.runs, puts[:count]), puts[count:]
	}
	for _, index := range s.usedIndexes {
		if share := &s.shares[index]; len(share.runs) > 0 {
			share.calls = appendPutGroup(share.calls, batch, share.runs)
			clear(share.runs)
			share.runs = share.runs[:0]
		}
	}
}

// enqueueCalls takes all of calls, or refuses all if the inbox is full.
func (w *worker) enqueueCalls(calls ...queuedCall) {
	requestCount := 0
	for i := range calls {
		requestCount += calls[i].getRequestCount()
	}
	w.inboxMutex.Lock()
	w.recordArrival()
	isFull := w.inbox.requestCount >= maxQueuedCallCount
	if !isFull {
		w.inbox.calls, w.inbox.requestCount = append(w.inbox.calls, calls...), w.inbox.requestCount+requestCount
	}
	w.inboxMutex.Unlock()
	w.signal.Notify()
	for i := 0; isFull && i < len(calls); i++ {
		calls[i].refuseRequests(&budgetRefusal)
	}
}
