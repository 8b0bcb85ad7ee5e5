package rpc

import (
	"context"

	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/routing/snapshotapi"
)

// NewSnapshotClient returns a client whose calls end with ctx.
func NewSnapshotClient(ctx context.Context, r *router.Router) snapshotapi.Client {
	return snapshotapi.Client{Router: r, Execute: func(operation *router.Operation) {
		if operation.Response = unsentResponse; ctx.Err() != nil {
			return
		}
		completed := make(chan struct{})
		operation.Completer = router.CompleterFunc(func(*router.Operation) { close(completed) })
		r.Submit(operation)
		select {
		case <-completed:
		case <-ctx.Done():
			cancelOperation(ctx, r, operation)
			<-completed
		}
	}}
}
