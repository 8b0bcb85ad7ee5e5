package objstore

import (
	"cmp"
	"slices"
	"sort"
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
	// minBacklogAge is how much older than the newest waiter the oldest is in a backlog.
	minBacklogAge = 500 * time.Millisecond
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
	firstAttempts, retries waiterQueue
	wasRetryLast           bool
}

func (q *waiterQueues) getQueue(isRetry bool) *waiterQueue {
	if isRetry {
		return &q.retries
	}
	return &q.firstAttempts
}

func (q *waiterQueues) hasWaiters() bool {
	return len(q.firstAttempts.waiters)+len(q.retries.waiters) > 0
}

// notifyNext requires hasWaiters.
func (q *waiterQueues) notifyNext() {
	q.wasRetryLast = len(q.firstAttempts.waiters) == 0 || len(q.retries.waiters) > 0 && !q.wasRetryLast
	q.getQueue(q.wasRetryLast).takeNext().Notify()
}

// waiterQueue serves the oldest call first. With a backlog, it alternates between that and the newest, since the backlog
// of a sudden throttle takes longer than the timeouts of the calls that follow it.
type waiterQueue struct {
	// waiters is ordered by startTime.
	waiters       []waiter
	wasNewestLast bool
}

type waiter struct {
	signal    sched.Signal
	startTime time.Time
}

func isBacklog(oldest, newest waiter) bool {
	return newest.startTime.Sub(oldest.startTime) >= minBacklogAge
}

func (q *waiterQueue) addWaiter(added waiter) {
	index := sort.Search(len(q.waiters), func(i int) bool { return q.waiters[i].startTime.After(added.startTime) })
	q.waiters = slices.Insert(q.waiters, index, added)
}

func (q *waiterQueue) takeNext() sched.Signal {
	oldest, newest := q.waiters[0], q.waiters[len(q.waiters)-1]
	if q.wasNewestLast = !q.wasNewestLast && isBacklog(oldest, newest); q.wasNewestLast {
		q.waiters = q.waiters[:len(q.waiters)-1]
		return newest.signal
	}
	q.waiters = q.waiters[1:]
	return oldest.signal
}

func newLimiter(scheduler sched.Scheduler, maxRequestCount int) *limiter {
	limit := float64(min(cmp.Or(maxRequestCount, maxWindow), maxWindow))
	return &limiter{scheduler: scheduler, window: limit, windowLimit: limit}
}

// acquireSlot reports false if deadline passes before the request is admitted.
func (l *limiter) acquireSlot(priority Priority, startTime, deadline time.Time, isRetry bool) bool {
	l.mutex.Lock()
	if l.takeSlot(priority) {
		l.mutex.Unlock()
		return true
	}
	added := waiter{l.scheduler.NewSignal(), startTime}
	queue := l.waiters[priority].getQueue(isRetry)
	queue.addWaiter(added)
	l.mutex.Unlock()
	if added.signal.Wait(deadline) {
		return true
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := slices.Index(queue.waiters, added)
	if index >= 0 {
		queue.waiters = slices.Delete(queue.waiters, index, index+1)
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
