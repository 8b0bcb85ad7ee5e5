package router

import (
	"time"
)

// recordDeadline requires the mutex.
func (c *connection) recordDeadline(operation *Operation) {
	deadline := operation.Deadline
	if operation.isCancelled.Load() {
		deadline = c.createdAt
	}
	if !deadline.IsZero() && (c.firstDeadline.IsZero() || deadline.Before(c.firstDeadline)) {
		c.firstDeadline = deadline
	}
}

// checkTimeouts abandons expired attempts and, on a tick, detects a stall.
func (c *connection) checkTimeouts(now time.Time, isTick, hasCancellations bool) {
	c.mutex.Lock()
	c.drainIntake()
	if isTick {
		c.tick++
	}
	isOpening := c.state == stateConnecting || c.state == stateSuspected
	if !isOpening && c.inFlight.getCount() == 0 && !c.isHandshakeInFlight && !c.hasAbandonedAttempts {
		c.progressTick = c.tick
	}
	isSilent := !c.isLocal && c.tick-c.progressTick >= stallTicks && c.tick >= c.graceEndTick
	var stalled, expired []*Operation
	if isSilent && c.state != stateSuspected && c.state != stateFailed {
		stalled = c.suspectNode(isOpening)
	}
	if hasCancellations || c.state == stateSuspected || c.tick >= c.firstTimeoutTick || !c.firstDeadline.IsZero() && !now.Before(c.firstDeadline) {
		expired = c.takeExpired(now)
	}
	hasTimedOut := isSilent && c.tick >= c.handshakeDeadlineTick
	c.mutex.Unlock()
	if hasTimedOut {
		c.closeWithError(errStalled)
	}
	if len(stalled) > 0 {
		c.redispatchOperations(stalled, *c.failure.Load())
	}
	if len(expired) > 0 {
		c.redispatchOperations(expired, c.address+": no response")
	}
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
		c.recordDeadline(operation)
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
	return append(expired, c.takeQueued(func(operation *Operation) bool { return c.state == stateSuspected || isExpired(operation) })...)
}
