package multiraft

import (
	"cmp"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/prefetch"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
)

const (
	// callOverheadBytes estimates the memory of a call in progress beyond its key and value.
	callOverheadBytes = 512
	overloadMessage   = nodeapi.OverloadMessage
	// callChunkLength is the least number of consecutive calls whose writes to one range share an entry.
	callChunkLength = 16
)

func (w *worker) deliverCalls(calls []queuedCall, queuedAt time.Time) {
	w.timer.current.Queue = kv.NewMilliseconds(w.now.Sub(queuedAt))
	targets := w.targets
	for _, queued := range calls {
		targets = append(targets, eventTarget{rangeID: queued.rangeID, lines: leaderLines})
	}
	w.guessReplicas(targets)
	for index := len(targets) - 1; index > 0; index-- {
		// The first of consecutive calls to one range loads its replica.
		if targets[index].rangeID == targets[index-1].rangeID {
			targets[index].hostedReplica = nil
		}
	}
	loadCallAndReplica := func(index int) {
		prefetch.AcquireValue(calls[index].call)
		targets[index].prefetchReplica()
	}
	loadContents := func(index int) {
		prefetch.LoadSlice(calls[index].call.Key)
		prefetch.LoadSlice(calls[index].call.Value)
		targets[index].prefetchQueues()
	}
	for index := range prefetch.Iterate(len(calls), loadCallAndReplica, loadContents) {
		w.deliverCall(calls[index].call, w.hostedReplicas.findReplica(calls[index].rangeID))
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

func (w *worker) deliverCall(call *kv.Call, s *hostedReplica) {
	m := w.manager
	switch {
	case s == nil:
		m.redirectCall(call, nil)
	case w.callLimit.IsExceeded(w.callBytes, call.IsAmbiguous) && call.Kind != kv.KindRangeMethod && s.replica.IsLeader():
		m.metrics.overloadRefusals.Inc()
		m.Admission.Delays.ObserveRefusal()
		call.Complete(kv.OverloadedResponse)
	case call.Kind.IsWrite() && (m.budget.getMemoryState() != memoryNormal || w.isOverCallBudget()):
		m.metrics.overloadRefusals.Inc()
		call.Complete(kv.Response{Status: kv.StatusRetry, Message: overloadMessage})
	default:
		w.callBytes += getCallBytes(call)
		w.callLimit.RecordCall(getCallBytes(call))
		call.Timing = w.timer.current
		s.replica.HandleCall(call)
	}
}

// redirectCall refuses a misrouted call with the best hint: the owner's route, else the route of the range that the sender expected.
func (m *Manager) redirectCall(call *kv.Call, expected *kv.Route) {
	call.Complete(kv.Response{Status: kv.StatusWrongRange, Route: cmp.Or(m.Directory.FindForRequest(&call.Request), expected)})
}

// CompleteCall leaves the Completer to finishEvents. It takes a mutex that other cores use too, which is cheaper for many calls in a row.
func (s *hostedReplica) CompleteCall(call *kv.Call, response kv.Response) {
	w := s.worker
	w.callBytes -= getCallBytes(call)
	call.Response, w.completed = response, append(w.completed, call)
	if total := getCallDuration(call, w.timer.current.DeliveredAt); w.manager.isSlow(total) {
		s.logSlowCall(call, total)
	}
}

func (m *Manager) deliverResponses(calls ...*kv.Call) {
	if m.RevokeAnswers != nil && len(calls) > 0 {
		m.RevokeAnswers(calls)
	}
	kv.CompleteCalls(calls)
}

func (w *worker) notifyCompleters() {
	w.manager.deliverResponses(w.completed...)
	clear(w.completed)
	w.completed = w.completed[:0]
}
