package nodeapi

import (
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

const (
	// outageCheckInterval is also how long a call has for an answer from the caches.
	outageCheckInterval = time.Second
	// maxAbandonedCount bounds the handlers of one method that still run after their call was refused.
	maxAbandonedCount = 8
)

// RegisterBucketMethod is RegisterNodeMethod for a read-only method that any node can serve from the bucket.
// A node whose reads of the bucket fail refuses it with kv.NoBucketMessage, for which a router asks another.
// refusalStatus is kv.StatusRetry if the caller waits out an outage of all nodes' bucket, and else kv.StatusFailed.
func RegisterBucketMethod[Request, Response any](
	s *Services, method kv.Method[Request, Response], refusalStatus kv.Status, handle func(Request) (Response, error),
) {
	var abandonedCount atomic.Int64
	RegisterNodeMethod(s.Methods, method, func(request Request) (none Response, _ error) {
		result := sched.NewFuture[Response](s.Scheduler)
		var isDecided atomic.Bool
		s.Scheduler.Go(func() {
			if result.Resolve(handle(request)); isDecided.Swap(true) {
				abandonedCount.Add(-1)
			}
		})
		for !result.IsResolved() {
			_, _ = result.Wait(s.Scheduler.Now().Add(outageCheckInterval))
			if isOutage, failure := s.Objects.GetReadFailure(); isOutage && abandonedCount.Load() < maxAbandonedCount && !result.IsResolved() && !isDecided.Swap(true) {
				abandonedCount.Add(1)
				return none, kv.NewError(refusalStatus, "%s: %v", kv.NoBucketMessage, failure)
			}
		}
		response, err := result.Wait(time.Time{})
		if _, failure := s.Objects.GetReadFailure(); failure != nil && kv.GetStatus(err) == refusalStatus {
			return none, kv.NewError(refusalStatus, "%s: %v", kv.NoBucketMessage, err)
		}
		return response, err
	})
}
