package router

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/kv"
)

// SetRelayGroupSize makes first attempts for each group of size consecutive node IDs pass through one of its members.
// Zero sends them directly.
func (r *Router) SetRelayGroupSize(size int) { r.relayGroupSize.Store(uint64(size)) }

// enqueueAtGroupRelay marks the request with a BypassedLeader and no RangeID.
func (r *Router) enqueueAtGroupRelay(leader keyspace.NodeID, operation *Operation, now time.Time) bool {
	size, request := r.relayGroupSize.Load(), &operation.Request
	if size == 0 || leader == 0 || operation.attempts.refusedBy != nil || operation.isMethod() {
		return false
	}
	relay, rangeID := keyspace.NodeID((uint64(leader)-1)/size*size+r.relayOffset%size+1), request.RangeID
	request.RangeID, request.BypassedLeader = 0, leader
	if relay != leader && r.enqueueAtNode(relay, operation, now) {
		return true
	}
	request.RangeID, request.BypassedLeader = rangeID, 0
	return false
}

// ForwardCall answers a call that enqueueAtGroupRelay marked by one attempt at its leader.
func (r *Router) ForwardCall(call *kv.Call) {
	now := r.scheduler.Now()
	operation := &Operation{
		Request: call.Request, Deadline: now.Add(relayTimeout), Completer: &relayedCall{call: call}, isRelayed: true,
	}
	operation.Request.BypassedLeader = 0
	if route := r.directory.FindForRequest(&call.Request); route != nil {
		operation.Request.RangeID = route.Descriptor.ID
	}
	if !r.enqueueAtNode(call.BypassedLeader, operation, now) {
		call.Complete(operation.Response)
	}
}
