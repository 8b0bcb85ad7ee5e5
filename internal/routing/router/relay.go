package router

import (
	"bytes"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

const (
	// relayTimeout ends a relayed attempt before its sender abandons it. Senders set no such limit on a method.
	relayTimeout       = time.Duration(attemptTicks-2) * tickInterval
	relayMethodTimeout = time.Minute
)

// relayedCall is a call with a Request.BypassedLeader.
type relayedCall struct {
	router      *Router
	isReachable func(keyspace.NodeID) bool
	call        *kv.Call
	completer   kv.Completer
}

// EnableRelay must precede the submission of a call with a BypassedLeader. If the local replica names that node as
// its leader, and isReachable agrees, the call is answered by one attempt there. The sender keeps the retries, so the
// write's ID and stamp pass unchanged (I10), and a relayed attempt is never relayed again.
func (r *Router) EnableRelay(call *kv.Call, isReachable func(keyspace.NodeID) bool) {
	call.Completer = &relayedCall{router: r, isReachable: isReachable, call: call, completer: call.Completer}
}

func (c *relayedCall) CompleteCall(call *kv.Call) {
	call.Completer = c.completer
	r, leader, route := c.router, call.BypassedLeader, call.Response.Route
	if call.Response.Status == kv.StatusNotLeader && route != nil && route.Leader == leader && c.isReachable(leader) {
		now := r.scheduler.Now()
		operation := &Operation{Request: call.Request, Deadline: now.Add(relayTimeout), Completer: c, isRelayed: true}
		operation.attempts.mayWaitForBucket = !call.AvoidsBucket
		if operation.Request.BypassedLeader = 0; operation.isMethod() {
			operation.Deadline = now.Add(relayMethodTimeout)
		} else if call.Deadline != 0 {
			operation.Deadline = now.Add(min(relayTimeout, time.UnixMilli(int64(call.Deadline)).Sub(r.scheduler.GetLogicalClock().GetTime(now))))
		}
		if r.enqueueAtNode(leader, operation, now) {
			return
		}
	} else if route == nil {
		// A former leader that is slow or down cannot name its successor, and every request would try it first.
		call.Response.Route = r.directory.FindForRequest(&call.Request)
	}
	call.Completer.CompleteCall(call)
}

func (c *relayedCall) CompleteOperation(operation *Operation) {
	// The value would keep its whole frame in memory until the sender reads it.
	operation.Response.Value = bytes.Clone(operation.Response.Value)
	operation.Response.IsRelayed = true
	c.call.Complete(operation.Response)
}
