package router

import (
	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// NewMethodOperation returns the operation for a range method on the system range, or for a node method on any member.
func NewMethodOperation[Request, Response any](r *Router, kind kv.Kind, method kv.Method[Request, Response], request Request) *Operation {
	operation := &Operation{Request: kv.Request{Kind: kind}}
	setMethod(r, operation, method, request)
	return operation
}

func setMethod[Request, Response any](r *Router, operation *Operation, method kv.Method[Request, Response], request Request) {
	operation.Request.Method, operation.Request.Value, operation.isReadOnly = method.Name, codec.Marshal(request), method.IsReadOnly
	operation.isUrgent = method.IsUrgent
	if !operation.isAddressed() {
		r.mutex.RLock()
		operation.Request.ClusterID = r.clusterID
		r.mutex.RUnlock()
	}
}

// ExecuteOperation is Execute for an operation without a Completer.
func (r *Router) ExecuteOperation(operation *Operation) { r.executeOperation(operation) }

// HasAmbiguousAttempt reports whether an attempt of a completed operation had an unknown outcome.
func (o *Operation) HasAmbiguousAttempt() bool { return o.attempts.isAmbiguous }
