package router

import (
	"fmt"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// Execute runs a request until it has a final response, as described at Operation.Response. It blocks the calling task.
func (r *Router) Execute(request kv.Request, deadline time.Time) kv.Response {
	operation := &Operation{Request: request, Deadline: deadline}
	r.executeOperation(operation)
	return operation.Response
}

func (r *Router) executeOperation(operation *Operation) {
	completed := r.scheduler.NewSignal()
	operation.Completer = CompleterFunc(func(*Operation) { completed.Notify() })
	r.Submit(operation)
	if !completed.Wait(operation.Deadline) {
		r.Cancel(operation)
		completed.Wait(time.Time{})
	}
	isChange := operation.Request.Kind.IsWrite() || operation.isMethod() && !operation.isReadOnly
	if r.observeEffect != nil && isChange && (operation.attempts.isAmbiguous || operation.Response.Status == kv.StatusOK) {
		r.observeEffect(&operation.Request)
	}
}

// ObserveEffects passes observe each request of Execute or a method call that took effect, or may have.
// It must precede the router's first use, and observe must be thread-safe.
func (r *Router) ObserveEffects(observe func(*kv.Request)) { r.observeEffect = observe }

// CallRange runs a range method on the leader of the range that owns key. Like the other calls, it retries transient failures
// until deadline, and its errors wrap a *kv.Error: after a timeout, StatusRetry if no attempt had an effect, else StatusUnknown.
func CallRange[Request, Response any](r *Router, method kv.Method[Request, Response], key keyspace.Key, request Request, deadline time.Time) (Response, error) {
	return callMethod(r, method, request, &Operation{Request: kv.Request{Kind: kv.KindRangeMethod, Key: []byte(key)}, Deadline: deadline})
}

// CallNode runs a node method on the node with the given ID, or on any member of the cluster if nodeID is zero.
func CallNode[Request, Response any](r *Router, method kv.Method[Request, Response], nodeID keyspace.NodeID, request Request, deadline time.Time) (Response, error) {
	return callMethod(r, method, request, &Operation{Request: kv.Request{Kind: kv.KindNodeMethod, NodeID: nodeID}, Deadline: deadline})
}

// CallAddress runs a node method on whichever node listens at address, whether or not it is a member of the cluster.
func CallAddress[Request, Response any](r *Router, method kv.Method[Request, Response], address string, request Request, deadline time.Time) (Response, error) {
	if address == "" {
		return *new(Response), kv.NewError(kv.StatusInvalid, "the address for method %q is empty", method.Name)
	}
	return callMethod(r, method, request, &Operation{Request: kv.Request{Kind: kv.KindNodeMethod}, Deadline: deadline, address: address})
}

func callMethod[Request, Response any](r *Router, method kv.Method[Request, Response], request Request, operation *Operation) (response Response, err error) {
	setMethod(r, operation, method, request)
	r.executeOperation(operation)
	if err := operation.Response.GetError(); err != nil {
		return response, err
	}
	if err := codec.Unmarshal(operation.Response.Value, &response); err != nil {
		return response, fmt.Errorf("%w: %w", kv.NewError(kv.StatusFailed, "response of method %q", method.Name), err)
	}
	return response, nil
}

// WaitReachable blocks until any known node answers, even one that has not joined a cluster.
func (r *Router) WaitReachable(deadline time.Time) error {
	operation := &Operation{Request: newHandshakeRequest(0, false), Deadline: deadline, isReadOnly: true, isProbe: true}
	r.executeOperation(operation)
	return operation.Response.GetError()
}

// LoadRoutes copies the routes that any one node has cached for span, which saves a redirect per range.
func (r *Router) LoadRoutes(span keyspace.Span, deadline time.Time) error {
	response, err := r.FetchRoutes(span, deadline)
	if err != nil {
		return err
	}
	return r.learnCluster(&response)
}

// FetchRoutes returns the routes that any node has cached for span, without storing them.
func (r *Router) FetchRoutes(span keyspace.Span, deadline time.Time) (kv.GetRoutesResponse, error) {
	return kv.CollectRoutes(span, func(request kv.GetRoutesRequest) (kv.GetRoutesResponse, error) {
		return CallNode(r, kv.GetRoutes, 0, request, deadline)
	})
}
