package router

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

const (
	// redialInterval is the least time between two connection attempts to one address.
	redialInterval = 100 * time.Millisecond
	// anyNodePeriod makes every so many attempts that miss the leader ask outside the cached replica set, which may be entirely stale.
	anyNodePeriod = 4
	// maxRedirectCount bounds the retries without a backoff, since nodes with stale hints can redirect to each other.
	maxRedirectCount = 3
	// wrongRangeTimeout is how long an operation fails before a refusal's route replaces a cached one of a higher version.
	wrongRangeTimeout = time.Second
	// The backoff is a fraction of the time since the first failure, so it prolongs an outage by at most that fraction.
	backoffDivisor = 4
	minBackoff     = 2 * time.Millisecond
	maxBackoff     = 250 * time.Millisecond
	// diskLimitTimeout is how long a write waits for disk space, so that a brief peak does not reach the caller.
	diskLimitTimeout = time.Second
	// maxDiskLimitDelay ends that wait early for a write that other refusals have already delayed (P5).
	maxDiskLimitDelay = 4 * time.Second
)

var errClosed = errors.New("the client is closed")

// dispatchOperation starts the next attempt of an operation.
func (r *Router) dispatchOperation(operation *Operation, now time.Time) {
	operation.attempts.resolveAmbiguity()
	switch {
	case operation.adoptLateOutcome():
		operation.complete()
	case r.isClosed.Load():
		operation.abandon(errClosed.Error())
	case operation.isInterrupted.Load():
		operation.abandon("cancelled without a result")
	case operation.isExpired(now):
		operation.abandon("no result before the deadline")
	case operation.isRelayed:
		operation.abandon("the relaying node got no response")
	case !r.enqueueOperation(operation, now):
		if failure, isRejected := r.findRejection(cmp.Or(operation.attempts.firstFailureTime, now)); isRejected && !operation.attempts.isAmbiguous {
			operation.Response = failure
			operation.complete()
		} else {
			r.retryLater(operation, now)
		}
	}
}

// findRejection returns a connection's refusal of the credentials or the release if no other connection is usable, since retries would then only hide the cause.
// A refusal counts only if no newer dial was possible at failureTime, since the certificate may have been reissued.
// A node keeps retrying: its callers' credentials are not at fault.
func (r *Router) findRejection(failureTime time.Time) (failure kv.Response, isRejected bool) {
	if r.options.Local != nil || !r.hasSeenRejection.Load() {
		return failure, false
	}
	for _, connection := range r.listConnections() {
		if connection.isUsable() {
			return failure, false
		}
		if rejection := connection.rejection.Load(); rejection != nil && failureTime.Sub(rejection.dialTime) < redialInterval {
			failure, isRejected = rejection.response, true
		}
	}
	return failure, isRejected
}

// enqueueOperation passes the operation to the best connection that accepts it.
func (r *Router) enqueueOperation(operation *Operation, now time.Time) bool {
	request := &operation.Request
	switch {
	case operation.address != "":
		return r.enqueueAt(operation.address, operation, now)
	case request.Kind == kv.KindNodeMethod && request.NodeID != 0:
		return r.enqueueAtNode(request.NodeID, operation, now)
	case request.Kind == kv.KindNodeMethod:
		return r.enqueueAtAnyNode(operation, now)
	}
	route := r.directory.FindForRequest(request)
	if route == nil {
		request.RangeID = 0
		return r.enqueueAtAnyNode(operation, now)
	}
	request.RangeID, request.BypassedLeader, operation.attempts.routeTerm = route.Descriptor.ID, 0, route.Term
	if route.Leader != 0 && !r.wasRefusedBy(operation, route.Leader) && r.enqueueAtNode(route.Leader, operation, now) {
		return true
	}
	if route.Leader != 0 && (operation.Response.Status == kv.StatusNotLeader || !r.isNodeUsable(route.Leader, now)) {
		request.BypassedLeader = route.Leader
	}
	operation.attempts.rotation++
	// After a stall, a hundred thousand operations are sent before any answer names a new leader.
	if operation.attempts.rotation == 1 && route.Leader != 0 {
		if successor := route.Descriptor.PredictSuccessor(route.Leader); successor != 0 && r.enqueueAtFollower(successor, operation, now) {
			return true
		}
	}
	if rotation := int(operation.attempts.rotation); rotation%anyNodePeriod != 0 {
		replicas := route.Descriptor.Replicas
		for i := range replicas {
			nodeID := replicas[(rotation-rotation/anyNodePeriod+i)%len(replicas)].NodeID
			if nodeID != route.Leader && r.enqueueAtFollower(nodeID, operation, now) {
				return true
			}
		}
	}
	return r.enqueueAtAnyNode(operation, now)
}

// enqueueAtFollower leaves out the router's own node if that could not relay. Its election would update the directory.
func (r *Router) enqueueAtFollower(nodeID keyspace.NodeID, operation *Operation, now time.Time) bool {
	isLocal := r.options.Local != nil && r.findAddress(nodeID) == r.options.LocalAddress
	return (!isLocal || operation.Request.BypassedLeader == 0) && r.enqueueAtNode(nodeID, operation, now)
}

func (r *Router) wasRefusedBy(operation *Operation, nodeID keyspace.NodeID) bool {
	return operation.attempts.refusedBy != nil && operation.attempts.refusedBy.address == r.findAddress(nodeID)
}

func (r *Router) enqueueAtNode(nodeID keyspace.NodeID, operation *Operation, now time.Time) bool {
	if address := r.findAddress(nodeID); address == "" {
		operation.recordFailure(fmt.Sprintf("the address of node %d is unknown", nodeID))
	} else if connection := r.getConnection(address, now); connection != nil {
		if connection.closeIfMisdirected(nodeID); connection.enqueueOperation(operation, now) {
			return true
		}
	}
	r.requestAddresses(now)
	return false
}

func (r *Router) enqueueAtAnyNode(operation *Operation, now time.Time) bool {
	r.mutex.RLock()
	addresses := r.addresses
	r.mutex.RUnlock()
	first := 0
	if operation.attempts.refusedBy != nil {
		addresses, first = r.listRandomCandidates(), int(r.scheduler.Random().Uint32()>>1)
	} else if r.options.Local == nil && len(addresses) > 1 && r.hasConnectionInState(addresses[0], stateConnecting) {
		// A paused node accepts the connection, which would hold the operation for stallTicks.
		first = max(slices.IndexFunc(addresses, func(address string) bool { return r.hasConnectionInState(address, stateReady) }), 0)
	}
	if refusal := r.bucketRefusal.Load(); refusal != nil && operation.Request.Kind == kv.KindNodeMethod && len(addresses) > 0 &&
		refusal.address == addresses[first%len(addresses)] && now.Sub(refusal.time).Abs() < bucketRefusalTimeout {
		first++
	}
	for i := range addresses {
		if r.enqueueAt(addresses[(first+i)%len(addresses)], operation, now) {
			return true
		}
	}
	return false
}

func (r *Router) hasConnectionInState(address string, state connectionState) bool {
	c := r.findConnection(address)
	if c == nil {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.state == state
}

func (r *Router) enqueueAt(address string, operation *Operation, now time.Time) bool {
	connection := r.getConnection(address, now)
	return connection != nil && connection.enqueueOperation(operation, now)
}

func (r *Router) findAddress(nodeID keyspace.NodeID) string {
	if r.options.GetAddress != nil {
		if address := r.options.GetAddress(nodeID); address != "" {
			return address
		}
	}
	return (*r.nodeAddresses.Load())[nodeID]
}

// getConnection returns the connection to address, and replaces one that failed long enough ago. It returns nil once the router is closed.
func (r *Router) getConnection(address string, now time.Time) *connection {
	current := r.findConnection(address)
	if current != nil && (!current.hasFailed.Load() || now.Sub(current.createdAt).Abs() < redialInterval) {
		return current
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case r.findConnection(address) != current || r.isClosed.Load():
	case current != nil:
		(*r.connections.Load())[address].Store(startConnection(r, address, current, now))
	default:
		connections := maps.Clone(*r.connections.Load())
		connections[address] = new(atomic.Pointer[connection])
		connections[address].Store(startConnection(r, address, nil, now))
		r.connections.Store(&connections)
	}
	r.sortConnections()
	return r.findConnection(address)
}

func (r *Router) findConnection(address string) *connection {
	if newest := (*r.connections.Load())[address]; newest != nil {
		return newest.Load()
	}
	return nil
}

// requestAddresses asks one node for the current addresses, because a node is unknown or may have moved.
func (r *Router) requestAddresses(now time.Time) {
	last := r.addressRequestTime.Load()
	if now.UnixNano()-last < int64(handshakeInterval) && now.UnixNano() >= last || !r.addressRequestTime.CompareAndSwap(last, now.UnixNano()) {
		return
	}
	addresses := r.listRandomCandidates()
	if len(addresses) == 0 {
		return
	}
	if connection := r.getConnection(addresses[r.scheduler.Random().IntN(len(addresses))], now); connection != nil {
		connection.mutex.Lock()
		defer connection.mutex.Unlock()
		connection.requestHandshake(now)
	}
}

// handleResponse completes or retries an operation whose Response holds the result of an attempt on source.
func (r *Router) handleResponse(operation *Operation, source *connection, now time.Time) {
	response, attempts := &operation.Response, &operation.attempts
	// An addressed node may belong to another cluster.
	if response.Route != nil && !operation.isAddressed() {
		if !r.directory.Update(*response.Route) && r.isCachedRouteRefuted(operation, now) {
			r.directory.Replace(*response.Route)
		}
	}
	if operation.isProbe {
		*response = kv.Response{}
	}
	if operation.isRelayed {
		operation.complete()
		return
	}
	attempts.refusedBy = source
	attempts.resolveAmbiguity()
	if operation.Request.Kind == kv.KindNodeMethod && r.recordBucketRefusal(operation, source, now) {
		r.retryLater(operation, now)
		return
	}
	if attempts.group != nil && (response.Status <= kv.StatusConditionFailed || response.NeedsBucket()) {
		r.releaseRetryGroup(operation, now)
	}
	switch response.Status {
	case kv.StatusWrongRange, kv.StatusNotLeader:
		r.handleRedirect(operation, now)
	case kv.StatusUnknown:
		operation.markAmbiguous()
		r.retryLater(operation, now)
	case kv.StatusRetry:
		if response.NeedsBucket() && operation.Request.Kind.IsWrite() {
			attempts.refusedBy, attempts.mayWaitForBucket = nil, true
			r.retryNow(operation, now)
			return
		}
		if response.NeedsBucket() || response.IsAtDeletionLimit() && !attempts.isAmbiguous || response.IsOverloaded() && !operation.canRetryAfterShedding(now) {
			operation.complete()
			return
		}
		if response.IsOverloaded() {
			attempts.refusedBy = nil
		}
		if response.Message != "" {
			attempts.refusal = new(response.Message)
		}
		r.retryLater(operation, now)
	case kv.StatusStampExpired:
		attempts.refusedBy = nil
		r.handleExpiredStamp(operation, now)
	case kv.StatusDiskLimit:
		attempts.refusedBy = nil
		if attempts.diskLimitWait == 0 {
			attempts.firstFailureTime = cmp.Or(attempts.firstFailureTime, now)
			attempts.diskLimitWait = now.Sub(attempts.firstFailureTime) + diskLimitTimeout
		}
		isOverdue := !attempts.isAmbiguous && (operation.FollowsDiskLimit || now.Sub(attempts.firstFailureTime) >= maxDiskLimitDelay)
		if now.Before(attempts.getDiskLimitEndTime()) && !isOverdue {
			r.retryLater(operation, now)
		} else {
			operation.complete()
		}
	default:
		operation.complete()
	}
}

// isCachedRouteRefuted reports whether a client must prefer the response's route to its own of a higher version, as after
// a return to snapshots of all disks. A node's directory returns with its disk, and serves as proof of removals.
func (r *Router) isCachedRouteRefuted(operation *Operation, now time.Time) bool {
	request, status, offered := &operation.Request, operation.Response.Status, &operation.Response.Route.Descriptor
	if r.options.Local != nil || status != kv.StatusWrongRange && status != kv.StatusConditionFailed {
		return false
	}
	cached := r.directory.FindForRequest(request)
	if cached == nil || !request.IsOwnedBy(offered.Span) {
		return false
	}
	if status == kv.StatusConditionFailed {
		// The range has applied the deletion at a lower epoch than the one that was cached before it.
		return request.Epoch == cached.Descriptor.Epoch && request.Epoch > offered.Epoch
	}
	failureTime := operation.attempts.firstFailureTime
	return !failureTime.IsZero() && now.Sub(failureTime) >= wrongRangeTimeout
}

// handleRedirect retries at once if the directory now names another range or another leader.
func (r *Router) handleRedirect(operation *Operation, now time.Time) {
	route := r.directory.FindForRequest(&operation.Request)
	switch {
	case route == nil || operation.Request.Kind == kv.KindNodeMethod:
		r.retryLater(operation, now)
	case route.Descriptor.ID != operation.Request.RangeID:
		operation.attempts.refusedBy = nil
		r.retryNow(operation, now)
	case route.Leader != 0 && !r.wasRefusedBy(operation, route.Leader) && r.isNodeUsable(route.Leader, now):
		r.retryNow(operation, now)
	default:
		r.retryLater(operation, now)
	}
}

func (r *Router) isNodeUsable(nodeID keyspace.NodeID, now time.Time) bool {
	address := r.findAddress(nodeID)
	if address == "" {
		return false
	}
	connection := r.getConnection(address, now)
	return connection != nil && connection.isUsable()
}

func (r *Router) handleExpiredStamp(operation *Operation, now time.Time) {
	switch {
	case !operation.attempts.isAmbiguous:
		operation.Request.DeduplicationTime, operation.attempts.hasAcceptedStamp = operation.Response.DeduplicationTime, true
		r.retryNow(operation, now)
	case operation.Request.DeduplicationTime > operation.Response.DeduplicationTime:
		// The stamp is ahead of this leader's clock, which will reach it.
		r.retryLater(operation, now)
	default:
		operation.abandon("the range no longer records the result of an unanswered attempt")
	}
}

func (r *Router) retryNow(operation *Operation, now time.Time) {
	if operation.attempts.redirectCount == maxRedirectCount {
		r.retryLater(operation, now)
		return
	}
	operation.attempts.redirectCount++
	r.dispatchOperation(operation, now)
}

func (r *Router) retryLater(operation *Operation, now time.Time) {
	if operation.SkipsBackoff {
		operation.abandon("no result")
		return
	}
	attempts := &operation.attempts
	if attempts.firstFailureTime.IsZero() {
		attempts.firstFailureTime = now
	}
	attempts.redirectCount = 0
	switch isFirst, isAccepted := r.retries.pushRetry(operation, now); {
	case !isAccepted:
		operation.abandon(errClosed.Error())
	case isFirst:
		r.wakeup.Notify()
	}
}
