package objstore

import (
	"errors"
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

const (
	// prefixLength characters of a name's last element belong to its prefix. S3 limits the rate of each of its
	// partitions, which are spans of names; data objects have 4,096 such prefixes.
	prefixLength = 3
	// overloadExpiry is how long a prefix counts as overloaded after a request for it was throttled or timed out.
	overloadExpiry = 10 * time.Second
	// reportedWindowLoss is the least decrease of the window that tells lasting throttling from sporadic 503 responses.
	reportedWindowLoss = 32
)

// prefixLimiter keeps an overload of some prefixes from delaying requests for the others. Every request needs a slot
// of allRequests. One for an overloaded prefix first needs a slot of overloadedRequests, which alone shrinks on throttling.
type prefixLimiter struct {
	scheduler                       sched.Scheduler
	allRequests, overloadedRequests *limiter

	mutex         sync.Mutex
	overloadTimes map[string]time.Time
	pruneTime     time.Time
	// These are the times of the last failures of prefixes that were overloaded already.
	repeatedOverloadTime, repeatedThrottleTime time.Time
}

// requestSlot is the admission of one request.
type requestSlot struct {
	priority     Priority
	prefix       string
	isOverloaded bool
	// isOverloadLasting is set if any prefix has failed repeatedly within overloadExpiry.
	isOverloadLasting bool
}

func newPrefixLimiter(scheduler sched.Scheduler, maxRequestCount int) *prefixLimiter {
	return &prefixLimiter{
		scheduler: scheduler, overloadTimes: map[string]time.Time{},
		allRequests: newLimiter(scheduler, maxRequestCount), overloadedRequests: newLimiter(scheduler, maxRequestCount),
	}
}

func isRecent(eventTime, now time.Time) bool {
	return !eventTime.IsZero() && now.Sub(eventTime).Abs() < overloadExpiry
}

func (l *prefixLimiter) newSlot(priority Priority, objectName string) requestSlot {
	prefix := objectName[:min(strings.LastIndexByte(objectName, '/')+1+prefixLength, len(objectName))]
	now := l.scheduler.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return requestSlot{priority, prefix, isRecent(l.overloadTimes[prefix], now), isRecent(l.repeatedOverloadTime, now)}
}

// acquireSlot reports false if deadline passes before the request is admitted.
func (l *prefixLimiter) acquireSlot(priority Priority, objectName string, deadline time.Time, isRetry bool) (requestSlot, bool) {
	slot := l.newSlot(priority, objectName)
	return slot, l.acquireLimiters(slot, func(limiter *limiter) bool { return limiter.acquireSlot(priority, deadline, isRetry) })
}

// tryAcquireSlot is acquireSlot without waiting.
func (l *prefixLimiter) tryAcquireSlot(priority Priority, objectName string) (requestSlot, bool) {
	slot := l.newSlot(priority, objectName)
	return slot, l.acquireLimiters(slot, func(limiter *limiter) bool { return limiter.tryAcquireSlot(priority) })
}

func (l *prefixLimiter) acquireLimiters(slot requestSlot, acquire func(*limiter) bool) bool {
	if slot.isOverloaded && !acquire(l.overloadedRequests) {
		return false
	}
	isAdmitted := acquire(l.allRequests)
	if !isAdmitted && slot.isOverloaded {
		l.overloadedRequests.releaseSlot(slot.priority, 0)
	}
	return isAdmitted
}

// releaseSlot takes the request's error if that shows an overload (ErrThrottled or a timeout), and otherwise nil.
func (l *prefixLimiter) releaseSlot(slot requestSlot, overloadErr error) {
	windowChange, isThrottled := windowGrowth, errors.Is(overloadErr, ErrThrottled)
	if overloadErr != nil {
		l.recordOverload(slot, isThrottled)
		if windowChange = -timeoutPenalty; isThrottled {
			windowChange = -throttlePenalty
		}
	}
	if slot.isOverloaded {
		l.overloadedRequests.releaseSlot(slot.priority, windowChange)
	} else if overloadErr == nil && !slot.isOverloadLasting {
		l.overloadedRequests.changeWindow(windowChange)
	}
	// Only the first timeout of a prefix shrinks allRequests: it may come from the node's link or the whole store.
	if slot.isOverloaded || isThrottled {
		windowChange = max(windowChange, 0)
	}
	l.allRequests.releaseSlot(slot.priority, windowChange)
}

// returnSlot is releaseSlot for a request that was not sent, and changes no window.
func (l *prefixLimiter) returnSlot(slot requestSlot) {
	if slot.isOverloaded {
		l.overloadedRequests.releaseSlot(slot.priority, 0)
	}
	l.allRequests.releaseSlot(slot.priority, 0)
}

func (l *prefixLimiter) recordOverload(slot requestSlot, isThrottled bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := l.scheduler.Now()
	if l.overloadTimes[slot.prefix] = now; slot.isOverloaded {
		if l.repeatedOverloadTime = now; isThrottled {
			l.repeatedThrottleTime = now
		}
	}
	if !isRecent(l.pruneTime, now) {
		l.pruneTime = now
		maps.DeleteFunc(l.overloadTimes, func(_ string, overloadTime time.Time) bool { return !isRecent(overloadTime, now) })
	}
}

func (l *prefixLimiter) getWindow() float64 {
	return min(l.allRequests.getWindow(), l.overloadedRequests.getWindow())
}

// IsThrottled reports whether the store keeps refusing some requests for their rate.
func (c *Client) IsThrottled() bool {
	limit := c.limiter.overloadedRequests.windowLimit
	windowLoss := limit - c.limiter.overloadedRequests.getWindow()
	c.limiter.mutex.Lock()
	defer c.limiter.mutex.Unlock()
	return windowLoss >= min(reportedWindowLoss, limit/2) && isRecent(c.limiter.repeatedThrottleTime, c.scheduler.Now())
}
