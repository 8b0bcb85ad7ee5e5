package bench

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/settings"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
	"github.com/curlew-grid/tierkv/internal/operations/backup"
)

// The range gets about its share of the reference node, which has 60 replicas. The memory limit is the least allowed.
const (
	depthMemoryLimit    = "128MiB"
	depthDiskLimit      = "1GiB"
	depthBlockCacheSize = "16MiB"

	minDepthSize       = 10_000_000
	maxDepthSize       = 40_000_000_000
	latestReadingCount = 10
	daysPerMonth       = 30
	// depthOtherCoreCount is the fewest cores for s3sim and the load generator beside pinned nodes.
	depthOtherCoreCount = minObjectStoreCoreCount + 1
	// Month scans run at this share of the gets' rate.
	monthScanDivisor = 1000
	warmingTimeout   = 5 * time.Minute

	metricMetadataCacheBytes = "tierkv_cold_metadata_cache_bytes"
	metricMetadataReadBytes  = "tierkv_cold_metadata_read_bytes_total"
)

// DepthOptions configures RunDepth.
type DepthOptions struct {
	// Program is the path of the tierkv binary.
	Program string
	// ParentDirectory receives the cluster's temporary directory. Empty means the system's default.
	ParentDirectory string
	// Size is the range's cold data in bytes.
	Size int64
	// Rate is the gets per second, and Duration the length of each measurement.
	Rate     int
	Duration time.Duration
	// NodeCoreCount, if positive, pins each node to that many CPUs.
	NodeCoreCount int
	// Seed is random if it is 0.
	Seed     uint64
	Progress io.Writer
}

// DepthReport is the result of RunDepth.
type DepthReport struct {
	Seed         uint64 `json:"seed"`
	ColdBytes    int64  `json:"cold_bytes"`
	ReadingCount int64  `json:"readings"`
	RunCount     int    `json:"runs"`
	// MetadataBytesPerReading is from the node with the largest metadata cache.
	MetadataBytesPerReading float64   `json:"metadata_bytes_per_reading"`
	Gets                    DepthCost `json:"gets"`
	DayScans                DepthCost `json:"day_scans"`
	MonthScans              DepthCost `json:"month_scans"`
	LatestScans             DepthCost `json:"latest_scans"`
	Failures
}

// DepthCost adds what all nodes together spent, idle work included, to a ReadCost.
type DepthCost struct {
	ReadCost
	// IndexBytesPerRead counts the index pages read from the nodes' disks.
	IndexBytesPerRead      float64 `json:"index_bytes_per_read"`
	CPUMillisecondsPerRead float64 `json:"cpu_ms_per_read"`
}

// String returns the cost on one line.
func (c DepthCost) String() string {
	return fmt.Sprintf("%v, %.1f KiB of index, %.3f ms of CPU",
		c.ReadCost, c.IndexBytesPerRead/1024, c.CPUMillisecondsPerRead)
}

// String returns the report as text.
func (r *DepthReport) String() string {
	return fmt.Sprintf("cold data       %.2f GB, %d readings, %d runs\n",
		float64(r.ColdBytes)/1e9, r.ReadingCount, r.RunCount) +
		fmt.Sprintf("local metadata  %.3f bytes per reading\n", r.MetadataBytesPerReading) +
		fmt.Sprintf("get             %v\nday scan        %v\n", r.Gets, r.DayScans) +
		fmt.Sprintf("month scan      %v\nlatest ten      %v\n", r.MonthScans, r.LatestScans) +
		fmt.Sprintf("checks          %d wrong answers %q, %d errors %q, seed %d\n",
			r.WrongAnswerCount, r.WrongAnswerExamples, r.ErrorCount, r.ErrorExamples, r.Seed)
}

// depthJob is the state of one RunDepth.
type depthJob struct {
	coldJob
	cluster *devcluster.Cluster
	history deepHistory
}

// RunDepth restores one range with a long history on a temporary cluster, and measures the cost of its reads (G14).
func RunDepth(ctx context.Context, options DepthOptions) (*DepthReport, error) {
	err := errors.Join(checkBounds("size", int(options.Size), minDepthSize, maxDepthSize),
		checkBounds("rate", options.Rate, monthScanDivisor, maxColdRate),
		checkBounds("node cores", options.NodeCoreCount, 0, maxNodeCoreCount),
		checkBounds("duration", options.Duration, time.Second, maxColdPhase))
	if err != nil {
		return nil, err
	}
	report := &DepthReport{Seed: cmp.Or(options.Seed, rand.Uint64())}
	j := &depthJob{history: newDeepHistory(options.Size, report.Seed)}
	j.job = &job{
		options: Options{Rate: options.Rate, Duration: options.Duration, Progress: options.Progress},
		checker: &checker{schema: j.history.schema},
	}
	j.random = rand.New(rand.NewPCG(report.Seed, 1))
	clusterOptions := devcluster.Options{
		Program: options.Program, NodeCount: coldNodeCount, NodeArguments: []string{"--memory-limit", depthMemoryLimit},
		Settings: []settings.Assignment{
			{Name: "disk_limit", Value: depthDiskLimit}, {Name: "block_cache_size", Value: depthBlockCacheSize},
			{Name: "auto_split", Value: "false"},
		},
	}
	if options.NodeCoreCount > 0 {
		if err := assignCPUs(&clusterOptions, coldNodeCount*options.NodeCoreCount, depthOtherCoreCount); err != nil {
			return nil, err
		}
	}
	useCluster := func(ctx context.Context, cluster *devcluster.Cluster) error {
		return useLiveCluster(ctx, cluster.GetEndpoints(), cluster.GetRootCredentials(), func(store *liveCluster) error {
			j.cluster, j.store, j.objectStoreEndpoints = cluster, store, []string{cluster.GetObjectStoreEndpoint()}
			if err := j.loadHistory(ctx, report); err != nil {
				return fmt.Errorf("load the history: %w", err)
			}
			return j.measureReads(ctx, report)
		})
	}
	return report, useTemporaryCluster(ctx, options.ParentDirectory, clusterOptions, j.options, useCluster)
}

// singleUseLocation deletes each object once it is read, so that a backup and its restored copy share their disk space.
type singleUseLocation struct {
	backup.Location
	directory string
}

func (l singleUseLocation) ReadFile(name string, size int64, verify func([]byte) error) ([]byte, error) {
	data, err := l.Location.ReadFile(name, size, verify)
	if err == nil && strings.HasPrefix(name, "objects/") {
		err = os.Remove(filepath.Join(l.directory, name))
	}
	return data, err
}

func (j *depthJob) loadHistory(ctx context.Context, report *DepthReport) error {
	h, directory := j.history, filepath.Join(filepath.Dir(j.cluster.GetDescriptionPath()), "backup")
	location := singleUseLocation{backup.DirectoryLocation(directory), directory}
	j.options.printProgress("building tables with %d readings for each of %d meters", h.readingCount, h.meterCount)
	m, err := h.writeBackup(ctx, location)
	if err != nil {
		return err
	}
	report.ColdBytes, report.RunCount = m.GetBytes(), len(m.Runs)
	report.ReadingCount = int64(h.readingCount) * int64(h.meterCount)
	j.options.printProgress("restoring %d tables", m.CountReferences())
	restoreOptions := backup.RestoreOptions{Options: backup.Options{Location: location}}
	if _, err := backup.Restore(j.cluster.GetRouter(), restoreOptions); err != nil {
		return err
	}
	writer := j.newRecordWriter(maxPreloadWritesInFlight, nil)
	for meter := range h.meterCount {
		for readingIndex := range uint32(latestReadingCount) {
			if err := writer.startWrite(ctx, record{kindTiered, meter, h.readingCount + readingIndex}, 0, 0); err != nil {
				return err
			}
		}
	}
	if err := writer.Flush(ctx); err != nil {
		return err
	}
	var metadataBytes int64
	for reference := range m.ListReferences() {
		metadataBytes += reference.Table.Info.MetadataSize
	}
	return j.waitUntilWarm(ctx, metadataBytes)
}

func (j *depthJob) waitUntilWarm(ctx context.Context, metadataBytes int64) error {
	j.options.printProgress("waiting for every node to hold %s of metadata", formatBytes(metadataBytes))
	timeoutErr := fmt.Errorf("a node holds less than %d bytes of metadata after %v", metadataBytes, warmingTimeout)
	ctx, cancel := context.WithTimeoutCause(ctx, warmingTimeout, timeoutErr)
	defer cancel()
	for {
		metrics, warmCount := j.store.GetMetrics(ctx), 0
		for nodeID := range metrics {
			if metrics.getNodeValue(nodeID, metricMetadataCacheBytes) >= float64(metadataBytes) {
				warmCount++
			}
		}
		if warmCount == coldNodeCount {
			return nil
		}
		if err := sleepFor(ctx, time.Second); err != nil {
			return err
		}
	}
}

func (j *depthJob) measureReads(ctx context.Context, report *DepthReport) error {
	h := j.history
	var errs []error
	measureCost := func(name string, rate int, read func(meter uint32, position float64)) DepthCost {
		j.options.printProgress("measuring %s", name)
		count, before := countOperations(rate, j.options.Duration), j.store.GetMetrics(ctx)
		cost, err := j.measureCost(ctx, rate, count, func(int) func() {
			meter, position := j.random.Uint32N(h.meterCount), j.random.Float64()
			return func() { read(meter, position) }
		})
		after := j.store.GetMetrics(ctx)
		errs = append(errs, err)
		getMean := func(metric string) float64 { return after.getIncrease(before, metric) / float64(count) }
		return DepthCost{cost, getMean(metricMetadataReadBytes), 1000 * getMean(metricCPUSeconds)}
	}
	newDayScan := func(dayCount uint32) func(uint32, float64) {
		return func(meter uint32, position float64) {
			first := uint32(position*float64(h.readingCount/readingsPerDay-dayCount+1)) * readingsPerDay
			end := first + dayCount*readingsPerDay
			startKey := h.appendKey(nil, record{kindTiered, meter, first})
			endKey := h.appendKey(nil, record{kindTiered, meter, end})
			j.checkScan(ctx, client.ScanOptions{Start: startKey, End: endKey}, j.listEntries(meter, first, end))
		}
	}
	report.Gets = measureCost("gets", j.options.Rate, func(meter uint32, position float64) {
		j.checkGet(ctx, record{kindTiered, meter, uint32(position * float64(h.readingCount))})
	})
	report.DayScans = measureCost("day scans", j.options.Rate/uncachedScanDivisor, newDayScan(1))
	report.MonthScans = measureCost("month scans", j.options.Rate/monthScanDivisor, newDayScan(daysPerMonth))
	report.LatestScans = measureCost("latest readings", j.options.Rate/uncachedGetDivisor, func(meter uint32, _ float64) {
		span := keyspace.NewPrefixSpan(keyspace.Key(h.appendMeterPrefix(nil, meter)) + "h/")
		expected := j.listEntries(meter, h.readingCount, h.readingCount+latestReadingCount)
		slices.Reverse(expected)
		j.checkScan(ctx, client.ScanOptions{
			Start: []byte(span.Start), End: []byte(span.End), Reverse: true, Limit: latestReadingCount,
		}, expected)
	})
	metadataBytes := j.store.GetMetrics(ctx).getMaximum(metricMetadataCacheBytes)
	report.MetadataBytesPerReading = float64(metadataBytes) / float64(report.ReadingCount)
	report.Failures = j.summarizeFailures()
	return errors.Join(errs...)
}

// listEntries returns the meter's readings [first, end) that were not deleted.
func (j *depthJob) listEntries(meter, first, end uint32) (entries []client.Entry) {
	h, buffer := j.history, make([]byte, 0, int(end-first)*(maxKeySize+valueSize))
	for r := (record{kindTiered, meter, first}); r.readingIndex < end; r.readingIndex++ {
		if v := h.getVersion(r, h.readingCount); !h.isDelete(r, v) {
			key := h.appendKey(buffer, r)
			value := h.appendValue(key[len(key):], r, v)
			entries, buffer = append(entries, client.Entry{Key: key, Value: value}), value[len(value):]
		}
	}
	return entries
}

func (j *depthJob) checkGet(ctx context.Context, r record) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	key, expected := j.history.appendKey(nil, r), j.listEntries(r.meter, r.readingIndex, r.readingIndex+1)
	switch value, err := j.store.Get(ctx, key); {
	case err != nil && !errors.Is(err, client.ErrNotFound):
		j.failedOperations.addFailure(key, err)
	case (err == nil) != (len(expected) == 1) || err == nil && !bytes.Equal(value, expected[0].Value):
		j.wrongAnswers.addFailure(key, fmt.Errorf("value is %x, expected %x", value, expected))
	}
}

func (j *depthJob) checkScan(ctx context.Context, options client.ScanOptions, expected []client.Entry) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	for entry, err := range j.store.Scan(ctx, options) {
		if err != nil {
			j.failedOperations.addFailure(options.Start, err)
			return
		}
		if len(expected) == 0 || !bytes.Equal(entry.Key, expected[0].Key) || !bytes.Equal(entry.Value, expected[0].Value) {
			j.wrongAnswers.addFailure(entry.Key, fmt.Errorf("unexpected entry with value %x", entry.Value))
			return
		}
		expected = expected[1:]
	}
	if len(expected) > 0 {
		j.wrongAnswers.addFailure(expected[0].Key, errors.New("the scan ended before this key"))
	}
}
