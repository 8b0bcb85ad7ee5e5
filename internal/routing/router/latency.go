package router

import (
	"slices"
	"sort"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

const (
	// latencyMarginTicks is how much longer than the node's slowest recent answer an attempt may take.
	latencyMarginTicks = int(2 * time.Second / tickInterval)
	// slowTicks is the latency above which an answer extends timeouts.
	slowTicks = attemptTicks - latencyMarginTicks
	// lateAnswerTicks is how long after its sending the answer to an attempt that timed out is still measured.
	lateAnswerTicks = int(30 * time.Second / tickInterval)
	// minBytesPerTick adds a second for each MiB to the timeout of an attempt, which stays inside the deduplication window.
	minBytesPerTick = (1 << 20) / int64(time.Second/tickInterval)
)

// latencyTracker adapts the timeout of attempts to a node's backlog. With a fixed timeout, a node that is further behind
// would get every request repeatedly, have all its answers discarded, and never catch up (journal/scale-out.md).
type latencyTracker struct {
	// isMeasuring is set only while an attempt is slow, so that other answers cost nothing.
	isMeasuring bool
	// samples holds each slow answer that no later one has matched: ticks ascend and latencies descend.
	samples []latencySample
	// timedOutTag, unless zero, is an attempt that timed out. On a stream with few requests, only its answer reveals the backlog.
	timedOutTag      uint64
	timedOutSentTick int
}

type latencySample struct{ answerTick, latencyTicks int }

// measureAnswers must run before the answered attempts leave inFlight.
func (t *latencyTracker) measureAnswers(answers []answer, inFlight *inFlightTable, tick int) {
	oldestSentTick := tick
	for i := range answers {
		sentTick := tick
		if tag := answers[i].tag; tag != handshakeTag && tag == t.timedOutTag {
			sentTick, t.timedOutTag = t.timedOutSentTick, 0
		} else if s := inFlight.findSlot(tag); s != nil && s.sentTick < oldestSentTick && !s.operation.isMethod() {
			sentTick = s.sentTick
		}
		// These two follow the node's own timeouts, for the bucket or its disk, and must not delay a failover.
		if status := answers[i].response.Status; status != kv.StatusRetry && status != kv.StatusUnknown {
			oldestSentTick = min(oldestSentTick, sentTick)
		}
	}
	if latencyTicks := tick - oldestSentTick; latencyTicks > slowTicks {
		t.samples = slices.DeleteFunc(t.samples, func(s latencySample) bool { return s.latencyTicks <= latencyTicks })
		t.samples = append(t.samples, latencySample{tick, latencyTicks})
	}
}

// getTimeoutTick considers the answers since attemptTicks before the attempt was sent.
func (t *latencyTracker) getTimeoutTick(s slot) int {
	timeoutTicks := attemptTicks<<s.operation.attempts.stallCount + int(s.weight/minBytesPerTick)
	if index := sort.Search(len(t.samples), func(i int) bool { return t.samples[i].answerTick >= s.sentTick-attemptTicks }); index < len(t.samples) {
		timeoutTicks = max(timeoutTicks, t.samples[index].latencyTicks+latencyMarginTicks)
	}
	return s.sentTick + timeoutTicks
}

func (t *latencyTracker) recordTimeout(s slot) {
	if t.timedOutTag == 0 {
		t.timedOutTag, t.timedOutSentTick = s.tag, s.sentTick
	}
}

// updateMeasuring takes the sentTick of the oldest data request in flight, or else tick, and returns when it must be called again.
func (t *latencyTracker) updateMeasuring(oldestSentTick, tick int) (nextTick int) {
	if tick-t.timedOutSentTick >= lateAnswerTicks {
		t.timedOutTag = 0
	}
	if t.isMeasuring = tick-oldestSentTick >= slowTicks || t.timedOutTag != 0; t.isMeasuring {
		return tick + attemptTicks
	}
	return oldestSentTick + slowTicks
}
