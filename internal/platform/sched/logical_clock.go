package sched

import (
	"sync/atomic"
	"time"
)

// LogicalClock is a hybrid logical clock. It jumps forward to the wall clock and to any time that it is told of, and
// otherwise runs at the speed of the monotonic clock. So it keeps running when a wall clock that was ahead is corrected.
// It orders and expires events; it does not tell the date.
type LogicalClock struct {
	origin time.Time
	// originNanos is what the clock shows, in Unix nanoseconds, less the monotonic time since origin.
	originNanos atomic.Int64
}

// GetTime returns the clock's time at now, which is a result of the process's Scheduler.Now.
func (c *LogicalClock) GetTime(now time.Time) time.Time { return c.AdvanceTime(now, now) }

// AdvanceTime makes the clock show at least minimum at now, and returns what it shows. An old now would overshoot.
func (c *LogicalClock) AdvanceTime(now, minimum time.Time) time.Time {
	elapsed := now.Sub(c.origin).Nanoseconds()
	for required := minimum.UnixNano() - elapsed; ; {
		if current := c.originNanos.Load(); current >= required || c.originNanos.CompareAndSwap(current, required) {
			return time.Unix(0, max(current, required)+elapsed)
		}
	}
}
