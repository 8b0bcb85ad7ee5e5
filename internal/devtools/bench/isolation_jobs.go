package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/operations/backup"
	"github.com/curlew-grid/tierkv/internal/operations/verify"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

const (
	// maxExpiredReadingCount bounds the tiered meters that also get a reading before their tiered day.
	maxExpiredReadingCount = 4000
	// verifiedRangeCount ranges are one step of verify, which takes many windows for a whole cluster.
	verifiedRangeCount = 200
)

// batchJobKind is a job whose callers each repeat one step without a pause.
type batchJobKind struct {
	name, unit  string
	callerCount int
	// windowFactor lengthens the job's window, so that it includes every phase of a step.
	windowFactor int
	runStep      func(*batchRunner, context.Context) error
}

var batchJobKinds = []batchJobKind{
	{"scans", "scans", 1000, 1, (*batchRunner).scanNextMeter},
	{"verify", "ranges", 1, 1, (*batchRunner).verifyNextRanges},
	{"backup", "MiB", 1, 2, (*batchRunner).createBackup},
	// These come last, since the rewrites that they cause continue after them.
	{"deletions", "deletions", 256, 1, (*batchRunner).expireNextMeter},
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
	// order is that in which scans and deletions visit the tiered meters.
	order                                 permutation
	scanCount, verifyCount, deletionCount atomic.Uint32
	// unitCount is the work of the running job.
	unitCount atomic.Int64
}

func newBatchRunner(j *job, batchStore *liveCluster) *batchRunner {
	order := newPermutation(j.checker.tieredMeterCount, ^j.options.Seed)
	return &batchRunner{job: j, batchStore: batchStore, order: order}
}

// measureJobRates starts steps for duration and waits for them. It returns the units per second within duration,
// and until the last step has ended.
func (b *batchRunner) measureJobRates(
	ctx context.Context, kind batchJobKind, duration time.Duration,
) (windowRate, overallRate float64, _ error) {
	b.unitCount.Store(0)
	callers, ctx := errgroup.WithContext(ctx)
	startTime := time.Now()
	for range kind.callerCount {
		callers.Go(func() (err error) {
			for err == nil && ctx.Err() == nil && time.Since(startTime) < duration {
				err = kind.runStep(b, ctx)
			}
			return err
		})
	}
	_ = sleepFor(ctx, duration) // Wait returns the cause.
	windowRate = float64(b.unitCount.Load()) / time.Since(startTime).Seconds()
	if err := callers.Wait(); err != nil {
		return 0, 0, fmt.Errorf("%s: %w", kind.name, err)
	}
	return windowRate, float64(b.unitCount.Load()) / time.Since(startTime).Seconds(), nil
}

func (b *batchRunner) scanNextMeter(ctx context.Context) error {
	meter := b.checker.getTieredMeter(b.order.getElement(b.scanCount.Add(1) % b.order.size))
	if b.scanAndCheck(ctx, b.batchStore, meter) {
		b.unitCount.Add(1)
	}
	return nil
}

func (b *batchRunner) verifyNextRanges(context.Context) error {
	partCount := max(b.options.RangeCount/verifiedRangeCount, 1)
	getPartStart := func(index int) keyspace.Key {
		return keyspace.Key(b.checker.appendMeterPrefix(nil, uint32(index*(b.options.MeterCount-1)/partCount)))
	}
	index := int(b.verifyCount.Add(1)) % partCount
	span := keyspace.Span{Start: getPartStart(index), End: keyspace.NewPrefixSpan(getPartStart(index + 1)).End}
	report, err := verify.CheckSpan(b.batchStore.router, span, time.Time{})
	for _, problem := range report.Problems {
		failures := &b.failedOperations
		if problem.IsFault() {
			failures = &b.wrongAnswers
		}
		failures.addFailure([]byte(problem.Span.Start), errors.New(problem.String()))
	}
	b.unitCount.Add(int64(report.RangeCount))
	return err
}

// discardLocation stores only the sizes of objects. A real location is not on the nodes' disk, so its writes do not slow their syncs.
type discardLocation struct {
	backup.Location
	objectSizes sync.Map
}

func newDiscardLocation(scheduler sched.Scheduler) *discardLocation {
	return &discardLocation{Location: backup.NewBucketLocation(scheduler, objstore.NewMemory(scheduler), "")}
}

func (l *discardLocation) WriteFile(name string, data []byte) error {
	if strings.HasPrefix(name, "objects/") {
		l.objectSizes.Store(name, int64(len(data)))
		data = data[:1]
	}
	return l.Location.WriteFile(name, data)
}

func (l *discardLocation) GetFileSizes(directory string, names []string) (map[string]int64, error) {
	sizes, err := l.Location.GetFileSizes(directory, names)
	for name := range sizes {
		if size, isObject := l.objectSizes.Load(directory + "/" + name); isObject {
			sizes[name] = size.(int64)
		}
	}
	return sizes, err
}

// createBackup makes a full backup, which verifies the checksums of all objects.
func (b *batchRunner) createBackup(context.Context) error {
	earlierCount := b.unitCount.Load()
	_, err := backup.Create(b.batchStore.router, backup.Options{
		Location: newDiscardLocation(b.batchStore.router.GetScheduler()),
		OnProgress: func(progress backup.Progress) {
			b.unitCount.Store(max(b.unitCount.Load(), earlierCount+progress.DoneBytes>>20))
		},
	})
	return err
}

// getExpiredSpan returns the readings before the tiered day, of the meter whose deletion has the index.
// The first pass takes the tiered meters, and each later pass the successors of the previous one's meters.
func (b *batchRunner) getExpiredSpan(index uint32) (start, end []byte) {
	meter := (b.checker.getTieredMeter(b.order.getElement(index%b.order.size)) + index/b.order.size) % b.checker.meterCount
	end, _ = b.checker.getTieredDayBounds(meter)
	return append(b.checker.appendMeterPrefix(nil, meter), "h/"...), end
}

func (b *batchRunner) expireNextMeter(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	start, end := b.getExpiredSpan(b.deletionCount.Add(1) - 1)
	defer b.unitCount.Add(1)
	return b.batchStore.client.DeleteRange(ctx, start, end)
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
