package nodeapi

import (
	"bytes"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/invariant"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
)

// RangeTarget is the range that a range method runs on.
type RangeTarget struct {
	// Key is the key that the call was routed by.
	Key keyspace.Key
	// State is the leader's state after a ReadIndex that began after the call arrived. It contains Key, and may be frozen.
	State *rangestate.State
	// CheckRights fails if the caller has lost the right to the call since it arrived. It does not block, and is nil if the caller is a node.
	CheckRights func() error
	// Authorization names the caller, and is nil if CheckRights is.
	Authorization *kv.Authorization
}

// Reauthorize is CheckRights for any caller.
func (t RangeTarget) Reauthorize() error {
	if t.CheckRights == nil {
		return nil
	}
	return t.CheckRights()
}

// MethodHandler decodes a request, runs it and encodes the response. For a node method, target has only CheckRights.
type MethodHandler func(target RangeTarget, request []byte) ([]byte, error)

type methodKey struct {
	kind kv.Kind
	name string
}

// Registry maps method names to handlers. It is filled before the node serves any of them.
type Registry struct{ handlers map[methodKey]MethodHandler }

// NewRegistry returns an empty Registry.
func NewRegistry() *Registry { return &Registry{handlers: map[methodKey]MethodHandler{}} }

// FindHandler returns the handler of a range or node method.
func (r *Registry) FindHandler(kind kv.Kind, name string) (MethodHandler, bool) {
	handler, isFound := r.handlers[methodKey{kind, name}]
	return handler, isFound
}

// RegisterRangeMethod serves method on range leaders. Each call has its own task, so handle may block.
func RegisterRangeMethod[Request, Response any](r *Registry, method kv.Method[Request, Response], handle func(RangeTarget, Request) (Response, error)) {
	r.handlers[methodKey{kv.KindRangeMethod, method.Name}] = newHandler(method, handle)
}

// RegisterNodeMethod serves method on this node. Each call has its own task, so handle may block.
func RegisterNodeMethod[Request, Response any](r *Registry, method kv.Method[Request, Response], handle func(Request) (Response, error)) {
	r.handlers[methodKey{kv.KindNodeMethod, method.Name}] = newHandler(method, func(_ RangeTarget, request Request) (Response, error) { return handle(request) })
}

// RegisterCallerMethod is RegisterNodeMethod for a handler that waits, and must then check its caller's rights again.
func RegisterCallerMethod[Request, Response any](r *Registry, method kv.Method[Request, Response], handle func(RangeTarget, Request) (Response, error)) {
	r.handlers[methodKey{kv.KindNodeMethod, method.Name}] = newHandler(method, handle)
}

func newHandler[Request, Response any](method kv.Method[Request, Response], handle func(RangeTarget, Request) (Response, error)) MethodHandler {
	if !method.IsDeclared() {
		invariant.Fail("I17", "a node serves only the results of kv.NewQuery and kv.NewCommand, not %#v", method)
	}
	return func(target RangeTarget, data []byte) ([]byte, error) {
		var request Request
		if err := codec.Unmarshal(data, &request); err != nil {
			return nil, kv.NewError(kv.StatusInvalid, "%v", err)
		}
		if method.Fence.HasTicket() {
			if err := any(request).(kv.TicketedRequest).CheckTicket(); err != nil {
				return nil, err
			}
		}
		response, err := handle(target, request)
		if err == nil && method.IsReadOnly {
			// The handler may have waited, and then read what was written after a revocation.
			err = target.Reauthorize()
		}
		if err != nil {
			return nil, err
		}
		return encodeResponse(response), nil
	}
}

// RecyclableResponse is a handler's response whose memory is reused once it is encoded.
type RecyclableResponse interface{ RecycleMemory() }

var responseBuffers bytepool.Shared[bytes.Buffer]

func encodeResponse(response any) []byte {
	buffer := responseBuffers.Take()
	defer responseBuffers.Recycle(buffer)
	if recyclable, isRecyclable := response.(RecyclableResponse); isRecyclable {
		defer recyclable.RecycleMemory()
	}
	buffer.Reset()
	return bytepool.Clone(codec.MarshalInto(buffer, response))
}
