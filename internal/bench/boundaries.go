package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/keyspace"
)

const (
	// boundaryInterval yields slightly more than the job's one split and one merge a second.
	boundaryInterval = 900 * time.Millisecond
	// boundaryLifetime is the time between a split and the merge that undoes it.
	boundaryLifetime = 2 * time.Second
)

// boundaryChanger splits a random range at a fixed interval and merges it again later. Each pair has its own
// goroutine, so a slow change does not lower the rate.
type boundaryChanger struct {
	job        *job
	stop       context.CancelFunc
	running    sync.WaitGroup
	splitCount atomic.Int64
	mergeCount atomic.Int64
}

func startBoundaryChanges(ctx context.Context, j *job, rate int) *boundaryChanger {
	scheduleContext, stop := context.WithCancel(ctx)
	b := &boundaryChanger{job: j, stop: stop}
	b.running.Go(func() {
		random := rand.New(rand.NewPCG(^j.options.Seed, uint64(rate)))
		for isStopped := false; !isStopped; isStopped = sleepFor(scheduleContext, boundaryInterval) != nil {
			// This key lies between a meter's history and its state, so it is never one of the initial boundaries.
			key := keyspace.Key(j.checker.appendMeterPrefix(nil, random.Uint32N(j.checker.meterCount))) + "s"
			b.running.Go(func() { b.splitAndMerge(ctx, scheduleContext, key) })
		}
	})
	return b
}

func (b *boundaryChanger) splitAndMerge(ctx, scheduleContext context.Context, key keyspace.Key) {
	if b.splitAt(ctx, key) {
		_ = sleepFor(scheduleContext, boundaryLifetime) // After stopAndWait, the merge starts at once.
		b.mergeAt(ctx, key)
	}
}

func (b *boundaryChanger) splitAt(ctx context.Context, key keyspace.Key) (isDone bool) {
	return b.applyChange(ctx, "split", key, &b.splitCount, func(ctx context.Context) error { return b.job.store.SplitAt(ctx, []keyspace.Key{key}) })
}

func (b *boundaryChanger) mergeAt(ctx context.Context, key keyspace.Key) (isDone bool) {
	return b.applyChange(ctx, "merge", key, &b.mergeCount, func(ctx context.Context) error { return b.job.store.MergeAt(ctx, key) })
}

// applyChange calls change with a timeout, and adds to count or logs the failure.
func (b *boundaryChanger) applyChange(ctx context.Context, name string, key keyspace.Key, count *atomic.Int64, change func(context.Context) error) (isDone bool) {
	ctx, cancel := context.WithTimeout(ctx, 2*operationTimeout)
	defer cancel()
	if err := change(ctx); err != nil {
		b.job.failedOperations.addFailure([]byte(key), fmt.Errorf("%s: %w", name, err))
		return false
	}
	count.Add(1)
	return true
}

// stopAndWait starts no more splits, and waits until the earlier ones are merged again.
func (b *boundaryChanger) stopAndWait() {
	b.stop()
	b.running.Wait()
}
