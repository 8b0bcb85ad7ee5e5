package objstore

import (
	"container/list"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

// fastRetryDelay replaces the backoff of the oldest throttled read.
const fastRetryDelay = 2 * time.Millisecond

// throttledReads has a waiter for each read in progress that was throttled, oldest first. If refusals take no time,
// the window bounds no rate, and old reads with their long backoff would lose the store's capacity to new ones.
// So the oldest skips its backoff, and with a backlog the newest too, as in waiterQueue.
// No read waits for another, since that one's prefix may stay throttled.
type throttledReads struct {
	mutex   sync.Mutex
	waiters list.List
}

func (r *throttledReads) addRead(scheduler sched.Scheduler) *list.Element {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.waiters.PushBack(waiter{scheduler.NewSignal(), scheduler.Now()})
}

func (r *throttledReads) removeRead(read *list.Element) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous, next := read.Prev(), read.Next()
	if r.waiters.Remove(read); previous == nil && next != nil {
		next.Value.(waiter).signal.Notify()
	} else if previous != nil && next == nil && r.isNewestOfBacklog(previous) {
		previous.Value.(waiter).signal.Notify()
	}
}

// isNewestOfBacklog requires the mutex.
func (r *throttledReads) isNewestOfBacklog(read *list.Element) bool {
	return read == r.waiters.Back() && isBacklog(r.waiters.Front().Value.(waiter), read.Value.(waiter))
}

// waitForRetry waits for delay, or less if read skips its backoff. It reports whether deadline leaves time for an attempt.
func (r *throttledReads) waitForRetry(scheduler sched.Scheduler, read *list.Element, delay time.Duration, deadline time.Time) bool {
	r.mutex.Lock()
	if read == r.waiters.Front() || r.isNewestOfBacklog(read) {
		delay = fastRetryDelay
	}
	r.mutex.Unlock()
	now := scheduler.Now()
	read.Value.(waiter).signal.Wait(now.Add(min(delay, deadline.Sub(now))))
	return scheduler.Now().Before(deadline)
}
