package bench

import (
	"context"
	"fmt"
	"sync"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

const (
	// preloadRunCount is the number of uploads, and so of cold runs, over which the tiered day is spread.
	preloadRunCount          = 3
	preloadWriterCount       = 4
	maxPreloadWritesInFlight = 8192
)

const jobPrefix = "m/"

// jobSpan holds every key of the job.
var jobSpan = keyspace.NewPrefixSpan(jobPrefix)

// getRangeIndex returns the index of the initial range that holds the meter.
func (j *job) getRangeIndex(meter uint32) int {
	return int(meter) * j.options.RangeCount / j.options.MeterCount
}

func (j *job) getRangeStart(rangeIndex int) []byte {
	return j.checker.appendMeterPrefix(nil, j.options.getDataSet().getFirstMeter(rangeIndex))
}

func (j *job) prepareStore(ctx context.Context) error {
	if err := j.splitRanges(ctx); err != nil {
		return fmt.Errorf("split into %d ranges: %w", j.options.RangeCount, err)
	}
	if err := j.preloadHistory(ctx); err != nil {
		return fmt.Errorf("preload history: %w", err)
	}
	return nil
}

// splitRanges cuts the meters into Options.RangeCount equal ranges.
func (j *job) splitRanges(ctx context.Context) error {
	j.options.printProgress("splitting into %d ranges", j.options.RangeCount)
	var boundaries []keyspace.Key
	for rangeIndex := 1; rangeIndex < j.options.RangeCount; rangeIndex++ {
		boundaries = append(boundaries, keyspace.Key(j.getRangeStart(rangeIndex)))
	}
	if err := j.store.SplitAt(ctx, boundaries); err != nil {
		return err
	}
	j.options.printProgress("waiting for replicas and leaders to be balanced")
	if err := j.store.WaitUntilBalanced(ctx); err != nil {
		// A cluster with a node down never settles, and is still worth measuring.
		j.options.printProgress("continuing on an unbalanced cluster: %v", err)
	}
	return context.Cause(ctx)
}

// preloadHistory writes the tiered day in preloadRunCount parts, uploads after each, and evicts after the last.
func (j *job) preloadHistory(ctx context.Context) error {
	for runIndex := range uint32(preloadRunCount) {
		first, end := runIndex*readingsPerDay/preloadRunCount, (runIndex+1)*readingsPerDay/preloadRunCount
		j.options.printProgress("preloading run %d of %d: %d readings", runIndex+1, preloadRunCount, (end-first)*j.checker.tieredMeterCount)
		if err := j.writeTieredReadings(ctx, first, end); err != nil {
			return err
		}
		j.options.printProgress("uploading run %d of %d", runIndex+1, preloadRunCount)
		if err := j.store.TierSpan(ctx, jobSpan, runIndex == preloadRunCount-1); err != nil {
			return fmt.Errorf("tier run %d: %w", runIndex+1, err)
		}
	}
	return nil
}

// writeTieredReadings writes version 0 of the readings in [first, end) of every tiered meter.
func (j *job) writeTieredReadings(ctx context.Context, first, end uint32) error {
	// A shuffled order spreads the meters in flight over all leaders.
	order := newPermutation(j.checker.tieredMeterCount, j.options.Seed)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	cancelOnFailure := func(result client.WriteResult) {
		if result.Err != nil {
			cancel(fmt.Errorf("put %q: %w", result.Key, result.Err))
		}
	}
	var writers sync.WaitGroup
	for writerIndex := range uint32(preloadWriterCount) {
		writers.Go(func() {
			writer := j.newRecordWriter(maxPreloadWritesInFlight, cancelOnFailure)
			for index := writerIndex; index < order.size && ctx.Err() == nil; index += preloadWriterCount {
				meter := j.checker.getTieredMeter(order.getElement(index))
				for readingIndex := first; readingIndex < end; readingIndex++ {
					if err := writer.startWrite(ctx, record{kindTiered, meter, readingIndex}, 0, 0); err != nil {
						cancel(err)
					}
				}
			}
			_ = writer.Flush(ctx) // A failed write has cancelled ctx.
		})
	}
	writers.Wait()
	return context.Cause(ctx)
}
