package objstore

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

// Priority is the class of a request. A lower value is served first.
type Priority uint8

// PriorityRead is for requests that a user waits for; the others are background work.
const (
	PriorityRead Priority = iota
	PriorityUpload
	PriorityCompaction
	PriorityWarming
	PriorityCollection
	// PriorityProbe is for the ownership token, whose writer reports its failures with SetProbeFailure.
	PriorityProbe
	priorityCount
)

// String returns the name that metrics use.
func (p Priority) String() string {
	return [...]string{"read", "upload", "compaction", "warming", "collection", "probe"}[p]
}

const (
	// maxWindow is the most requests that a node has in flight.
	maxWindow = 512
	// windowGrowth is the growth per successful request: the window regains a tenth of itself per round trip.
	windowGrowth = 0.1
	// Each throttled or timed-out request shrinks the window by so much. The window follows the share of such requests,
	// so a slow tail or a sporadic 503 leaves it open, and a round trip in which all requests time out halves it.
	throttlePenalty = 1
	timeoutPenalty  = 0.5
)

// classLimits bounds the requests in flight per priority, so that a background burst cannot fill the window.
var classLimits = [priorityCount]int{maxWindow, 8, 16, 16, 32, 1}

// limiter admits requests in priority order into a window that shrinks while the store is overloaded and grows otherwise.
// A class with nothing in flight is always admitted, so reads cannot starve the uploads that free the disk.
type limiter struct {
	scheduler    sched.Scheduler
	mutex        sync.Mutex
	window       float64
	windowLimit  float64
	activeCount  int
	activeCounts [priorityCount]int
	waiters      [priorityCount]waiterQueues
}

// waiterQueues alternates first attempts and retries, so that a throttled read does not wait for the whole queue again,
// and the retries of a throttled prefix do not starve other reads.
type waiterQueues struct {
	firstAttempts, retries []sched.Signal
	wasRetryLast           bool
}

func (q *waiterQueues) getQueue(isRetry bool) *[]sched.Signal {
	if isRetry {
		return &q.retries
	}
	return &q.firstAttempts
}

func (q *waiterQueues) hasWaiters() bool { return len(q.firstAttempts)+len(q.retries) > 0 }

// notifyNext requires hasWaiters.
func (q *waiterQueues) notifyNext() {
	q.wasRetryLast = len(q.firstAttempts) == 0 || len(q.retries) > 0 && !q.wasRetryLast
	queue := q.getQueue(q.wasRetryLast)
	(*queue)[0].Notify()
	*queue = (*queue)[1:]
}

func newLimiter(scheduler sched.Scheduler, maxRequestCount int) *limiter {
	limit := float64(min(cmp.Or(maxRequestCount, maxWindow), maxWindow))
	return &limiter{scheduler: scheduler, window: limit, windowLimit: limit}
}

// acquireSlot reports false if deadline passes before the request is admitted.
func (l *limiter) acquireSlot(priority Priority, deadline time.Time, isRetry bool) bool {
	l.mutex.Lock()
	if l.takeSlot(priority) {
		l.mutex.Unlock()
		return true
	}
	waiter, queue := l.scheduler.NewSignal(), l.waiters[priority].getQueue(isRetry)
	*queue = append(*queue, waiter)
	l.mutex.Unlock()
	if waiter.Wait(deadline) {
		return true
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := slices.Index(*queue, waiter)
	if index >= 0 {
		*queue = slices.Delete(*queue, index, index+1)
	}
	return index < 0
}

// tryAcquireSlot is acquireSlot without waiting.
func (l *limiter) tryAcquireSlot(priority Priority) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.takeSlot(priority)
}

// takeSlot cannot overtake a waiter, because releaseSlot admits every waiter that fits.
func (l *limiter) takeSlot(priority Priority) bool {
	count := l.activeCounts[priority]
	if count > 0 && (count >= classLimits[priority] || float64(l.activeCount) >= l.window) {
		return false
	}
	l.activeCounts[priority]++
	l.activeCount++
	return true
}

func (l *limiter) releaseSlot(priority Priority, windowChange float64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.activeCounts[priority]--
	l.activeCount--
	l.admitWaiters(windowChange)
}

func (l *limiter) changeWindow(windowChange float64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.admitWaiters(windowChange)
}

// admitWaiters first applies windowChange. It requires the mutex.
func (l *limiter) admitWaiters(windowChange float64) {
	l.window = min(max(l.window+windowChange, 1), l.windowLimit)
	for class := range priorityCount {
		for l.waiters[class].hasWaiters() && l.takeSlot(class) {
			l.waiters[class].notifyNext()
		}
	}
}

func (l *limiter) getWindow() float64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.window
}
