package router

import (
	"sync/atomic"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// lateOutcome receives the result of a write from an attempt that was abandoned. A node that was only slow still
// answers, often before a retry finds the next leader or the deduplication window ends. All attempts from an
// abandoned one on have the same ID, and so the same result (I10).
//
// The connection shares only this value with the operation, which another task may hold or have completed.
type lateOutcome struct {
	response atomic.Pointer[kv.Response]
	// shedCount is the number of abandoned attempts that an overloaded leader has refused without an effect.
	shedCount atomic.Uint32
}

// lateAnswers holds, by tag, the abandoned writes that a node has not answered. The session's capacity bounds them.
type lateAnswers map[uint64]*lateOutcome

// watchAttempt requires the connection's mutex, and precedes the abandonment of s.
func (a *lateAnswers) watchAttempt(s slot) {
	operation := s.operation
	if kind := operation.Request.Kind; operation.isRelayed || kind != kv.KindPut && kind != kv.KindDelete && kind != kv.KindAtomic {
		return
	}
	if operation.attempts.lateOutcome == nil {
		operation.attempts.lateOutcome = new(lateOutcome)
	}
	if *a == nil {
		*a = lateAnswers{}
	}
	(*a)[s.tag] = operation.attempts.lateOutcome
}

// recordAnswer requires the connection's mutex.
func (a *lateAnswers) recordAnswer(tag uint64, response *kv.Response) {
	outcome := (*a)[tag]
	if outcome == nil {
		return
	}
	if status := response.Status; status == kv.StatusOK || status == kv.StatusConditionFailed {
		outcome.response.Store(&kv.Response{Status: status, Value: response.Value})
	} else if response.IsOverloaded() {
		outcome.shedCount.Add(1)
	}
	if delete(*a, tag); len(*a) == 0 {
		*a = nil
	}
}

// adoptLateOutcome sets Response and returns true if an abandoned attempt has a result.
func (o *Operation) adoptLateOutcome() bool {
	if o.attempts.lateOutcome == nil {
		return false
	}
	response := o.attempts.lateOutcome.response.Load()
	if response != nil {
		o.Response = *response
	}
	return response != nil
}

// resolveAmbiguity clears isAmbiguous once every attempt that ended without a result is known to have been shed.
// No attempt may be in flight.
func (a *attemptState) resolveAmbiguity() {
	if a.lateOutcome != nil && a.lateOutcome.shedCount.Load() == a.ambiguousCount {
		a.isAmbiguous = false
	}
}
