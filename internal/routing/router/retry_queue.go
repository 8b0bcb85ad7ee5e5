package router

import (
	"container/heap"
	"slices"
	"sync"
	"time"
)

// retryQueue holds the operations that are in a backoff.
type retryQueue struct {
	mutex    sync.Mutex
	retries  retryHeap
	isClosed bool
}

type retry struct {
	operation *Operation
	dueTime   time.Time
}

// pushRetry reports whether the operation is now the first that is due, and whether the queue is open.
func (q *retryQueue) pushRetry(operation *Operation, dueTime time.Time) (isFirst, isAccepted bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed {
		return false, false
	}
	heap.Push(&q.retries, retry{operation, dueTime})
	return q.retries[0].operation == operation, true
}

// getDueTime returns the time of the first retry, or limit if that is earlier.
func (q *retryQueue) getDueTime(limit time.Time) time.Time {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.retries) > 0 && q.retries[0].dueTime.Before(limit) {
		return q.retries[0].dueTime
	}
	return limit
}

func (q *retryQueue) takeDue(operations []*Operation, now time.Time, includesCancelled bool) []*Operation {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if includesCancelled {
		q.retries = slices.DeleteFunc(q.retries, func(r retry) bool {
			isCancelled := r.operation.isCancelled.Load()
			if isCancelled {
				operations = append(operations, r.operation)
			}
			return isCancelled
		})
		heap.Init(&q.retries)
	}
	for len(q.retries) > 0 && !now.Before(q.retries[0].dueTime) {
		operations = append(operations, heap.Pop(&q.retries).(retry).operation)
	}
	return operations
}

func (q *retryQueue) closeAndDrain() []*Operation {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	operations := make([]*Operation, len(q.retries))
	for i, retry := range q.retries {
		operations[i] = retry.operation
	}
	q.retries, q.isClosed = nil, true
	return operations
}

type retryHeap []retry

func (h retryHeap) Len() int { return len(h) }

func (h retryHeap) Less(i, j int) bool { return h[i].dueTime.Before(h[j].dueTime) }

func (h retryHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }

func (h *retryHeap) Push(value any) { *h = append(*h, value.(retry)) }

func (h *retryHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex] = retry{}
	*h = (*h)[:lastIndex]
	return last
}
