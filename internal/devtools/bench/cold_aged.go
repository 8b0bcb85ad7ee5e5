package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
)

const (
	historyScanConcurrency = 128
	// failureTimeTolerance is how far from the announced time the operator may fail the node.
	failureTimeTolerance = 250 * time.Millisecond
)

// RunColdOnCluster is RunCold on the history that an earlier run of the main job left on a cluster.
// The operator fails the node that a progress line names.
func RunColdOnCluster(
	ctx context.Context, endpoints []string, credentials rpc.Credentials, objectStoreEndpoints []string,
	options ColdOptions,
) (*ColdReport, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	options.Options = options.fillDefaults()
	report := &ColdReport{Seed: options.Seed}
	return report, useLiveCluster(ctx, endpoints, credentials, func(store *liveCluster) error {
		j := newColdJob(store, options, objectStoreEndpoints...)
		j.failNode = func(ctx context.Context, nodeID keyspace.NodeID, failureTime time.Time) error {
			index := slices.IndexFunc(store.nodes, func(node system.Node) bool { return node.ID == nodeID })
			if index < 0 {
				return fmt.Errorf("node %d joined during the run", nodeID)
			}
			return j.requestFailure(ctx, store.nodes[index], failureTime)
		}
		if _, err := j.countGets(ctx); err != nil {
			return fmt.Errorf("read the GET count of s3sim: %w", err)
		}
		if err := j.adoptHistory(ctx); err != nil {
			return fmt.Errorf("read the history of the earlier run, whose meter counts must match: %w", err)
		}
		return j.runPhases(ctx, report)
	})
}

// requestFailure returns an error unless the node stops answering within failureTimeTolerance of failureTime.
func (j *job) requestFailure(ctx context.Context, node system.Node, failureTime time.Time) error {
	j.options.printProgress("kill or stop the node at %s at %s", node.Address, failureTime.UTC().Format(time.RFC3339))
	for _, offset := range []time.Duration{-failureTimeTolerance, failureTimeTolerance} {
		if err := sleepFor(ctx, time.Until(failureTime.Add(offset))); err != nil {
			return err
		}
		if _, hasAnswered := j.store.GetMetrics(ctx)[node.ID]; hasAnswered != (offset < 0) {
			return fmt.Errorf("the node at %s did not fail within %v of the announced time", node.Address, failureTimeTolerance)
		}
	}
	return nil
}

// adoptHistory makes the checker expect the tiered readings as they are now, with the earlier run's corrections.
func (j *job) adoptHistory(ctx context.Context) error {
	c := j.checker
	j.options.printProgress("reading the history of %d meters", c.tieredMeterCount)
	runID, _, err := j.readTieredDay(ctx, c.getTieredMeter(0))
	if err != nil {
		return err
	}
	c.runID, c.preloadRunID = runID, runID
	scans, ctx := errgroup.WithContext(ctx)
	scans.SetLimit(historyScanConcurrency)
	for tieredIndex := uint32(0); tieredIndex < c.tieredMeterCount && ctx.Err() == nil; tieredIndex++ {
		scans.Go(func() error { return j.adoptTieredDay(ctx, c.getTieredMeter(tieredIndex)) })
	}
	return scans.Wait()
}

// adoptTieredDay enters into the ledger the fewest writes that explain the meter's readings.
func (j *job) adoptTieredDay(ctx context.Context, meter uint32) error {
	c := j.checker
	_, versions, err := j.readTieredDay(ctx, meter)
	for r := (record{kindTiered, meter, 0}); r.readingIndex < readingsPerDay && err == nil; r.readingIndex++ {
		current, isPresent := versions[r.readingIndex]
		for !isPresent && !c.isDelete(r, current) {
			current++
		}
		for range current {
			c.ledger.finishWrite(c.ledger.beginWrite(c.getRegisterIndex(r)), outcomeAcknowledged)
		}
	}
	return err
}

// readTieredDay returns the run that wrote the meter's tiered day, and the version of each present reading.
func (j *job) readTieredDay(ctx context.Context, meter uint32) (runID uint64, versions map[uint32]version, err error) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	start, end := j.checker.getTieredDayBounds(meter)
	r, key, versions := record{kindTiered, meter, 0}, make([]byte, 0, maxKeySize), make(map[uint32]version, readingsPerDay)
	for entry, err := range j.store.Scan(ctx, client.ScanOptions{Start: start, End: end}) {
		if err != nil {
			return 0, nil, err
		}
		for r.readingIndex < readingsPerDay && string(j.checker.appendKey(key, r)) < string(entry.Key) {
			r.readingIndex++
		}
		if runID, versions[r.readingIndex], err = j.checker.parseValue(entry.Value, r); err != nil {
			return 0, nil, fmt.Errorf("key %q: %w", entry.Key, err)
		}
	}
	if len(versions) == 0 {
		return 0, nil, fmt.Errorf("%w: no key lies in [%q, %q)", ErrInvalidOptions, start, end)
	}
	return runID, versions, nil
}
