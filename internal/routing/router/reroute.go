package router

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

// A node behind a narrow or lossy link is never silent for long enough to count as stalled, and its redirects wait in
// the same queue as everything else. So while a node is slow, the router asks its followers who leads their ranges,
// and takes back the operations that wait at a former leader.
const (
	// rerouteTicks is the age of an attempt from which its node counts as slow.
	rerouteTicks = int(200 * time.Millisecond / tickInterval)
	// rerouteInterval separates a router's rounds of questions, and routeQueryTimeout bounds each question.
	rerouteInterval   = 100 * time.Millisecond
	routeQueryTimeout = 300 * time.Millisecond
	// sampledRangeCount bounds the cost of a round that finds no new leader, as in a general overload.
	sampledRangeCount = 4
)

// startRerouting runs on each tick. A router has at most one round in progress.
func (r *Router) startRerouting(connections []*connection) {
	var slow []*connection
	for _, c := range connections {
		if !c.isLocal && c.isSlow() {
			slow = append(slow, c)
		}
	}
	if len(slow) == 0 || r.isRerouting.Swap(true) {
		return
	}
	c := slow[r.scheduler.Random().IntN(len(slow))]
	r.scheduler.Go(func() {
		defer r.isRerouting.Store(false)
		r.queryFollowers(c.sampleSlowRoutes(), 1)
		if c.hasAttemptAtFormerLeader() {
			routes := slices.DeleteFunc(r.directory.AppendAll(nil), func(route *kv.Route) bool { return !c.isLeaderOf(route) })
			r.queryFollowers(routes, math.MaxInt)
			c.rerouteOperations()
		}
		r.scheduler.Sleep(rerouteInterval)
	})
}

func (c *connection) isSlow() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	sample := c.inFlight.findSample()
	return sample != nil && c.tick-sample.sentTick >= rerouteTicks
}

func (c *connection) isLeaderOf(route *kv.Route) bool {
	return route != nil && c.router.findAddress(route.Leader) == c.address
}

func (c *connection) sampleSlowRoutes() (routes []*kv.Route) {
	c.visitSlowAttempts(func(operation *Operation) {
		if route := c.router.directory.FindForRequest(&operation.Request); c.isLeaderOf(route) {
			routes = append(routes, route)
		}
	})
	return routes
}

func (c *connection) hasAttemptAtFormerLeader() (isFound bool) {
	c.visitSlowAttempts(func(operation *Operation) { isFound = isFound || c.isFormerLeaderFor(operation) })
	return isFound
}

// visitSlowAttempts calls visit, under the mutex, for one slow attempt in each of up to sampledRangeCount ranges.
func (c *connection) visitSlowAttempts(visit func(*Operation)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var visited []keyspace.RangeID
	for index := 0; index < len(c.inFlight.slots) && len(visited) < sampledRangeCount; index++ {
		s := &c.inFlight.slots[index]
		if s.operation != nil && c.tick-s.sentTick >= rerouteTicks && !s.operation.isMethod() &&
			!slices.Contains(visited, s.operation.Request.RangeID) {
			visited = append(visited, s.operation.Request.RangeID)
			visit(s.operation)
		}
	}
}

// isFormerLeaderFor reports whether operation came here for a leader whose range another node has since taken over.
func (c *connection) isFormerLeaderFor(operation *Operation) bool {
	if operation.isMethod() {
		return false
	}
	route := c.router.directory.FindForRequest(&operation.Request)
	return route != nil && route.Descriptor.ID == operation.Request.RangeID && route.Leader != 0 &&
		route.Term > operation.attempts.routeTerm && !c.isLeaderOf(route)
}

// queryFollowers refreshes routes from a random follower each, and asks at most maxNodeCount nodes.
func (r *Router) queryFollowers(routes []*kv.Route, maxNodeCount int) {
	keys := map[keyspace.NodeID][]keyspace.Key{}
	for _, route := range routes {
		replicas, offset := route.Descriptor.Replicas, int(r.scheduler.Random().Uint32()>>1)
		for index := range replicas {
			nodeID := replicas[(offset+index)%len(replicas)].NodeID
			if nodeID != route.Leader && (len(keys) < maxNodeCount || keys[nodeID] != nil) {
				keys[nodeID] = append(keys[nodeID], route.Descriptor.Span.Start)
				break
			}
		}
	}
	nodeIDs, deadline := slices.Sorted(maps.Keys(keys)), r.scheduler.Now().Add(routeQueryTimeout)
	// The next round repeats a question that fails.
	_ = sched.RunParallel(r.scheduler, len(nodeIDs), poolSize, func(index int) error {
		request := kv.GetRoutesRequest{Keys: keys[nodeIDs[index]], KnownAddresses: r.addressDigest.Load()}
		if response, err := CallNode(r, kv.GetRoutes, nodeIDs[index], request, deadline); err == nil {
			_ = r.learnCluster(&response)
		}
		return nil
	})
}

func (c *connection) rerouteOperations() {
	c.mutex.Lock()
	c.drainIntake()
	operations := c.inFlight.abandonAttempts(func(s slot) bool {
		isSelected := c.isFormerLeaderFor(s.operation)
		if isSelected {
			c.lateAnswers.watchAttempt(s)
		}
		return isSelected
	})
	c.hasAbandonedAttempts = c.hasAbandonedAttempts || len(operations) > 0
	operations = append(operations, c.takeQueued(c.isFormerLeaderFor)...)
	c.mutex.Unlock()
	c.sendable.Notify()
	c.redispatchOperations(operations, c.address+": the node no longer leads the range")
}

// refreshRoute gives a queued operation the current ID of its range. It returns false if that range has got a leader elsewhere.
func (c *connection) refreshRoute(operation *Operation) bool {
	if operation.isRelayed || operation.isAddressed() {
		return true
	}
	request := &operation.Request
	route := c.router.directory.FindForRequest(request)
	if route == nil || route.Descriptor.ID == request.RangeID && route.Term <= operation.attempts.routeTerm {
		return true
	}
	request.RangeID, request.BypassedLeader, operation.attempts.routeTerm = route.Descriptor.ID, 0, route.Term
	return route.Leader == 0 || c.isLeaderOf(route)
}
