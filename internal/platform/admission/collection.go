package admission

import "time"

const (
	// MinBacklogDelay is the queue delay from which a worker counts as behind during a garbage collection.
	MinBacklogDelay = 2 * time.Millisecond
	// A collection backlog lasts until backlogDrainTime after the mark phase, and for maxBacklogDuration at most.
	backlogDrainTime   = 300 * time.Millisecond
	maxBacklogDuration = time.Second
	// minBacklogInterval lies between the starts of two, so that a node that collects all the time still does all its work.
	minBacklogInterval = 5 * time.Second
	// backlogPause is the wait of a flush, upload or compaction after each time slice.
	backlogPause = 10 * time.Millisecond
)

// collectionBacklog is the period in which a garbage collection leaves a busy node too little CPU time.
// Work that no caller waits for is then postponed (journal/collection-backlog.md).
type collectionBacklog struct {
	startTime time.Time
	duration  time.Duration
}

// observeMarkPhase takes a worker's queue delay during the mark phase of a collection.
func (b *collectionBacklog) observeMarkPhase(now time.Time, delay time.Duration) {
	if delay >= MinBacklogDelay && now.Sub(b.startTime).Abs() >= minBacklogInterval {
		b.startTime, b.duration = now, backlogDrainTime
	} else if b.isActive(now) {
		b.duration = min(now.Sub(b.startTime).Abs()+backlogDrainTime, maxBacklogDuration)
	}
}

func (b *collectionBacklog) isActive(now time.Time) bool {
	return now.Sub(b.startTime).Abs() < b.duration
}

// HasCollectionBacklog reports whether a garbage collection has just caused a backlog of requests.
func (c *Controller) HasCollectionBacklog(now time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.collectionBacklog.isActive(now)
}
