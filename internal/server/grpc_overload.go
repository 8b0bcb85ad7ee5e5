package server

import (
	"context"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"

	"github.com/curlew-grid/tierkv/internal/platform/parallelism"
)

const (
	// saturatedRunQueueLength is the number of runnable goroutines for each CPU from which the node lacks CPU time.
	saturatedRunQueueLength = 128
	// saturationDelay is how long a saturation lasts before calls are refused, so that a burst is served and the rate is known.
	saturationDelay = 500 * time.Millisecond
	// saturationMemory bridges the short run queues that refusals cause.
	saturationMemory = time.Second
	// A call is admitted if those in progress take at most its timeout divided by backlogTimeoutDivisor, and at most maxBacklogTime.
	backlogTimeoutDivisor = 4
	maxBacklogTime        = 2 * time.Second
	// minPendingCallLimit calls are always admitted.
	minPendingCallLimit = 512
)

const overloadMessage = "unavailable: the node is overloaded with gRPC calls; retry later, or use batches"

var (
	errOverloadedRead  = markNoEffect(status.Error(codes.Unavailable, overloadMessage))
	errOverloadedWrite = markNoEffect(status.Error(refusedWriteCode, overloadMessage))
	// overloadErrors has the methods that a callLimiter refuses.
	overloadErrors = map[string]error{
		tierkvv1.KV_Get_FullMethodName: errOverloadedRead, tierkvv1.KV_BatchGet_FullMethodName: errOverloadedRead,
		tierkvv1.KV_Scan_FullMethodName:        errOverloadedRead,
		tierkvv1.KV_SnapshotGet_FullMethodName: errOverloadedRead, tierkvv1.KV_SnapshotScan_FullMethodName: errOverloadedRead,
		tierkvv1.KV_Put_FullMethodName: errOverloadedWrite, tierkvv1.KV_BatchWrite_FullMethodName: errOverloadedWrite,
		tierkvv1.KV_Delete_FullMethodName: errOverloadedWrite, tierkvv1.KV_DeleteRange_FullMethodName: errOverloadedWrite,
		tierkvv1.KV_WriteAtomically_FullMethodName: errOverloadedWrite, tierkvv1.KV_BatchWriteAtomically_FullMethodName: errOverloadedWrite,
	}
)

// callLimiter refuses the unary calls that a node without spare CPU time would answer after their deadlines
// (journal/bugs/unary-overload-loses-outcomes.md). They wait in the Go scheduler, where neither router nor leader sees them.
type callLimiter struct {
	pendingCount, successCount atomic.Int64
	// successRate is per second, and zero while there is no limit.
	successRate atomic.Int64

	// Only updateLimit uses these.
	firstSaturationTime, lastSaturationTime, updateTime time.Time
	meanRate                                            float64
}

// checkCall runs in a tap, where a refusal costs no goroutine.
func (l *callLimiter) checkCall(ctx context.Context, method string) error {
	rate := l.successRate.Load()
	if rate == 0 {
		return nil
	}
	backlogTime := maxBacklogTime
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		backlogTime = min(backlogTime, time.Until(deadline)/backlogTimeoutDivisor)
	}
	if l.pendingCount.Load() < max(minPendingCallLimit, int64(float64(rate)*backlogTime.Seconds())) {
		return nil
	}
	return overloadErrors[method]
}

func (l *callLimiter) countCall(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	l.pendingCount.Add(1)
	defer l.pendingCount.Add(-1)
	response, err := handle(ctx, request)
	if code := status.Code(err); code == codes.OK || code == codes.NotFound || code == codes.FailedPrecondition {
		l.successCount.Add(1)
	}
	return response, err
}

// updateLimit is called periodically by one goroutine.
func (l *callLimiter) updateLimit(now time.Time, isSaturated bool) {
	elapsed := now.Sub(l.updateTime)
	rate := float64(l.successCount.Swap(0)) / max(elapsed, healthInterval).Seconds()
	l.meanRate += (rate - l.meanRate) * min(1, float64(elapsed)/float64(saturationDelay))
	l.updateTime = now
	wasSaturated := now.Sub(l.lastSaturationTime) < saturationMemory
	if isSaturated {
		if l.firstSaturationTime.IsZero() {
			l.firstSaturationTime = now
		}
		l.lastSaturationTime = now
	} else if !wasSaturated {
		l.firstSaturationTime, l.lastSaturationTime = time.Time{}, time.Time{}
	}
	if l.lastSaturationTime.Sub(l.firstSaturationTime) < saturationDelay {
		l.successRate.Store(0)
	} else {
		l.successRate.Store(max(1, int64(l.meanRate)))
	}
}

func isRunQueueSaturated() bool {
	samples := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64() >= uint64(saturatedRunQueueLength*parallelism.GetCoreCount())
}
