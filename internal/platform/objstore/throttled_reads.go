package objstore

import (
	"container/list"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

// fastRetryDelay replaces the backoff of the oldest throttled read.
const fastRetryDelay = 2 * time.Millisecond

// throttledReads has a sched.Signal for each read in progress that was throttled, oldest first. If refusals take no time,
// the window bounds no rate, and old reads with their long backoff would lose the store's capacity to new ones.
// So the oldest skips its backoff. No read waits for another, since that one's prefix may stay throttled.
type throttledReads struct {
	mutex   sync.Mutex
	signals list.List
}

func (r *throttledReads) addRead(scheduler sched.Scheduler) *list.Element {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.signals.PushBack(scheduler.NewSignal())
}

func (r *throttledReads) removeRead(read *list.Element) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if next := read.Next(); next != nil && read == r.signals.Front() {
		next.Value.(sched.Signal).Notify()
	}
	r.signals.Remove(read)
}

// waitForRetry waits for delay, or less if read is or becomes the oldest. It reports whether deadline leaves time for an attempt.
func (r *throttledReads) waitForRetry(scheduler sched.Scheduler, read *list.Element, delay time.Duration, deadline time.Time) bool {
	r.mutex.Lock()
	if read == r.signals.Front() {
		delay = fastRetryDelay
	}
	r.mutex.Unlock()
	now := scheduler.Now()
	read.Value.(sched.Signal).Wait(now.Add(min(delay, deadline.Sub(now))))
	return scheduler.Now().Before(deadline)
}
