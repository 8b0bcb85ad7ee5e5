package router

import (
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// bucketRefusalTimeout is how long node methods avoid a node that cannot read the bucket, and how long one that such
// nodes have failed is repeated.
const bucketRefusalTimeout = 30 * time.Second

type bucketRefusal struct {
	address string
	time    time.Time
}

// recordBucketRefusal reports whether a node method that has failed is worth another attempt, which avoids source if it can.
func (r *Router) recordBucketRefusal(operation *Operation, source *connection, now time.Time) (shouldRetry bool) {
	if !strings.HasPrefix(operation.Response.Message, kv.NoBucketMessage) {
		return false
	}
	r.bucketRefusal.Store(&bucketRefusal{source.address, now})
	firstFailureTime := operation.attempts.firstFailureTime
	return operation.Response.Status == kv.StatusFailed && (firstFailureTime.IsZero() || now.Sub(firstFailureTime) < bucketRefusalTimeout)
}
