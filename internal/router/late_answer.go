package router

import (
	"sync/atomic"

	"github.com/curlew-grid/tierkv/internal/kv"
)

// lateOutcome receives the result of a write from an attempt that was abandoned. A node that was only slow still
// answers, often before a retry finds the next leader or the deduplication window ends. All attempts from an
// abandoned one on have the same ID, and so the same result (I10).
//
// The connection shares only this value with the operation, which another task may hold or have completed.
type lateOutcome struct{ status atomic.Pointer[kv.Status] }

// lateAnswers holds, by tag, the abandoned writes that a node has not answered. The session's capacity bounds them.
type lateAnswers map[uint64]*lateOutcome

// watchAttempt requires the connection's mutex, and precedes the abandonment of s.
func (a *lateAnswers) watchAttempt(s slot) {
	operation := s.operation
	if kind := operation.Request.Kind; operation.isRelayed || kind != kv.KindPut && kind != kv.KindDelete {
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
func (a *lateAnswers) recordAnswer(tag uint64, status kv.Status) {
	outcome := (*a)[tag]
	if outcome == nil {
		return
	}
	if status == kv.StatusOK || status == kv.StatusConditionFailed {
		outcome.status.Store(new(status))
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
	status := o.attempts.lateOutcome.status.Load()
	if status != nil {
		o.Response = kv.Response{Status: *status}
	}
	return status != nil
}
