package rpc

import (
	"context"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/router"
)

// ExecuteBatch is Execute for requests that run concurrently. It returns their responses in order.
func ExecuteBatch(ctx context.Context, r *router.Router, requests []kv.Request, deadline time.Time) []kv.Response {
	responses := make([]kv.Response, len(requests))
	if ctx.Err() != nil {
		for i := range responses {
			responses[i] = unsentResponse
		}
		return responses
	}
	var inFlight sync.WaitGroup
	completer := router.CompleterFunc(func(*router.Operation) { inFlight.Done() })
	operations, submitted := make([]router.Operation, len(requests)), make([]*router.Operation, len(requests))
	for i := range operations {
		operation := &operations[i]
		operation.Request, operation.Deadline, operation.Completer, submitted[i] = requests[i], deadline, completer, operation
	}
	inFlight.Add(len(submitted))
	r.Submit(submitted...)
	defer context.AfterFunc(ctx, func() {
		for _, operation := range submitted {
			r.Cancel(operation)
		}
	})()
	inFlight.Wait()
	for i := range operations {
		responses[i] = operations[i].Response
	}
	return responses
}

const (
	initialWindow    = 32
	minWindow        = 4
	maxWindow        = 512
	targetWindowSize = 16 << 20
)

// Window is the number of a batch's requests that a forwarding node has in flight. It shrinks when values are large,
// so that their responses total about targetWindowSize.
type Window int

// NewWindow returns the window for requests of which nothing is known.
func NewWindow() Window { return initialWindow }

// Adjust follows the completion of requestCount requests whose largest value had largestSize bytes.
func (w *Window) Adjust(requestCount, largestSize int) {
	if requestCount >= int(*w) {
		*w = min(4**w, maxWindow)
	}
	*w = max(min(*w, Window(targetWindowSize/max(largestSize, 1))), minWindow)
}
