package multiraft

import (
	"cmp"

	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/prefetch"
)

const (
	// callOverheadBytes estimates the memory of a call in progress beyond its key and value.
	callOverheadBytes = 512
	overloadMessage   = "the node is overloaded"
	// callChunkLength is the least number of consecutive calls whose writes to one range share an entry.
	callChunkLength = 16
)

func (w *worker) deliverCalls(calls []queuedCall) {
	targets := w.targets
	for _, queued := range calls {
		targets = append(targets, eventTarget{rangeID: queued.rangeID, size: leaderSize})
	}
	w.guessSlots(targets)
	loadCallAndSlot := func(index int) {
		prefetch.AcquireValue(calls[index].call)
		targets[index].prefetchSlot()
	}
	loadContents := func(index int) {
		prefetch.LoadSlice(calls[index].call.Key)
		prefetch.LoadSlice(calls[index].call.Value)
		targets[index].prefetchQueues()
	}
	for index := range prefetch.Iterate(len(calls), loadCallAndSlot, loadContents) {
		w.deliverCall(calls[index].call, w.slots.findSlot(calls[index].rangeID))
		if len(w.dirty) >= callChunkLength {
			w.processUncached()
		}
	}
	w.finishEvents()
	w.targets = targets[:0]
}

func getCallBytes(call *kv.Call) int64 {
	return int64(callOverheadBytes + len(call.Key) + len(call.Value))
}

func (w *worker) deliverCall(call *kv.Call, s *slot) {
	m := w.manager
	switch {
	case s == nil:
		m.redirectCall(call, nil)
	case call.Kind.IsWrite() && (m.budget.getMemoryState() != memoryNormal || w.isOverCallBudget()):
		m.metrics.overloadRefusals.Inc()
		call.Complete(kv.Response{Status: kv.StatusRetry, Message: overloadMessage})
	default:
		w.callBytes += getCallBytes(call)
		s.replica.HandleCall(call)
	}
}

// redirectCall refuses a misrouted call with the best hint: the owner's route, else the route of the range that the sender expected.
func (m *Manager) redirectCall(call *kv.Call, expected *kv.Route) {
	call.Complete(kv.Response{Status: kv.StatusWrongRange, Route: cmp.Or(m.Directory.FindForRequest(&call.Request), expected)})
}

// CompleteCall leaves the Completer to finishEvents. It takes a mutex that other cores use too, which is cheaper for many calls in a row.
func (s *slot) CompleteCall(call *kv.Call, response kv.Response) {
	w := s.worker
	w.callBytes -= getCallBytes(call)
	call.Response, w.completed = response, append(w.completed, call)
}

func (m *Manager) deliverResponses(calls ...*kv.Call) {
	if m.RevokeAnswers != nil && len(calls) > 0 {
		m.RevokeAnswers(calls)
	}
	for _, call := range calls {
		call.Completer.CompleteCall(call)
	}
}

func (w *worker) notifyCompleters() {
	w.manager.deliverResponses(w.completed...)
	clear(w.completed)
	w.completed = w.completed[:0]
}
