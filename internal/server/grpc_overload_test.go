package server

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
)

func TestOnlyLastingSaturationRefusesUnaryCalls(t *testing.T) {
	const successRate, putMethod = 4000, tierkvv1.KV_Put_FullMethodName
	limiter, now := new(callLimiter), time.Now()
	advanceTime := func(duration time.Duration, isSaturated bool) {
		for range duration / healthInterval {
			now = now.Add(healthInterval)
			limiter.successCount.Add(int64(successRate * healthInterval / time.Second))
			limiter.updateLimit(now, isSaturated)
		}
	}
	checkCall := func(method string, timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		return limiter.checkCall(ctx, method)
	}

	// Calls that wait for a quorum or the bucket leave the run queue short.
	limiter.pendingCount.Store(10 * successRate)
	advanceTime(5*time.Second, false)
	requireCode(t, checkCall(putMethod, time.Hour), codes.OK)
	advanceTime(saturationDelay, true)
	requireCode(t, checkCall(putMethod, time.Hour), codes.OK)

	advanceTime(healthInterval, true)
	requireCode(t, checkCall(putMethod, time.Hour), codes.Aborted)
	requireCode(t, checkCall(tierkvv1.KV_Get_FullMethodName, time.Hour), codes.Unavailable)
	requireCode(t, checkCall(tierkvv1.Batch_Exchange_FullMethodName, time.Hour), codes.OK)

	limiter.pendingCount.Store(successRate)
	requireCode(t, checkCall(putMethod, time.Hour), codes.OK)
	advanceTime(saturationMemory/2, false)
	requireCode(t, checkCall(putMethod, 2*time.Second), codes.Aborted)
	advanceTime(saturationMemory/2, false)
	requireCode(t, checkCall(putMethod, 2*time.Second), codes.OK)
}
