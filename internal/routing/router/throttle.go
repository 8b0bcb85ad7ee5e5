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
	// probeWeight admits about one.
	probeWeight = minThrottledWeight / 16
	// windowGrowthDivisor makes the window grow by that fraction in each round trip, which is also the share of attempts that are refused.
	windowGrowthDivisor = 8
	// overloadTicks is how long a node counts as overloaded after a refusal. It is not declared stalled meanwhile,
	// since abandoning its attempts would leave them in doubt and double its load. Rerouting still finds a new leader.
	overloadTicks = int(3 * time.Second / tickInterval)
	// targetDelayTicks leaves the writes in flight enough time even if the node loses most of its CPU time.
	targetDelayTicks = int(750 * time.Millisecond / tickInterval)
	// reopeningTicks after the last refusal or slow answer, fast answers double the window in each round trip.
	reopeningTicks = int(time.Second / tickInterval)
	// exemptionTicks after the last refusal, Operation.Renewal applies again.
	exemptionTicks = int(30 * time.Second / tickInterval)
	// maxAnswerTime is the part of its timeout that a request needs at an overloaded node, if that is less than half.
	maxAnswerTime = 5 * time.Second
	// maxPredictionMargin leaves time for a wrong prediction, and for the retries of an attempt that the node sheds.
	maxPredictionMargin = 2500 * time.Millisecond
	// rateTicks is the interval at which the rate of answers is measured and the queue is searched for excess requests.
	rateTicks = int(250 * time.Millisecond / tickInterval)
	// minRateSampleCount such intervals precede a prediction from that rate, and form its mean.
	minRateSampleCount = 8
	// reliefTime lets a slow node transfer its leaderships, which a prediction from its rate does not foresee.
	reliefTime  = 7500 * time.Millisecond
	reliefTicks = int(reliefTime / tickInterval)
)

// throttle shrinks the window of one requestClass to what an overloaded node admits, so that the excess waits here and
// costs the node nothing (journal/bugs/overload-loses-outcomes.md). The zero value is inactive.
type throttle struct {
	// windowWeight is zero while the throttle is inactive.
	windowWeight int64
	// congestionTick is that of the last refusal or slow answer.
	refusalTick, congestionTick int
	// baseLatencyTicks is the part of the latency that the window does not cause.
	baseLatencyTicks int
	// meanAnswerCount is the mean of answerCount over recent intervals of rateTicks.
	answerCount, sampleCount int
	meanAnswerCount          float64
	// nextSearchTick is apart from the connection's, whose searches for expired operations would take every turn.
	nextSearchTick int
	// reliefEndTick and nextReliefTick are reliefTicks after the first and the last excess request of a series.
	reliefEndTick, nextReliefTick int
}

func (t *throttle) isActive() bool { return t.windowWeight != 0 }

// isExempt reports whether operation may wait for its turn instead of being refused. A backlog keeps the throttle active,
// even if a slow link has long been its only cause.
func (t *throttle) isExempt(operation *Operation, tick int) bool {
	return !t.isActive() || operation.Renewal != nil && tick-t.refusalTick >= exemptionTicks
}

// isThrottled requires the mutex.
func (c *connection) isThrottled() bool {
	return slices.ContainsFunc(c.throttles[:], func(t throttle) bool { return t.isActive() })
}

// getFreeWeight returns how much of the window of class is unused. It requires the mutex.
func (c *connection) getFreeWeight(class requestClass) int64 {
	if c.isAtWriteLimit(class) || class >= firstDataClass && !c.isLocal && c.transit.isFull() {
		return 0
	}
	return cmp.Or(c.throttles[class].windowWeight, maxInFlightWeight) - c.inFlight.weights[class]
}

// adjustWindow takes the response to an attempt that has just left inFlight. It requires the mutex.
func (c *connection) adjustWindow(answered *slot, response *kv.Response) {
	switch t := &c.throttles[answered.class]; {
	case response.IsOverloaded() && answered.class >= firstDataClass:
		t.windowWeight = max(min(c.inFlight.weights[answered.class], cmp.Or(t.windowWeight, maxInFlightWeight)), minThrottledWeight)
		t.refusalTick, t.congestionTick, t.baseLatencyTicks = c.tick, c.tick, c.progress[answered.class].baseLatencyTicks
		c.graceEndTick = max(c.graceEndTick, c.tick+overloadTicks)
	case t.isActive() && response.Status != kv.StatusRetry:
		t.answerCount++
		t.followLatency(answered, c.tick)
	}
}

// followLatency keeps the node's delay of writes near targetDelayTicks. Reads may wait for the bucket, so they never shrink the window.
func (t *throttle) followLatency(answered *slot, tick int) {
	latencyTicks := tick - answered.sentTick
	switch delayTicks := latencyTicks - t.baseLatencyTicks; {
	case delayTicks <= targetDelayTicks/2 && tick-t.congestionTick >= reopeningTicks:
		t.growWindow(answered.weight)
	case delayTicks <= targetDelayTicks || !answered.isWrite:
		t.growWindow(answered.weight / windowGrowthDivisor)
	case t.windowWeight == minThrottledWeight && answered.sentTick > t.congestionTick:
		// The smallest window does not cause this latency. A slow disk may.
		t.baseLatencyTicks = latencyTicks
	case t.windowWeight > minThrottledWeight:
		// One round trip of such answers leaves the window that would have met the target.
		t.windowWeight = max(t.windowWeight-answered.weight*int64(delayTicks-targetDelayTicks)/int64(latencyTicks), minThrottledWeight)
		t.congestionTick = tick
	}
}

func (t *throttle) growWindow(weight int64) {
	t.windowWeight = min(t.windowWeight+weight, maxInFlightWeight)
}

// tickThrottle returns the queued operations of class that an overloaded node cannot answer before their deadlines. It requires the mutex.
func (c *connection) tickThrottle(class requestClass, now time.Time) []*Operation {
	const minBacklogCount = 128
	t := &c.throttles[class]
	if !t.isActive() {
		return nil
	}
	quietTicks := c.tick - t.refusalTick
	if c.tick-t.congestionTick >= reopeningTicks {
		if c.getFreeWeight(class) > 0 {
			t.growWindow(t.windowWeight / windowGrowthDivisor)
		} else {
			// The requests in flight may all wait for one range or the bucket. The answer to another one reopens the window.
			t.growWindow(probeWeight)
			c.sendable.Notify()
		}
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
	t := &c.throttles[class]
	if t.sampleCount == minRateSampleCount && t.meanAnswerCount >= 1 {
		serviceTime = time.Duration(float64(searchInterval) / t.meanAnswerCount)
	}
	sendTime := now
	return c.queued.takeSelected(nil, class, func(operation *Operation) bool {
		if !t.isExempt(operation, c.tick) && !operation.canMeetDeadline(now, sendTime, serviceTime != 0) &&
			!t.postponeRefusal(operation.Deadline.Sub(now), c.tick) {
			return true
		}
		sendTime = sendTime.Add(serviceTime)
		return false
	})
}

// postponeRefusal reports whether an excess request with this remaining timeout stays queued, as it does for reliefTime
// at the start of an excess (journal/bugs/overloaded-peers-relieve-no-slow-node.md).
func (t *throttle) postponeRefusal(timeout time.Duration, tick int) bool {
	if timeout <= reliefTime+maxAnswerTime+maxPredictionMargin {
		return false
	}
	if tick >= t.nextReliefTick {
		t.reliefEndTick = tick + reliefTicks
	}
	t.nextReliefTick = tick + reliefTicks
	return tick < t.reliefEndTick
}

// canMeetDeadline is strictest for the first sendTime that isPredicted, so that a noisy prediction causes few late refusals.
func (o *Operation) canMeetDeadline(now, sendTime time.Time, isPredicted bool) bool {
	if o.Deadline.IsZero() || o.attempts.isAmbiguous {
		return true
	}
	timeout := o.Deadline.Sub(now)
	if o.setAnswerTime(now); o.attempts.hasPrediction || !isPredicted {
		return timeout >= o.attempts.answerTime && sendTime.Before(o.Deadline)
	}
	o.attempts.hasPrediction = true
	margin := min((timeout-o.attempts.answerTime)/2, maxPredictionMargin)
	return o.Deadline.Sub(sendTime) >= o.attempts.answerTime+margin
}

// setAnswerTime follows the first contact with an overloaded node.
func (o *Operation) setAnswerTime(now time.Time) {
	if o.attempts.answerTime == 0 && !o.Deadline.IsZero() {
		o.attempts.answerTime = min(max(o.Deadline.Sub(now)/2, 1), maxAnswerTime)
	}
}

// canRetryAfterShedding applies the rule of takeExcess to a retry, which bypasses the queue and so may never be seen by it.
func (o *Operation) canRetryAfterShedding(now time.Time) bool {
	return o.canMeetDeadline(now, now, false)
}

// refuseOperations completes operations that are not in doubt.
// Many take another task, since their Completers would delay the ticks that find the next ones.
func (r *Router) refuseOperations(operations []*Operation, response *kv.Response) {
	refuse := func() {
		for _, operation := range operations {
			operation.Response = *response
			operation.complete()
		}
	}
	if len(operations) >= minParallelCount && r.options.Local == nil {
		r.scheduler.Go(refuse)
	} else {
		refuse()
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
