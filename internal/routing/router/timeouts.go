package router

import (
	"errors"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// searchedCountPerTick bounds the mean rate at which the monitor searches a queue. It holds the mutex meanwhile,
// so a backlog would otherwise slow the connection that must work it off (journal/client-path.md).
const searchedCountPerTick = 1 << 14

// recordDeadline takes an operation that enters the queue. It requires the mutex.
func (c *connection) recordDeadline(operation *Operation) {
	c.lowerDeadline(&c.firstDeadline, operation)
	c.lowerDeadline(&c.firstQueuedDeadline, operation)
}

func (c *connection) lowerDeadline(first *time.Time, operation *Operation) {
	deadline := operation.Deadline
	if operation.isCancelled.Load() {
		deadline = c.createdAt
	}
	if !deadline.IsZero() && (first.IsZero() || deadline.Before(*first)) {
		*first = deadline
	}
}

// beginQueueSearch reports whether the last search of a queue is long enough ago.
func beginQueueSearch(nextSearchTick *int, tick, queueLength int) bool {
	if tick < *nextSearchTick {
		return false
	}
	*nextSearchTick = tick + queueLength/searchedCountPerTick
	return true
}

// checkTimeouts abandons expired attempts and, on a tick, detects a stall.
func (c *connection) checkTimeouts(now time.Time, isTick, hasCancellations bool) {
	c.mutex.Lock()
	c.drainIntake()
	var excess []*Operation
	if isTick {
		c.tick++
		c.tickProgress()
		c.tickTransit()
		for class := range classCount {
			excess = append(excess, c.tickThrottle(class, now)...)
		}
	}
	late := c.late
	c.late = nil
	isOpening := c.state == stateConnecting || c.state == stateSuspected
	if !isOpening && c.inFlight.getCount() == 0 && !c.isHandshakeInFlight && !c.hasAbandonedAttempts {
		c.progressTick = c.tick
	}
	isSilent := !c.isLocal && c.tick-c.progressTick >= stallTicks && c.tick >= c.graceEndTick
	var stalled, expired []*Operation
	if isSilent && c.state != stateSuspected && c.state != stateFailed {
		stalled = c.suspectNode(isOpening)
	}
	if hasCancellations {
		c.firstQueuedDeadline = c.createdAt
	}
	if hasCancellations || c.state == stateSuspected || c.tick >= c.firstTimeoutTick || !c.firstDeadline.IsZero() && !now.Before(c.firstDeadline) {
		expired = c.takeExpired(now)
	}
	hasTimedOut := isSilent && c.tick >= c.handshakeDeadlineTick
	c.mutex.Unlock()
	c.router.refuseOperations(excess, &kv.OverloadedResponse)
	c.router.refuseOperations(late, &lateResponse)
	if hasTimedOut {
		c.closeWithError(errStalled)
	}
	if isTick && c.refuseIfUnverified() {
		c.closeWithError(errors.New(strings.TrimPrefix(*c.failure.Load(), c.address+": ")))
	}
	if len(stalled) > 0 {
		c.redispatchOperations(stalled, *c.failure.Load())
	}
	if len(expired) > 0 {
		c.redispatchOperations(expired, c.address+": no response")
	}
}

// refuseIfUnverified makes an idle connection refuse operations if it has not reached a member of the cluster within recoveryTicks.
// A stale DNS record may have led it to another cluster or a node that waits to join, and only a new connection resolves the name again.
func (c *connection) refuseIfUnverified() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.state != stateUnverified || c.tick < recoveryTicks || c.inFlight.getCount() > 0 || !c.queued.isEmpty() {
		return false
	}
	c.state = stateSuspected
	return true
}

// suspectNode requires the mutex. It returns the operations in flight, to be retried elsewhere, but keeps the stream and tests it with a handshake.
// If thousands of clients reconnected to a node that is merely slow, that work would keep it slow.
func (c *connection) suspectNode(isOpening bool) []*Operation {
	c.setFailure(errStalled)
	c.state = stateSuspected
	c.drainIntake()
	if !isOpening {
		c.isHandshakeQueued, c.handshakeDeadlineTick = !c.isHandshakeInFlight, c.tick+recoveryTicks
		c.sendable.Notify()
	}
	operations := c.inFlight.abandonAttempts(func(s slot) bool {
		c.lateAnswers.watchAttempt(s)
		return true
	})
	for _, operation := range operations {
		operation.attempts.stallCount = min(operation.attempts.stallCount+1, maxStallCount)
	}
	return operations
}

// takeExpired requires the mutex. It also finds when the next operation can expire.
func (c *connection) takeExpired(now time.Time) []*Operation {
	c.firstDeadline, c.firstTimeoutTick = time.Time{}, c.tick+attemptTicks
	isExpired := func(operation *Operation) bool {
		if operation.isExpired(now) {
			return true
		}
		c.lowerDeadline(&c.firstDeadline, operation)
		return false
	}
	oldestSentTick := c.tick
	expired := c.inFlight.abandonAttempts(func(s slot) bool {
		if !s.operation.isMethod() {
			timeoutTick := c.latencies.getTimeoutTick(s)
			if c.tick >= timeoutTick {
				c.latencies.recordTimeout(s)
				c.lateAnswers.watchAttempt(s)
				return true
			}
			c.firstTimeoutTick, oldestSentTick = min(c.firstTimeoutTick, timeoutTick), min(oldestSentTick, s.sentTick)
		}
		return isExpired(s.operation)
	})
	c.firstTimeoutTick = min(c.firstTimeoutTick, c.latencies.updateMeasuring(oldestSentTick, c.tick))
	if len(expired) > 0 {
		c.hasAbandonedAttempts = true
		c.sendable.Notify()
	}
	hasExpiredQueued := !c.firstQueuedDeadline.IsZero() && !now.Before(c.firstQueuedDeadline)
	if c.state == stateSuspected || hasExpiredQueued && beginQueueSearch(&c.nextSearchTick, c.tick, len(c.queued[classData])+len(c.queued[classConditional])) {
		expired = append(expired, c.takeQueued(func(operation *Operation) bool { return c.state == stateSuspected || isExpired(operation) })...)
		c.firstQueuedDeadline = c.firstDeadline
	} else if !c.firstQueuedDeadline.IsZero() && (c.firstDeadline.IsZero() || c.firstQueuedDeadline.Before(c.firstDeadline)) {
		c.firstDeadline = c.firstQueuedDeadline
	}
	return expired
}
