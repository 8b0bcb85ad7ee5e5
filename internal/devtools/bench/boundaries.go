package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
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
	*load
	stop       context.CancelFunc
	changes    sync.WaitGroup
	splitCount atomic.Int64
	mergeCount atomic.Int64
}

func startBoundaryChanges(ctx context.Context, l *load) *boundaryChanger {
	scheduleContext, stop := context.WithCancel(ctx)
	b := &boundaryChanger{load: l, stop: stop}
	b.changes.Go(func() {
		random := rand.New(rand.NewPCG(^l.options.Seed, uint64(l.rate)))
		for isStopped := false; !isStopped; isStopped = sleepFor(scheduleContext, boundaryInterval) != nil {
			key := l.getTransientBoundary(random.Uint32N(l.checker.meterCount))
			b.changes.Go(func() { b.splitAndMerge(ctx, scheduleContext, key) })
		}
	})
	return b
}

func (b *boundaryChanger) splitAndMerge(ctx, scheduleContext context.Context, key keyspace.Key) {
	if b.measureDelay(ctx, measurementSplitDelay, key, b.splitAt) {
		_ = sleepFor(scheduleContext, boundaryLifetime) // After stopAndWait, the merge starts at once.
		b.measureDelay(ctx, measurementMergeDelay, key, b.mergeAt)
	}
}

// measureDelay calls change and, if it started inside the window, records how long it delayed requests.
func (b *boundaryChanger) measureDelay(ctx context.Context, m measurement, key keyspace.Key, change func(context.Context, keyspace.Key) bool) (isDone bool) {
	startTime, w := b.getElapsed(), b.window.Load()
	delay := b.probeBoundary(ctx, key, func() { isDone = change(ctx, key) })
	if w != nil && startTime < w.end {
		w.recordDuration(0, m, startTime, delay)
	}
	return isDone
}

func (b *boundaryChanger) splitAt(ctx context.Context, key keyspace.Key) (isDone bool) {
	return b.applyChange(ctx, "split", key, &b.splitCount, func(ctx context.Context) error { return b.store.SplitAt(ctx, []keyspace.Key{key}) })
}

func (b *boundaryChanger) mergeAt(ctx context.Context, key keyspace.Key) (isDone bool) {
	return b.applyChange(ctx, "merge", key, &b.mergeCount, func(ctx context.Context) error { return b.store.MergeAt(ctx, key) })
}

// applyChange calls change with a timeout, and adds to count or logs the failure.
func (b *boundaryChanger) applyChange(ctx context.Context, name string, key keyspace.Key, count *atomic.Int64, change func(context.Context) error) (isDone bool) {
	ctx, cancel := context.WithTimeout(ctx, 2*operationTimeout)
	defer cancel()
	if err := change(ctx); err != nil {
		b.failedOperations.addFailure([]byte(key), fmt.Errorf("%s: %w", name, err))
		return false
	}
	count.Add(1)
	return true
}

// stopAndWait starts no more splits, and waits until the earlier ones are merged again.
func (b *boundaryChanger) stopAndWait() {
	b.stop()
	b.changes.Wait()
}
