package pipeline

import (
	"bytes"
	"container/heap"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// maxClonedSize is the size up to which a value is copied out of its frame, which also holds values that are dropped.
const maxClonedSize = 1 << 20

// UnorderedResponse is the result of a write that an earlier one with an unknown outcome could still follow.
var UnorderedResponse = kv.Response{Status: kv.StatusRetry, Message: "not sent, since an earlier write of the key has an unknown outcome"}

// keyFailures has the failure that the later steps of a key get without an attempt, by getFailureIndex.
// An outage would otherwise take one timeout for each of them.
type keyFailures [3]*kv.Response

// These are separate because a read needs no disk space, and an unconditional write needs no bucket.
const (
	readIndex = iota
	conditionalWriteIndex
	unconditionalWriteIndex
)

func getFailureIndex(request *kv.Request) int {
	switch {
	case !request.Kind.IsWrite():
		return readIndex
	case request.Condition != kv.ConditionNone:
		return conditionalWriteIndex
	default:
		return unconditionalWriteIndex
	}
}

type stepCompleter Step

// CompleteOperation implements router.Completer.
func (completer *stepCompleter) CompleteOperation(*router.Operation) {
	s, p := (*Step)(completer), completer.command.pipeline
	p.mutex.Lock()
	defer p.mutex.Unlock()
	s.ValueSize = len(s.Response.Value)
	if s.Request.Kind.IsWrite() {
		if p.leaveWriteWindow(s); s.Response.Status == kv.StatusUnknown {
			p.options.UnknownKeys.addKeys(&s.Request, s.Deadline)
		}
	} else {
		p.leaveLane(s)
	}
	// A read may have seen a value that was written after a revocation. A write that may have had an effect keeps its outcome.
	if !s.Request.Kind.IsWrite() || s.Response.Status == kv.StatusRetry {
		if denial := p.findDenial(s); denial != nil {
			s.Response = *denial
		}
	}
	if !s.Request.Kind.IsWrite() && p.deferRead(s) {
		p.notifyRun()
		return
	}
	if p.recordStall(s); !s.command.isSizeProbe() {
		p.options.Failures.recordResult(&s.Request, &s.Response)
	}
	if s.Request.Kind.IsWrite() && (s.Response.Status == kv.StatusRetry || s.Response.Status == kv.StatusUnknown) {
		p.hasTimedOut = true
	}
	if p.options.IsReadFailureShared && !s.Request.Kind.IsWrite() && s.Response.Status == kv.StatusRetry && s.index < s.command.limitIndex {
		// Unlike StatusRetry, this status does not extend to the later steps of the keys that are skipped.
		s.command.readFailure = &kv.Response{Status: kv.StatusFailed, Message: s.Response.Message}
	}
	if s.command.keepsValues && s.ValueSize <= maxClonedSize && len(p.steps) > 1 {
		s.Response.Value = bytes.Clone(s.Response.Value)
	}
	p.acceptResponse(s)
	if len(p.ready) > 0 || p.mayAdmitWrites(s.command) || p.hasDeferredSteps() || p.commands[p.headIndex].pendingCount == 0 {
		p.notifyRun()
	}
}

func (p *Pipeline) markReady(s *Step) {
	s.state = stateReady
	heap.Push(&p.ready, s)
}

// acceptResponse keeps the step's response, or drops it for lack of memory.
func (p *Pipeline) acceptResponse(s *Step) {
	c := s.command
	if s.state = stateDone; !s.hasResult {
		s.hasResult = true
		c.unattemptedCount--
	}
	if !c.keepsValues {
		s.Response.Value = nil
		s.applyProbedSize()
	}
	c.pendingCount--
	p.recordValueSize(s)
	isFromBucket := c.isCold && s.lane == laneBucket && s.Response.Status == kv.StatusOK
	if isFromBucket {
		c.progressTime, c.hasYielded = time.Now(), false
	}
	switch {
	case !s.needsReservation() || p.pinValue(s):
		p.finalizeStep(s)
	case !p.reserveValue(s):
		c.isBackpressured = c.isBackpressured || isFromBucket
		p.dropValue(s)
	case p.isPinnable(s):
		p.pinQueue = append(p.pinQueue, s)
	}
}

// finalizeStep follows the last moment at which the step's response could be dropped, and lets the next step of its key proceed.
func (p *Pipeline) finalizeStep(s *Step) {
	next := s.next
	if s.isFinal {
		return
	} else if s.isFinal = true; next == nil {
		return
	}
	next.failures = s.updateFailures()
	switch status := s.Response.Status; {
	case next.failures != nil && next.failures[getFailureIndex(&next.Request)] != nil:
		next.Response = *next.failures[getFailureIndex(&next.Request)]
		p.acceptResponse(next)
	case isSameGet(s, next) && (status == kv.StatusNotFound || status == kv.StatusOK && (s.command.keepsValues || !next.command.keepsValues)):
		// Sharing is linearizable because every command arrives before any of them runs.
		next.Response, next.ValueSize = s.Response, s.ValueSize
		p.acceptResponse(next)
	default:
		p.markReady(next)
	}
}

// updateFailures returns the failures of the key after this step, or nil.
func (s *Step) updateFailures() *keyFailures {
	failures, status := s.failures, s.Response.Status
	if status == kv.StatusOK && s.Request.Kind.IsWrite() {
		return nil
	} else if status != kv.StatusRetry && status != kv.StatusDiskLimit && status != kv.StatusUnknown {
		return failures
	} else if failures == nil {
		failures = new(keyFailures)
	}
	if status == kv.StatusUnknown {
		// It could still take effect after a later write.
		failures[conditionalWriteIndex], failures[unconditionalWriteIndex] = &UnorderedResponse, &UnorderedResponse
	} else {
		failures[getFailureIndex(&s.Request)] = new(s.Response)
	}
	return failures
}
