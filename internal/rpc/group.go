package rpc

import (
	"context"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/responsebudget"
	"github.com/curlew-grid/tierkv/internal/router"
)

var noMemoryResponse = kv.Response{Status: kv.StatusRetry, Message: responsebudget.RefusalMessage}

// Group runs operations concurrently.
type Group struct {
	Router *router.Router
	// Reservation, unless it is nil, must cover each value. A read whose value it refuses is repeated.
	Reservation *responsebudget.Reservation

	inFlight sync.WaitGroup
	mutex    sync.Mutex
	refused  []*router.Operation
}

// CompleteOperation implements router.Completer.
func (g *Group) CompleteOperation(operation *router.Operation) {
	if g.Reservation != nil && !g.Reservation.AddValue(len(operation.Response.Value)) {
		operation.Response = noMemoryResponse
		g.mutex.Lock()
		g.refused = append(g.refused, operation)
		g.mutex.Unlock()
	}
	g.inFlight.Done()
}

// RunOperations gives each operation its final response. Their Completer is the group, or calls it.
func (g *Group) RunOperations(ctx context.Context, operations []*router.Operation, deadline time.Time) {
	for {
		g.submitAndWait(ctx, operations, deadline)
		if operations, g.refused = g.refused, nil; len(operations) == 0 || !g.Reservation.WaitForRefused(deadline) {
			return
		}
	}
}

func (g *Group) submitAndWait(ctx context.Context, operations []*router.Operation, deadline time.Time) {
	for _, operation := range operations {
		operation.Deadline, operation.Response = deadline, unsentResponse
	}
	if ctx.Err() != nil {
		return
	}
	g.inFlight.Add(len(operations))
	g.Router.Submit(operations...)
	if ctx.Done() != nil {
		defer context.AfterFunc(ctx, func() {
			for _, operation := range operations {
				g.Router.Cancel(operation)
			}
		})()
	}
	g.inFlight.Wait()
}
