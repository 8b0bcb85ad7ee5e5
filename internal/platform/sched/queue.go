package sched

import (
	"sync"
	"time"
)

// Queue passes items from any task to one consumer, which takes them in batches. Producers bound its length.
type Queue[T any] struct {
	mutex  sync.Mutex
	items  []T
	signal Signal
}

// NewQueue returns an empty Queue.
func NewQueue[T any](scheduler Scheduler) *Queue[T] { return &Queue[T]{signal: scheduler.NewSignal()} }

// Push appends items. It never blocks.
func (q *Queue[T]) Push(items ...T) {
	q.mutex.Lock()
	q.items = append(q.items, items...)
	q.mutex.Unlock()
	q.signal.Notify()
}

// TakeAll returns the queued items, waiting until there is one or deadline passes. The queue reuses spare, normally the previous result.
func (q *Queue[T]) TakeAll(spare []T, deadline time.Time) []T {
	clear(spare)
	for {
		q.mutex.Lock()
		items := q.items
		if len(items) > 0 {
			q.items = spare[:0]
			q.mutex.Unlock()
			return items
		}
		q.mutex.Unlock()
		if !q.signal.Wait(deadline) {
			return spare[:0]
		}
	}
}
