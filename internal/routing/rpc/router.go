package rpc

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// NewRouter is Dialer.NewRouter for a cluster without TLS.
func NewRouter(endpoints []string) (*router.Router, error) { return Dialer{}.NewRouter(endpoints) }

// NewRouter returns a router that reaches a cluster over gRPC. It connects on demand, and the caller closes it.
func (d Dialer) NewRouter(endpoints []string) (*router.Router, error) {
	if len(endpoints) == 0 {
		return nil, errors.New("no endpoints given, expected at least one HOST:PORT")
	}
	for _, endpoint := range endpoints {
		if err := ValidateAddress(endpoint); err != nil {
			return nil, fmt.Errorf("endpoint %w", err)
		}
	}
	return router.New(router.Options{Scheduler: sched.NewReal(), Dialer: d, Endpoints: slices.Clone(endpoints)}), nil
}

// ValidateAddress returns an error unless address has the form HOST:PORT.
func ValidateAddress(address string) error {
	host, portText, err := net.SplitHostPort(address)
	if port, portErr := strconv.ParseUint(portText, 10, 16); err != nil || portErr != nil || host == "" || port == 0 {
		return fmt.Errorf("%q is not HOST:PORT with a port from 1 to 65535", address)
	}
	return nil
}

var unsentResponse = kv.Response{Status: kv.StatusRetry, Message: "the request was not sent"}

// blockingOperation is pooled, so a blocking call allocates nothing.
type blockingOperation struct {
	router.Operation
	completed chan struct{}
}

var blockingOperations = sync.Pool{New: func() any {
	operation := &blockingOperation{completed: make(chan struct{}, 1)}
	operation.Completer = operation
	return operation
}}

func (o *blockingOperation) CompleteOperation(*router.Operation) { o.completed <- struct{}{} }

// Execute runs a request until it has a final response, ctx ends or a non-zero deadline passes, with the statuses of router.Operation.
// The request's slices may be reused once it returns.
func Execute(ctx context.Context, r *router.Router, request kv.Request, deadline time.Time) kv.Response {
	if err := ctx.Err(); err != nil {
		return unsentResponse
	}
	operation := blockingOperations.Get().(*blockingOperation)
	operation.Request, operation.Deadline = request, deadline
	r.Submit(&operation.Operation)
	select {
	case <-operation.completed:
	case <-ctx.Done():
		cancelOperation(ctx, r, &operation.Operation)
		<-operation.completed
	}
	response := operation.Response
	operation.Request, operation.Response = kv.Request{}, kv.Response{}
	blockingOperations.Put(operation)
	return response
}

// cancelOperation requires that ctx has ended.
func cancelOperation(ctx context.Context, r *router.Router, operation *router.Operation) {
	if errors.Is(ctx.Err(), context.Canceled) {
		r.InterruptOperation(operation)
	} else {
		r.Cancel(operation)
	}
}
