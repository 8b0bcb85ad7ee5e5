package rpc

import (
	"context"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/feedapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// cancellationInterval is how soon a waiting consumer notices the end of its context.
const cancellationInterval = 50 * time.Millisecond

// NewFeedClient returns a client whose calls end with ctx.
func NewFeedClient(ctx context.Context, r *router.Router) feedapi.Client {
	return feedapi.Client(NewSnapshotClient(ctx, r))
}

// ReadFeedBatch is feedapi.Consumer.ReadBatch with a timeout. It fails with kv.StatusRetry once ctx has ended.
func ReadFeedBatch(ctx context.Context, consumer *feedapi.Consumer, timeout time.Duration) ([]feedmeta.Change, error) {
	for startTime := time.Now(); ctx.Err() == nil; {
		if changes, err := consumer.ReadBatch(time.Now().Add(cancellationInterval)); len(changes) > 0 || err != nil || time.Since(startTime) >= timeout {
			return changes, err
		}
	}
	return nil, kv.NewError(kv.StatusRetry, "the read of the feed ended %s behind: %v", consumer.GetLag().Round(time.Millisecond), ctx.Err())
}
