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
	ctx, cancel := context.WithTimeout(ctx, 2*operationTimeout)
	defer cancel()
	if err := b.job.store.SplitAt(ctx, []keyspace.Key{key}); err != nil {
		b.job.failedOperations.addFailure([]byte(key), fmt.Errorf("split: %w", err))
		return
	}
	b.splitCount.Add(1)
	_ = sleepFor(scheduleContext, boundaryLifetime) // After stopAndWait, the merge starts at once.
	if err := b.job.store.MergeAt(ctx, key); err != nil {
		b.job.failedOperations.addFailure([]byte(key), fmt.Errorf("merge: %w", err))
		return
	}
	b.mergeCount.Add(1)
}

// stopAndWait starts no more splits, and waits until the earlier ones are merged again.
func (b *boundaryChanger) stopAndWait() {
	b.stop()
	b.running.Wait()
}
