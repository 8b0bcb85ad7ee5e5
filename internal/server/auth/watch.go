package auth

import (
	"context"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// RightsCheckInterval is how often the rights of a request are checked while a node retries it under its own certificate.
const RightsCheckInterval = 50 * time.Millisecond

// Authorize returns an error unless the caller may send request now.
func (c *Caller) Authorize(request *kv.Request) error {
	principal, err := c.Authenticate()
	if err != nil {
		return err
	}
	return principal.Authorize(request)
}

// GetRightsVersion changes whenever any user's rights do.
func (c *Caller) GetRightsVersion() uint64 { return uint64(c.authenticator.getIndex().version) }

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

// AdoptDenial replaces the refusal of a request that WatchRights has cancelled. One that may have had an effect keeps its outcome.
func AdoptDenial(ctx context.Context, response kv.Response) kv.Response {
	if response.Status != kv.StatusRetry {
		return response
	}
	cause := context.Cause(ctx)
	if status := kv.GetStatus(cause); status == kv.StatusDenied || status == kv.StatusUnauthenticated {
		return kv.NewErrorResponse(cause)
	}
	return response
}
