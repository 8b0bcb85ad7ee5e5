package auth

import (
	"context"
	"time"
)

// RightsCheckInterval is how often the rights of a request are checked while a node retries it under its own certificate.
const RightsCheckInterval = 50 * time.Millisecond

// WatchRights returns a context that ends once checkRights fails, with that error as its cause. The caller calls stop.
func WatchRights(ctx context.Context, checkRights func() error) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(RightsCheckInterval, func() {
		for ; ctx.Err() == nil; time.Sleep(RightsCheckInterval) {
			if err := checkRights(); err != nil {
				cancel(err)
			}
		}
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}
