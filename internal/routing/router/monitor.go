package router

import (
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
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
		isTick := !now.Before(tickTime) || tickTime.Sub(now) > 3*tickInterval
		hasCancellations := r.hasCancellations.Swap(false)
		if isTick {
			tickTime = sched.AlignTick(now, tickInterval)
		}
		if isTick || hasCancellations {
			connections := r.listConnections()
			for _, connection := range connections {
				connection.checkTimeouts(now, isTick, hasCancellations)
			}
			if isTick {
				r.maintainPool(connections)
				r.startRerouting(connections)
				// The other periodic tasks of an idle node wake it at every second tick.
				if r.options.Local != nil && tickTime.Truncate(2*tickInterval).Before(tickTime.Round(0)) && skipTickIfIdle(connections) {
					tickTime = tickTime.Add(tickInterval)
				}
			}
		}
		if now.Sub(refreshTime).Abs() >= AddressRefreshInterval {
			if refreshTime = now; r.options.Local == nil {
				r.refreshAddresses(now)
			} else if r.options.GetRecoveries != nil {
				r.learnRecoveries(r.options.GetRecoveries())
			}
		}
		dueOperations = r.retries.takeDue(dueOperations[:0], now, hasCancellations)
		for _, operation := range dueOperations {
			r.dispatchOperation(operation, now)
		}
		clear(dueOperations)
		if hasCancellations || len(dueOperations) > 0 {
			// A pass that searched long queues for cancellations must leave the mutexes free for most of the time.
			r.scheduler.Sleep(min(monitorPause+2*r.scheduler.Now().Sub(now).Abs(), tickInterval))
		}
		r.wakeup.Wait(r.retries.getDueTime(tickTime))
	}
}

// skipTickIfIdle counts the next tick now, unless a connection needs it.
func skipTickIfIdle(connections []*connection) bool {
	for _, c := range connections {
		c.mutex.Lock()
		isIdle := c.state == stateFailed ||
			c.state == stateReady && c.progressTick == c.tick && c.inFlight.getCount() == 0 && c.queued.isEmpty() && !c.isThrottled() && len(c.late) == 0
		c.mutex.Unlock()
		if !isIdle {
			return false
		}
	}
	for _, c := range connections {
		c.mutex.Lock()
		c.tick, c.progressTick = c.tick+1, c.progressTick+1
		c.mutex.Unlock()
	}
	return true
}

// refreshAddresses asks a node to which the router is connected. If all its connections have failed, it dials one.
func (r *Router) refreshAddresses(now time.Time) {
	connections := r.listConnections()
	if len(connections) == 0 {
		return
	}
	if connections = slices.DeleteFunc(slices.Clone(connections), func(c *connection) bool { return !c.isUsable() }); len(connections) == 0 {
		r.requestAddresses(now)
		return
	}
	connection := connections[r.scheduler.Random().IntN(len(connections))]
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	connection.requestHandshake(now)
}
