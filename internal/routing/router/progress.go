package router

import (
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// A slow link refuses nothing, so only the answers show how fast a queue moves (journal/bugs/slow-link-loses-outcomes.md).
const (
	// A class has between minWriteLimit and maxWriteLimit writes in flight. The second is more than maxInFlightWeight admits.
	minWriteLimit, maxWriteLimit = 1 << 12, 1 << 15
	// Each write that is answered within slowTicks raises that limit by one, and each that takes excessiveLatencyTicks lowers it.
	excessiveLatencyTicks = int(3 * time.Second / tickInterval)
	// backlogTicks is how long a queue has not been empty when it counts as a backlog.
	backlogTicks = 2
	// maxLatencyMargin bounds the half that is added to a latency, which may still be rising.
	maxLatencyMargin = 2 * time.Second
)

// classProgress measures the answers to one requestClass of a connection. The connection's mutex guards it.
type classProgress struct {
	// writeLimitOffset is the limit of writes in flight minus minWriteLimit.
	writeLimitOffset int
	// emptyTick is when the queue was last empty.
	emptyTick int
	// latencyTicks has the lowest latency of the last two intervals of rateTicks with an answer.
	// Neither one stall nor the requests that wait for a single range or the bucket raise both.
	latencyTicks    [2]int
	intervalEndTick int
	answerTime      time.Time
	// baseLatencyTicks is the lowest latency of all, which stands for the round trip.
	baseLatencyTicks int
}

// recordAnswer takes an attempt with a result.
func (p *classProgress) recordAnswer(answered *slot, tick int, now time.Time) {
	latencyTicks := tick - answered.sentTick
	if p.answerTime.IsZero() || latencyTicks < p.baseLatencyTicks {
		p.baseLatencyTicks = latencyTicks
	}
	if p.answerTime = now; tick >= p.intervalEndTick {
		p.latencyTicks, p.intervalEndTick = [2]int{latencyTicks, p.latencyTicks[0]}, tick+rateTicks
	}
	p.latencyTicks[0] = min(p.latencyTicks[0], latencyTicks)
	if answered.isWrite && latencyTicks < slowTicks {
		p.writeLimitOffset = min(p.writeLimitOffset+1, maxWriteLimit-minWriteLimit)
	} else if answered.isWrite && latencyTicks >= excessiveLatencyTicks {
		p.writeLimitOffset = max(p.writeLimitOffset-1, 0)
	}
}

// estimateAnswerTime returns how long before its deadline a request must be sent.
func (p *classProgress) estimateAnswerTime() time.Duration {
	latency := time.Duration(min(p.latencyTicks[0], p.latencyTicks[1])) * tickInterval
	return latency + min(latency/2, maxLatencyMargin)
}

// DeadlineRenewal restarts the timeout of the operations that share it. It is safe for concurrent use.
type DeadlineRenewal struct {
	Timeout     time.Duration
	maxDeadline atomic.Pointer[time.Time]
}

// StopRenewals keeps all deadlines within Timeout of stopTime. Only the first call has an effect.
func (r *DeadlineRenewal) StopRenewals(stopTime time.Time) {
	maxDeadline := stopTime.Add(r.Timeout)
	r.maxDeadline.CompareAndSwap(nil, &maxDeadline)
}

// ComputeDeadline returns the deadline that follows from a result at resultTime.
func (r *DeadlineRenewal) ComputeDeadline(resultTime time.Time) time.Time {
	deadline := resultTime.Add(r.Timeout)
	if maxDeadline := r.maxDeadline.Load(); maxDeadline != nil && maxDeadline.Before(deadline) {
		return *maxDeadline
	}
	return deadline
}

// resumeRenewal reports whether the operation is a write with a Renewal that was never sent, and then forgets its failures.
// A short outage would otherwise end the renewals of a whole backlog.
func (o *Operation) resumeRenewal() bool {
	if o.Renewal == nil || o.Request.ID != (kv.OperationID{}) || !o.Request.Kind.IsWrite() {
		return false
	}
	o.attempts.firstFailureTime = time.Time{}
	return true
}

// renewDeadline applies Operation.Renewal to a queued operation. It requires the mutex.
func (c *connection) renewDeadline(operation *Operation) {
	if class := operation.getClass(); operation.Renewal != nil && !operation.attempts.hasPriority() && c.throttles[class].isExempt(operation, c.tick) {
		if deadline := operation.Renewal.ComputeDeadline(c.progress[class].answerTime); deadline.After(operation.Deadline) {
			operation.Deadline = deadline
		}
	}
}

// removeLateOperations keeps the requests of a backlog that would end without an answer out of the next frame.
// A queue that outlasts the timeout would otherwise send only those. It also removes those that would only be redirected.
// It requires the mutex.
func (c *connection) removeLateOperations(now time.Time) {
	for class := firstDataClass; class < classCount; class++ {
		queue, progress := c.queued[class], &c.progress[class]
		if len(queue) == 0 || c.tick-progress.emptyTick < backlogTicks || c.getFreeWeight(class) <= 0 {
			continue
		}
		answerTime, keptCount, index := progress.estimateAnswerTime(), 0, 0
		for ; index < len(queue) && keptCount < maxSentRequestCount; index++ {
			if index%prefetchCount == 0 {
				prefetchOperations(queue[index:min(index+prefetchCount, len(queue))])
			}
			operation := queue[index]
			neededTime := answerTime
			if c.renewDeadline(operation); !c.throttles[class].isExempt(operation, c.tick) {
				neededTime = max(answerTime, operation.attempts.answerTime)
			}
			if c.isRedirected && !c.refreshRoute(operation) {
				c.misrouted = append(c.misrouted, operation)
			} else if operation.Deadline.IsZero() || operation.attempts.isAmbiguous || operation.Deadline.Sub(now) > neededTime {
				queue[keptCount] = operation
				keptCount++
			} else {
				c.late = append(c.late, operation)
			}
		}
		if keptCount < index {
			copy(queue[index-keptCount:], queue[:keptCount])
			c.queued.removeFirst(class, index-keptCount)
		}
	}
}

// tickProgress lifts the write limit of a class without recent answers, whose writes may all wait for one range or the bucket.
// It requires the mutex.
func (c *connection) tickProgress() {
	c.markEmptyQueues()
	c.isRedirected = c.isRedirected && !c.queued.isEmpty()
	for class := firstDataClass; class < classCount; class++ {
		p := &c.progress[class]
		if c.tick >= max(p.intervalEndTick, p.emptyTick)+backlogTicks && c.isAtWriteLimit(class) {
			p.writeLimitOffset = maxWriteLimit - minWriteLimit
			c.sendable.Notify()
		}
	}
}

// isAtWriteLimit requires the mutex.
func (c *connection) isAtWriteLimit(class requestClass) bool {
	return c.inFlight.writeCounts[class] >= minWriteLimit+c.progress[class].writeLimitOffset
}

// markEmptyQueues requires the mutex.
func (c *connection) markEmptyQueues() {
	for class := firstDataClass; class < classCount; class++ {
		if len(c.queued[class]) == 0 {
			c.progress[class].emptyTick = c.tick
		}
	}
}

var lateResponse = kv.Response{Status: kv.StatusRetry, Message: "not sent, since earlier requests leave no time for an answer before the deadline"}
