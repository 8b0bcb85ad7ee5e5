package checker

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

const retryDelay = 100 * time.Millisecond

// task is one step of a background loop. It returns the longest pause before the next step.
type task func(ctx context.Context, random *rand.Rand) (maxPause time.Duration)

// startTasks repeats each task on its own goroutine. stop lets the steps in progress finish, so it adds no unknown outcomes.
func startTasks(ctx context.Context, tasks []task, seed uint64) (stop func()) {
	running, cancel := context.WithCancel(ctx)
	var loops sync.WaitGroup
	for taskIndex, runStep := range tasks {
		loops.Go(func() {
			for random := rand.New(rand.NewPCG(seed, uint64(taskIndex))); running.Err() == nil; {
				select {
				case <-running.Done():
				case <-time.After(time.Duration(random.Int64N(int64(runStep(ctx, random))))):
				}
			}
		})
	}
	return func() {
		cancel()
		loops.Wait()
	}
}

// retryUntilSuccess calls attempt until it returns nil, or returns its last error after recoveryTimeout.
func retryUntilSuccess(ctx context.Context, attempt func(ctx context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for ; ; time.Sleep(retryDelay) {
		if err := attempt(ctx); err == nil || ctx.Err() != nil {
			return err
		}
	}
}

func drawItem[T any](random *rand.Rand, items ...T) T {
	return items[random.IntN(len(items))]
}
