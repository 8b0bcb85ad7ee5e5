package router

import (
	"container/heap"
	"slices"
	"sync"
	"time"
)

const (
	// tickInterval is the resolution of stall detection and of the deadlines of operations in flight.
	// Timeouts are counted in ticks, so a pause of this process is not mistaken for a stall of every node.
	tickInterval = 50 * time.Millisecond
	// monitorPause lets retries and cancellations accumulate between two passes of the monitor.
	monitorPause = time.Millisecond
	// AddressRefreshInterval is how often a client asks for the nodes' addresses. Without that, one
	// that is idle while the nodes that it knows are replaced by others would never find the cluster again.
	AddressRefreshInterval = 2 * time.Second
)

// runMonitor is the router's only timer: it starts the retries that are due, and checks deadlines and stalls.
func (r *Router) runMonitor() {
	// A stopped scheduler cannot end the tasks that are blocked on a stream.
	defer func() {
		for _, connection := range r.listConnections() {
			connection.closeStream()
		}
	}()
	var tickTime time.Time
	refreshTime := r.scheduler.Now()
	var dueOperations []*Operation
	for !r.isClosed.Load() {
		now := r.scheduler.Now()
		// The second condition detects a clock that was set back.
		isTick := !now.Before(tickTime) || tickTime.Sub(now) > tickInterval
		hasCancellations := r.hasCancellations.Swap(false)
		if isTick {
			tickTime = now.Add(tickInterval)
		}
		if isTick || hasCancellations {
			connections := r.listConnections()
			for _, connection := range connections {
				connection.checkTimeouts(now, isTick, hasCancellations)
			}
			if isTick {
				r.maintainPool(connections)
			}
		}
		if r.options.Local == nil && now.Sub(refreshTime).Abs() >= AddressRefreshInterval {
			refreshTime = now
			r.refreshAddresses(now)
		}
		dueOperations = r.retries.takeDue(dueOperations[:0], now, hasCancellations)
		for _, operation := range dueOperations {
			r.dispatch(operation, now)
		}
		clear(dueOperations)
		if hasCancellations || len(dueOperations) > 0 {
			// A pass that searched long queues for cancellations must leave the mutexes free for most of the time.
			r.scheduler.Sleep(min(monitorPause+2*r.scheduler.Now().Sub(now).Abs(), tickInterval))
		}
		r.wakeup.Wait(r.retries.getDueTime(tickTime))
	}
}

// refreshAddresses asks a node to which the router is connected. If all its connections have failed, it dials one.
func (r *Router) refreshAddresses(now time.Time) {
	connections := r.listConnections()
	if len(connections) == 0 {
		return
	}
	if connections = slices.DeleteFunc(connections, func(c *connection) bool { return !c.isUsable() }); len(connections) == 0 {
		r.requestAddresses(now)
		return
	}
	connection := connections[r.scheduler.Random().IntN(len(connections))]
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	connection.requestHandshake(now)
}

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

// push reports whether the operation is now the first that is due, and whether the queue is open.
func (q *retryQueue) push(operation *Operation, dueTime time.Time) (isFirst, isAccepted bool) {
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

func (q *retryQueue) close() []*Operation {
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

func (h retryHeap) Len() int           { return len(h) }
func (h retryHeap) Less(i, j int) bool { return h[i].dueTime.Before(h[j].dueTime) }
func (h retryHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *retryHeap) Push(value any)    { *h = append(*h, value.(retry)) }

func (h *retryHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex] = retry{}
	*h = (*h)[:lastIndex]
	return last
}
