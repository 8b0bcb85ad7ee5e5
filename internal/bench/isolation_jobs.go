package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/backup"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/verify"
)

// maxExpiredReadingCount bounds the tiered meters that also get a reading before their tiered day.
const maxExpiredReadingCount = 4000

// batchJobKind is a job whose callers each repeat one step without a pause. A step returns its work in units.
type batchJobKind struct {
	name, unit  string
	callerCount int
	runStep     func(*batchRunner, context.Context) (int, error)
}

var batchJobKinds = []batchJobKind{
	{"scans", "scans", 1000, (*batchRunner).scanNextMeter},
	{"verify", "ranges", 1, (*batchRunner).verifyCluster},
	{"backup", "MiB", 1, (*batchRunner).createBackup},
	// These come last, since the rewrites that they cause continue after them.
	{"deletions", "deletions", 256, (*batchRunner).expireNextMeter},
}

// ListBatchJobNames returns the names that IsolationOptions.JobNames accepts.
func ListBatchJobNames() (names []string) {
	for _, kind := range batchJobKinds {
		names = append(names, kind.name)
	}
	return names
}

func selectBatchJobs(names []string) (kinds []batchJobKind, _ error) {
	if len(names) == 0 {
		return batchJobKinds, nil
	}
	for _, name := range names {
		index := slices.Index(ListBatchJobNames(), name)
		if index < 0 {
			return nil, fmt.Errorf("%w: job %q is none of %s", ErrInvalidOptions, name, strings.Join(ListBatchJobNames(), ", "))
		}
		kinds = append(kinds, batchJobKinds[index])
	}
	return kinds, nil
}

// batchRunner runs batch jobs on the data of the main job.
type batchRunner struct {
	*job
	batchStore *liveCluster
	// parentDirectory receives the temporary backups.
	parentDirectory string
	// order is that in which scans and deletions visit the tiered meters.
	order                    permutation
	scanCount, deletionCount atomic.Uint32
}

func newBatchRunner(j *job, batchStore *liveCluster, parentDirectory string) *batchRunner {
	order := newPermutation(j.checker.tieredMeterCount, ^j.options.Seed)
	return &batchRunner{job: j, batchStore: batchStore, parentDirectory: parentDirectory, order: order}
}

// measureJobRate starts steps for duration, waits for them, and returns their units per second.
func (b *batchRunner) measureJobRate(ctx context.Context, kind batchJobKind, duration time.Duration) (float64, error) {
	var unitCount atomic.Int64
	callers, ctx := errgroup.WithContext(ctx)
	startTime := time.Now()
	for range kind.callerCount {
		callers.Go(func() (err error) {
			for count := 0; err == nil && ctx.Err() == nil && time.Since(startTime) < duration; {
				count, err = kind.runStep(b, ctx)
				unitCount.Add(int64(count))
			}
			return err
		})
	}
	if err := callers.Wait(); err != nil {
		return 0, fmt.Errorf("%s: %w", kind.name, err)
	}
	return float64(unitCount.Load()) / time.Since(startTime).Seconds(), nil
}

func (b *batchRunner) scanNextMeter(ctx context.Context) (int, error) {
	meter := b.checker.getTieredMeter(b.order.getElement(b.scanCount.Add(1) % b.order.size))
	if b.scanAndCheck(ctx, b.batchStore, meter) {
		return 1, nil
	}
	return 0, nil
}

func (b *batchRunner) verifyCluster(context.Context) (int, error) {
	report, err := verify.CheckSpan(b.batchStore.router, keyspace.UserSpan, time.Time{})
	for _, problem := range report.Problems {
		failures := &b.failedOperations
		if problem.IsFault() {
			failures = &b.wrongAnswers
		}
		failures.addFailure([]byte(problem.Span.Start), errors.New(problem.String()))
	}
	return report.RangeCount, err
}

// createBackup makes a full backup, and removes it.
func (b *batchRunner) createBackup(context.Context) (int, error) {
	directory, err := os.MkdirTemp(b.parentDirectory, "tierkv-backup-")
	if err != nil {
		return 0, err
	}
	options := backup.Options{Location: backup.DirectoryLocation(directory), Concurrency: backup.DefaultConcurrency}
	report, err := backup.Create(b.batchStore.router, options)
	return int(report.CopiedBytes >> 20), errors.Join(err, os.RemoveAll(directory))
}

// getExpiredSpan returns the readings before the tiered day, of the meter whose deletion has the index.
// The first pass takes the tiered meters, and each later pass the successors of the previous one's meters.
func (b *batchRunner) getExpiredSpan(index uint32) (start, end []byte) {
	meter := (b.checker.getTieredMeter(b.order.getElement(index%b.order.size)) + index/b.order.size) % b.checker.meterCount
	end, _ = b.checker.getTieredDayBounds(meter)
	return append(b.checker.appendMeterPrefix(nil, meter), "h/"...), end
}

func (b *batchRunner) expireNextMeter(ctx context.Context) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	start, end := b.getExpiredSpan(b.deletionCount.Add(1) - 1)
	return 1, b.batchStore.client.DeleteRange(ctx, start, end)
}

// visitExpiredReadings calls visit concurrently for one key in each of the first deletions' spans.
func (b *batchRunner) visitExpiredReadings(
	ctx context.Context, visit func(ctx context.Context, deletionIndex uint32, key []byte) error,
) error {
	var visits errgroup.Group
	visits.SetLimit(readBackConcurrency)
	for index := range min(b.order.size, maxExpiredReadingCount) {
		visits.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, operationTimeout)
			defer cancel()
			start, _ := b.getExpiredSpan(index)
			return visit(ctx, index, append(start, "20191231/000000"...))
		})
	}
	return visits.Wait()
}

// prepareData is prepareStore with the expired readings, each of which has its key as its value.
func (b *batchRunner) prepareData(ctx context.Context) error {
	if err := b.splitRanges(ctx); err != nil {
		return err
	}
	err := b.visitExpiredReadings(ctx, func(ctx context.Context, _ uint32, key []byte) error {
		return b.batchStore.client.Put(ctx, key, key)
	})
	if err != nil {
		return err
	}
	return b.preloadHistory(ctx)
}

// checkExpiredReadings logs a wrong answer unless exactly the readings of the deletions that ran are gone.
func (b *batchRunner) checkExpiredReadings(ctx context.Context) {
	_ = b.visitExpiredReadings(ctx, func(ctx context.Context, deletionIndex uint32, key []byte) error {
		value, err := b.store.Get(ctx, key)
		switch isDeleted := deletionIndex < b.deletionCount.Load(); {
		case err != nil && !errors.Is(err, client.ErrNotFound):
			b.failedOperations.addFailure(key, err)
		case isDeleted && err == nil:
			b.wrongAnswers.addFailure(key, errors.New("the key exists after its range deletion"))
		case !isDeleted && !bytes.Equal(value, key):
			b.wrongAnswers.addFailure(key, fmt.Errorf("the value is %q, expected the key", value))
		}
		return nil
	})
}
