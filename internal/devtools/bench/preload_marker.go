package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
)

// preloadMarkerKey holds a preloadMarker from the end of a preload until a load starts to change the preloaded readings.
const preloadMarkerKey = "m/preload"

// DataSet is the size of a job.
type DataSet struct {
	MeterCount       int `json:"meters"`
	RangeCount       int `json:"ranges"`
	TieredMeterCount int `json:"tiered_meters"`
}

func (o Options) getDataSet() DataSet { return DataSet{o.MeterCount, o.RangeCount, o.TieredMeterCount} }

func (d DataSet) getFirstMeter(rangeIndex int) uint32 {
	return uint32((rangeIndex*d.MeterCount + d.RangeCount - 1) / d.RangeCount)
}

// preloadMarker tells the load machines which values the preload wrote.
type preloadMarker struct {
	DataSet
	RunID          uint64   `json:"run_id"`
	PartitionCount int      `json:"partition_count,omitempty"`
	Zones          []string `json:"zones,omitempty"`
	// Partitions holds the partition of each initial range.
	Partitions []int `json:"partitions,omitempty"`
}

// PreloadCluster is Preload on the cluster that has a node at one of the endpoints.
func PreloadCluster(ctx context.Context, endpoints []string, credentials rpc.Credentials, options Options) error {
	return useLiveCluster(ctx, endpoints, credentials, func(store *liveCluster) error { return Preload(ctx, store, options) })
}

// Preload splits and preloads the store for one scheduled run.
func Preload(ctx context.Context, store Store, options Options) error {
	if err := options.Validate(); err != nil {
		return err
	}
	if len(options.Zones) > options.PartitionCount {
		return fmt.Errorf("%w: %d zones need at least as many partitions, not %d", ErrInvalidOptions, len(options.Zones), options.PartitionCount)
	}
	j := newJob(store, options.fillDefaults())
	if err := j.prepareStore(ctx); err != nil {
		return err
	}
	marker := preloadMarker{DataSet: j.options.getDataSet(), RunID: j.checker.runID, PartitionCount: options.PartitionCount, Zones: options.Zones}
	if marker.PartitionCount > 0 {
		partitions, err := store.PlanPartitions(ctx, []byte(jobPrefix), marker.PartitionCount, marker.Zones...)
		if err != nil {
			return fmt.Errorf("plan %d partitions: %w", marker.PartitionCount, err)
		}
		for rangeIndex := range marker.RangeCount {
			marker.Partitions = append(marker.Partitions, partitions.FindPartition(j.getRangeStart(rangeIndex)))
		}
	}
	if len(marker.Zones) > 0 {
		if err := store.WaitUntilBalanced(ctx); err != nil {
			j.options.printProgress("continuing before all leaders are in their zones: %v", err)
		}
	}
	value, err := json.Marshal(marker)
	if err != nil {
		return err
	}
	writer := store.NewWriter(client.WriterOptions{Timeout: operationTimeout, OnResult: func(client.WriteResult) {}})
	return cmp.Or(writer.Put(ctx, []byte(preloadMarkerKey), value, 0), writer.Flush(ctx))
}

// openPreloadedJob returns a job that expects the values, and follows the partitions, of the last Preload.
func openPreloadedJob(ctx context.Context, store Store, options Options, share Share) (*job, error) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	value, err := store.Get(ctx, []byte(preloadMarkerKey))
	if errors.Is(err, client.ErrNotFound) {
		return nil, fmt.Errorf("%w: the cluster has no unused preload; run `tierkv bench preload` before each scheduled run", ErrInvalidOptions)
	}
	var marker preloadMarker
	if err = cmp.Or(err, json.Unmarshal(value, &marker)); err != nil {
		return nil, fmt.Errorf("read key %q: %w", preloadMarkerKey, err)
	}
	if marker.DataSet != options.getDataSet() {
		return nil, fmt.Errorf("%w: the preload has %+v, and this run %+v", ErrInvalidOptions, marker.DataSet, options.getDataSet())
	}
	var meters meterSet = share
	if marker.PartitionCount > 0 {
		meters = newPartitionMeters(marker.DataSet, marker.Partitions, share)
		meterCount := meters.countOwned(uint32(marker.MeterCount))
		if marker.PartitionCount != int(share.Count) || meterCount == 0 {
			return nil, fmt.Errorf("%w: the preload has %d partitions and %d meters for share %v, expected %d and some",
				ErrInvalidOptions, marker.PartitionCount, meterCount, share, share.Count)
		}
	}
	j := newShareJob(store, options, share, meters)
	j.checker.preloadRunID, j.options.Zones = marker.RunID, marker.Zones
	return j, nil
}

func (j *job) deletePreloadMarker(ctx context.Context) {
	writer := j.store.NewWriter(client.WriterOptions{Timeout: operationTimeout, OnResult: func(client.WriteResult) {}})
	if err := cmp.Or(writer.Delete(ctx, []byte(preloadMarkerKey), 0), writer.Flush(ctx)); err != nil {
		j.failedOperations.addFailure([]byte(preloadMarkerKey), err)
	}
}
