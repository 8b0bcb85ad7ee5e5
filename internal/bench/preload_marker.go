package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/rpc"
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

// preloadMarker tells the load machines which values the preload wrote.
type preloadMarker struct {
	DataSet
	RunID uint64 `json:"run_id"`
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
	j := newJob(store, options.fillDefaults())
	if err := j.prepareStore(ctx); err != nil {
		return err
	}
	marker, err := json.Marshal(preloadMarker{j.options.getDataSet(), j.checker.runID})
	if err != nil {
		return err
	}
	writer := store.NewWriter(client.WriterOptions{Timeout: operationTimeout, OnResult: func(client.WriteResult) {}})
	return cmp.Or(writer.Put(ctx, []byte(preloadMarkerKey), marker, 0), writer.Flush(ctx))
}

// readPreloadMarker makes the checker expect the values of the last Preload.
func (j *job) readPreloadMarker(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	value, err := j.store.Get(ctx, []byte(preloadMarkerKey))
	if errors.Is(err, client.ErrNotFound) {
		return fmt.Errorf("%w: the cluster has no unused preload; run `tierkv bench preload` before each scheduled run", ErrInvalidOptions)
	}
	var marker preloadMarker
	if err = cmp.Or(err, json.Unmarshal(value, &marker)); err != nil {
		return fmt.Errorf("read key %q: %w", preloadMarkerKey, err)
	}
	if marker.DataSet != j.options.getDataSet() {
		return fmt.Errorf("%w: the preload has %+v, and this run %+v", ErrInvalidOptions, marker.DataSet, j.options.getDataSet())
	}
	j.checker.preloadRunID = marker.RunID
	return nil
}

func (j *job) deletePreloadMarker(ctx context.Context) {
	writer := j.store.NewWriter(client.WriterOptions{Timeout: operationTimeout, OnResult: func(client.WriteResult) {}})
	if err := cmp.Or(writer.Delete(ctx, []byte(preloadMarkerKey), 0), writer.Flush(ctx)); err != nil {
		j.failedOperations.addFailure([]byte(preloadMarkerKey), err)
	}
}
