package router

import (
	"container/heap"
	"container/list"
	"sync"
	"time"
)

// retryQueue holds the operations that are in a backoff. retry_group.go bounds the rate of their attempts.
type retryQueue struct {
	mutex sync.Mutex
	// retries has an entry for each operation, and probes one for each element of groups.
	retries, probes retryHeap
	groups          map[retryCause]*retryGroup
	earlyProbeIndex int
	// released operations are due at once.
	released []*Operation
	isClosed bool
}

type retry struct {
	// operation is nil in an entry of retryQueue.probes.
	operation *Operation
	dueTime   time.Time
	heapIndex int
	// group is nil if the operation waits only for dueTime. Otherwise element is its entry in group.members.
	group   *retryGroup
	element *list.Element
}

// getBackoff returns the wait that follows failures since firstFailureTime.
func getBackoff(firstFailureTime, now time.Time, limit time.Duration) time.Duration {
	return min(max(now.Sub(firstFailureTime)/backoffDivisor, minBackoff), limit)
}

// pushRetry reports whether the queue is now due earlier, and whether it is open.
func (q *retryQueue) pushRetry(operation *Operation, now time.Time) (isFirst, isAccepted bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed {
		return false, false
	}
	entry := &retry{operation: operation}
	if q.shouldGroup(operation) {
		isFirst = q.joinGroup(entry, now)
	} else {
		entry.dueTime = now.Add(getBackoff(operation.attempts.firstFailureTime, now, maxBackoff))
	}
	if !operation.Deadline.IsZero() && operation.Deadline.Before(entry.dueTime) {
		entry.dueTime = operation.Deadline
	}
	if operation.isCancelled.Load() {
		entry.dueTime = now
	}
	heap.Push(&q.retries, entry)
	return isFirst || entry.heapIndex == 0, true
}

// getDueTime returns the time of the first retry, or limit if that is earlier.
func (q *retryQueue) getDueTime(limit time.Time) time.Time {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, entries := range [...]retryHeap{q.retries, q.probes} {
		if len(entries) > 0 && entries[0].dueTime.Before(limit) {
			limit = entries[0].dueTime
		}
	}
	return limit
}

func (q *retryQueue) takeDue(operations []*Operation, now time.Time, includesCancelled bool) []*Operation {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if includesCancelled {
		var cancelled []*retry
		for _, entry := range q.retries {
			if entry.operation.isCancelled.Load() {
				cancelled = append(cancelled, entry)
			}
		}
		for _, entry := range cancelled {
			q.releaseRetry(entry)
		}
	}
	for q.retries.hasDueEntry(now) {
		q.releaseRetry(q.retries[0])
	}
	for q.probes.hasDueEntry(now) {
		q.probeGroup(q.probes[0].group, now)
	}
	operations = append(operations, q.released...)
	clear(q.released)
	q.released = q.released[:0]
	return operations
}

// releaseRetry requires the mutex.
func (q *retryQueue) releaseRetry(entry *retry) {
	entry.leaveGroup()
	heap.Remove(&q.retries, entry.heapIndex)
	q.released = append(q.released, entry.operation)
}

func (q *retryQueue) closeAndDrain() []*Operation {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	operations := q.released
	for _, entry := range q.retries {
		entry.leaveGroup()
		operations = append(operations, entry.operation)
	}
	q.retries, q.probes, q.groups, q.released, q.isClosed = nil, nil, nil, nil, true
	return operations
}

type retryHeap []*retry

func (h retryHeap) hasDueEntry(now time.Time) bool { return len(h) > 0 && !now.Before(h[0].dueTime) }

func (h retryHeap) Len() int { return len(h) }

func (h retryHeap) Less(i, j int) bool { return h[i].dueTime.Before(h[j].dueTime) }

func (h retryHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *retryHeap) Push(value any) {
	entry := value.(*retry)
	entry.heapIndex, *h = len(*h), append(*h, entry)
}

func (h *retryHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex] = nil
	*h = (*h)[:lastIndex]
	return last
}
