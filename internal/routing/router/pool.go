package router

import (
	"errors"
	"maps"
	"time"
)

// Without these rules, the random choices of retries would in time connect every node of a large cluster to every other.
const (
	// poolSize is the number of open connections from which a router prefers them to new ones, and above which a node closes idle ones.
	poolSize = 16
	// poolBypassPeriod makes one random choice in so many ignore the pool, whose nodes may all have stale routes.
	poolBypassPeriod = 16
	idleTicks        = int(10 * time.Second / tickInterval)
)

var errIdle = errors.New("the connection was idle")

// maintainPool runs on each tick. A client keeps its connections, since redialing would delay its requests.
func (r *Router) maintainPool(connections []*connection) {
	var addresses []string
	if len(connections) >= poolSize {
		for _, c := range connections {
			if !c.isLocal && c.intake.isAccepting() {
				addresses = append(addresses, c.address)
			}
		}
	}
	if surplusCount := len(addresses) - poolSize; surplusCount > 0 && r.options.Local != nil {
		addresses = r.closeIdleConnections(addresses, surplusCount)
	}
	if len(addresses) < poolSize {
		addresses = nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pooledAddresses = addresses
}

// closeIdleConnections closes up to maxCount of the connections to addresses, and returns the addresses of the others.
func (r *Router) closeIdleConnections(addresses []string, maxCount int) []string {
	kept := addresses[:0]
	for _, address := range addresses {
		c := r.findConnection(address)
		if maxCount == 0 || !c.refuseIfIdle() {
			kept = append(kept, address)
			continue
		}
		maxCount--
		// Without a predecessor, the next connection holds operations while it opens.
		r.mutex.Lock()
		if r.findConnection(address) == c {
			connections := maps.Clone(*r.connections.Load())
			delete(connections, address)
			r.connections.Store(&connections)
			r.sortConnections()
		}
		r.mutex.Unlock()
		c.closeWithError(errIdle)
	}
	return kept
}

// refuseIfIdle makes an idle connection refuse operations, so that closing it leaves no outcome unknown.
func (c *connection) refuseIfIdle() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.state != stateReady || c.tick-c.activeTick < idleTicks || c.isHandshakeInFlight {
		return false
	}
	c.state = stateSuspected
	if c.drainIntake(); !c.queued.isEmpty() || c.inFlight.getCount() > 0 {
		c.state = stateReady
		c.drainIntake()
		c.sendable.Notify()
		return false
	}
	c.setFailure(errIdle)
	return true
}

// listRandomCandidates returns the addresses from which to choose when any node will do.
func (r *Router) listRandomCandidates() []string {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if r.pooledAddresses != nil && r.scheduler.Random().IntN(poolBypassPeriod) != 0 {
		return r.pooledAddresses
	}
	return r.addresses
}
