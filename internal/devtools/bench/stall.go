package bench

import (
	"sync"
	"time"
)

// timeSpan is an interval of time, in offsets from the start of the load.
type timeSpan struct{ start, end time.Duration }

// stallTracker finds how long one range had a put waiting and acknowledged none.
// The time since the last acknowledgement is not enough: after an outage, a new put often overtakes the retries of those that waited.
type stallTracker struct {
	mutex               sync.Mutex
	lastAcknowledgement time.Duration
	// gaps holds the intervals between acknowledgements that no later one exceeds, oldest first.
	gaps []timeSpan
}

// finishPut returns the longest part of the put's wait in which the range acknowledged nothing.
func (t *stallTracker) finishPut(intendedTime, now time.Duration, isAcknowledged bool) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	stall := now - max(intendedTime, t.lastAcknowledgement)
	for index := len(t.gaps) - 1; index >= 0 && t.gaps[index].end > intendedTime; index-- {
		stall = max(stall, t.gaps[index].end-max(intendedTime, t.gaps[index].start))
	}
	if length := now - t.lastAcknowledgement; isAcknowledged && length > 0 {
		for last := len(t.gaps) - 1; last >= 0 && t.gaps[last].end-t.gaps[last].start <= length; last-- {
			t.gaps = t.gaps[:last]
		}
		t.gaps, t.lastAcknowledgement = append(t.gaps, timeSpan{t.lastAcknowledgement, now}), now
	}
	return stall
}
