package router

import (
	"cmp"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

const (
	// minThrottledWeight admits about 16 small requests.
	minThrottledWeight = 8 << 10
	// windowGrowthDivisor makes the window grow by that fraction in each round trip, which is also the share of attempts that are refused.
	windowGrowthDivisor = 8
	// overloadTicks is how long a node counts as overloaded after a refusal. It is not declared stalled meanwhile,
	// since abandoning its attempts would leave them in doubt and double its load. Rerouting still finds a new leader.
	overloadTicks = int(3 * time.Second / tickInterval)
	// reopeningTicks after the last refusal, the window also grows with time.
	reopeningTicks = int(time.Second / tickInterval)
	// maxAnswerTime is the part of its timeout that a request needs at an overloaded node, if that is less than half.
	maxAnswerTime = 5 * time.Second
	// maxPredictionMargin leaves time for a wrong prediction, and for the retries of an attempt that the node sheds.
	maxPredictionMargin = 2500 * time.Millisecond
	// rateTicks is the interval at which the rate of answers is measured and the queue is searched for excess requests.
	rateTicks = int(250 * time.Millisecond / tickInterval)
	// minRateSampleCount such intervals precede a prediction from that rate, and form its mean.
	minRateSampleCount = 8
)

// throttle shrinks the window of one requestClass to what an overloaded node admits, so that the excess waits here and
// costs the node nothing (journal/bugs/overload-loses-outcomes.md). The zero value is inactive.
type throttle struct {
	// windowWeight is zero while the throttle is inactive.
	windowWeight int64
	refusalTick  int
	// meanAnswerCount is the mean of answerCount over recent intervals of rateTicks.
	answerCount, sampleCount int
	meanAnswerCount          float64
	// nextSearchTick is apart from the connection's, whose searches for expired operations would take every turn.
	nextSearchTick int
}

func (t *throttle) isActive() bool { return t.windowWeight != 0 }

// isThrottled requires the mutex.
func (c *connection) isThrottled() bool {
	return slices.ContainsFunc(c.throttles[:], func(t throttle) bool { return t.isActive() })
}

// getFreeWeight returns how much of the window of class is unused. It requires the mutex.
func (c *connection) getFreeWeight(class requestClass) int64 {
	if c.isAtWriteLimit(class) {
		return 0
	}
	return cmp.Or(c.throttles[class].windowWeight, maxInFlightWeight) - c.inFlight.weights[class]
}

// adjustWindow takes the response to an attempt that has just left inFlight. It requires the mutex.
func (c *connection) adjustWindow(answered *slot, response *kv.Response) {
	switch t := &c.throttles[answered.class]; {
	case response.IsOverloaded():
		t.windowWeight, t.refusalTick = max(c.inFlight.weights[answered.class], minThrottledWeight), c.tick
		c.graceEndTick = max(c.graceEndTick, c.tick+overloadTicks)
	case t.isActive() && response.Status != kv.StatusRetry:
		t.answerCount++
		t.growWindow(answered.weight)
	}
}

func (t *throttle) growWindow(weight int64) {
	t.windowWeight = min(t.windowWeight+weight/windowGrowthDivisor, maxInFlightWeight)
}

// tickThrottle returns the queued operations of class that an overloaded node cannot answer before their deadlines. It requires the mutex.
func (c *connection) tickThrottle(class requestClass, now time.Time) []*Operation {
	const minBacklogCount = 128
	t := &c.throttles[class]
	if !t.isActive() {
		return nil
	}
	quietTicks := c.tick - t.refusalTick
	if quietTicks >= reopeningTicks {
		t.growWindow(t.windowWeight)
		c.sendable.Notify()
	}
	if quietTicks >= overloadTicks && t.windowWeight == maxInFlightWeight && len(c.queued[class]) < minBacklogCount {
		*t = throttle{}
		return nil
	}
	if c.tick%rateTicks != 0 {
		return nil
	}
	t.sampleCount = min(t.sampleCount+1, minRateSampleCount)
	t.meanAnswerCount += (float64(t.answerCount) - t.meanAnswerCount) / float64(t.sampleCount)
	if t.answerCount = 0; !beginQueueSearch(&t.nextSearchTick, c.tick, len(c.queued[class])) {
		return nil
	}
	return c.takeExcess(class, now)
}

// takeExcess requires the mutex. A request that is sent just before its deadline would waste the node's time and end as unknown.
func (c *connection) takeExcess(class requestClass, now time.Time) []*Operation {
	const searchInterval = time.Duration(rateTicks) * tickInterval
	var serviceTime time.Duration
	if t := &c.throttles[class]; t.sampleCount == minRateSampleCount && t.meanAnswerCount >= 1 {
		serviceTime = time.Duration(float64(searchInterval) / t.meanAnswerCount)
	}
	sendTime := now
	return c.queued.takeSelected(nil, class, func(operation *Operation) bool {
		if !operation.canMeetDeadline(now, sendTime) {
			return true
		}
		sendTime = sendTime.Add(serviceTime)
		return false
	})
}

// canMeetDeadline takes the predicted sendTime. Its first call is the strictest, so that a noisy prediction causes few late refusals.
func (o *Operation) canMeetDeadline(now, sendTime time.Time) bool {
	if o.Deadline.IsZero() || o.attempts.isAmbiguous {
		return true
	}
	if o.attempts.answerTime != 0 {
		return o.Deadline.Sub(now) >= o.attempts.answerTime && sendTime.Before(o.Deadline)
	}
	timeout := o.Deadline.Sub(now)
	o.attempts.answerTime = min(timeout/2, maxAnswerTime)
	margin := min((timeout-o.attempts.answerTime)/2, maxPredictionMargin)
	return o.Deadline.Sub(sendTime) >= o.attempts.answerTime+margin
}

// canRetryAfterShedding applies the rule of takeExcess to a retry, which bypasses the queue and so may never be seen by it.
func (o *Operation) canRetryAfterShedding(now time.Time) bool { return o.canMeetDeadline(now, now) }

// refuseOperations completes operations that are not in doubt.
func refuseOperations(operations []*Operation, response *kv.Response) {
	for _, operation := range operations {
		operation.Response = *response
		operation.complete()
	}
}

// trimToWeight returns the shortest prefix of queue that reaches weight, or all of it.
func trimToWeight(queue []*Operation, weight int64) []*Operation {
	for index, operation := range queue {
		if weight -= getWeight(&operation.Request); weight <= 0 {
			return queue[:index+1]
		}
	}
	return queue
}
