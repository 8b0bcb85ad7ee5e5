package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/settings"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
	"github.com/curlew-grid/tierkv/internal/devtools/s3sim"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	// The uncached phases run at these shares of the failover phase's rate.
	uncachedGetDivisor  = 5
	uncachedScanDivisor = 25
	// settleDelay lets a setting reach every node, and the replicas copy the metadata of the last upload.
	settleDelay     = 7 * time.Second
	maxColdRate     = 100_000
	maxColdPhase    = time.Hour
	coldNodeCount   = 3
	metricHitCount  = "tierkv_cold_block_hits_total"
	metricMissCount = "tierkv_cold_block_misses_total"
)

// ColdOptions configures RunCold. In Options, Rate is the history reads per second around the failure, Warmup is the time before it,
// and Duration is the length of each measurement.
type ColdOptions struct {
	Options
	// Program is the path of the tierkv binary.
	Program string
	// ParentDirectory receives the cluster's temporary directory. Empty means the system's default.
	ParentDirectory string
	Settings        []settings.Assignment
	// ZipfExponent, above 1, sets the skew of the reads over the tiered meters, and so the cache hit ratio.
	ZipfExponent float64
	// ShouldPause fails the node with SIGSTOP instead of SIGKILL.
	ShouldPause bool
}

// Validate returns an error that wraps ErrInvalidOptions and names each option out of range.
func (o ColdOptions) Validate() error {
	var zipfErr error
	if !(o.ZipfExponent > 1 && o.ZipfExponent <= 10) {
		zipfErr = fmt.Errorf("%w: Zipf exponent %v is not above 1 and at most 10", ErrInvalidOptions, o.ZipfExponent)
	}
	return errors.Join(zipfErr, o.Options.Validate(),
		checkBounds("rate", o.Rate, uncachedScanDivisor, maxColdRate),
		checkBounds("duration", o.Duration, time.Second, maxColdPhase),
		checkBounds("warm-up", o.Warmup, o.Duration, maxColdPhase))
}

// ColdReport is the result of RunCold. All latencies are in milliseconds.
type ColdReport struct {
	Seed          uint64         `json:"seed"`
	UncachedGets  ReadCost       `json:"uncached_gets"`
	UncachedScans ReadCost       `json:"uncached_scans"`
	Failover      FailoverReport `json:"failover"`
	// HotGets reads hot keys of every tiered meter for the first time, after the failover.
	HotGets ReadCost `json:"hot_gets"`
	Failures
}

// ReadCost describes one kind of read. GETs are counted by the object store, so they include hedges and background work.
type ReadCost struct {
	Distribution
	GetsPerRead float64 `json:"gets_per_read"`
}

// String returns the cost on one line.
func (c ReadCost) String() string {
	return fmt.Sprintf("%.3f GETs per read, p50 %.1f ms, p99 %.1f ms (%d reads)", c.GetsPerRead, c.P50, c.P99, c.Count)
}

// String returns the report as text.
func (r *ColdReport) String() string {
	return fmt.Sprintf("uncached get    %v\nmeter-day scan  %v\n%vhot get         %v\nchecks          %d wrong answers %q, %d errors %q, seed %d\n",
		r.UncachedGets, r.UncachedScans, r.Failover, r.HotGets, r.WrongAnswerCount, r.WrongAnswerExamples, r.ErrorCount, r.ErrorExamples, r.Seed)
}

// coldJob is the state of one RunCold.
type coldJob struct {
	*job
	coldOptions ColdOptions
	router      *router.Router
	random      *rand.Rand
	// objectStoreEndpoints are the URLs of the s3sim servers that hold the bucket.
	objectStoreEndpoints []string
	// failNode returns once the node has failed at failureTime.
	failNode func(ctx context.Context, nodeID keyspace.NodeID, failureTime time.Time) error
}

func newColdJob(store *liveCluster, options ColdOptions, objectStoreEndpoints ...string) *coldJob {
	return &coldJob{
		job: newJob(store, options.Options), coldOptions: options, router: store.router,
		random: rand.New(rand.NewPCG(options.Seed, 0)), objectStoreEndpoints: objectStoreEndpoints,
	}
}

// RunCold preloads the main job's history on a temporary cluster, and measures the cost of uncached reads (G7) and of a failover (G8).
func RunCold(ctx context.Context, options ColdOptions) (*ColdReport, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	options.Options = options.fillDefaults()
	report := &ColdReport{Seed: options.Seed}
	clusterOptions := devcluster.Options{Program: options.Program, NodeCount: coldNodeCount, Settings: options.Settings}
	err := useTemporaryCluster(ctx, options.ParentDirectory, clusterOptions, options.Options, func(ctx context.Context, cluster *devcluster.Cluster) error {
		return useLiveCluster(ctx, cluster.GetEndpoints(), cluster.GetRootCredentials(), func(store *liveCluster) error {
			j := newColdJob(store, options, cluster.GetObjectStoreEndpoint())
			j.failNode = func(ctx context.Context, nodeID keyspace.NodeID, failureTime time.Time) error {
				index := slices.IndexFunc(cluster.Nodes, func(node *devcluster.Node) bool { return node.ID == nodeID })
				return j.signalNode(ctx, cluster.Nodes[index], failureTime)
			}
			if err := j.prepareStore(ctx); err != nil {
				return err
			}
			return j.runPhases(ctx, report)
		})
	})
	return report, err
}

func (j *coldJob) signalNode(ctx context.Context, node *devcluster.Node, failureTime time.Time) error {
	if err := sleepFor(ctx, time.Until(failureTime)); err != nil {
		return err
	}
	if j.coldOptions.ShouldPause {
		return node.Pause()
	}
	node.Kill()
	return nil
}

func (j *coldJob) runPhases(ctx context.Context, report *ColdReport) (err error) {
	if err := j.writeHotReadings(ctx); err != nil {
		return err
	}
	if report.UncachedGets, report.UncachedScans, err = j.measureUncachedReads(ctx); err != nil {
		return fmt.Errorf("measure uncached reads: %w", err)
	}
	if report.Failover, err = j.measureFailover(ctx); err != nil {
		return fmt.Errorf("measure a failover: %w", err)
	}
	report.HotGets, err = j.measureCost(ctx, j.options.Rate, j.options.TieredMeterCount, func(index int) func() {
		return func() { j.getAndCheck(ctx, j.getHotRecord(index)) }
	})
	report.Failures = j.summarizeFailures()
	return err
}

func (j *coldJob) getHotRecord(tieredIndex int) record {
	return record{kind: kindHistory, meter: j.checker.getTieredMeter(uint32(tieredIndex))}
}

// writeHotReadings leaves a failed write to be found by its read.
func (j *coldJob) writeHotReadings(ctx context.Context) error {
	writer := j.newRecordWriter(maxPreloadWritesInFlight, nil)
	for index := range j.options.TieredMeterCount {
		if err := writer.startWrite(ctx, j.getHotRecord(index), 1, 0); err != nil {
			return err
		}
	}
	return writer.Flush(ctx)
}

// measureUncachedReads turns the block cache off for its duration.
func (j *coldJob) measureUncachedReads(ctx context.Context) (gets, scans ReadCost, err error) {
	state, err := admin.GetSystemState(j.router, time.Now().Add(connectTimeout))
	if err != nil {
		return gets, scans, err
	}
	if err := j.setCacheSize(ctx, 0); err != nil {
		return gets, scans, err
	}
	drawMeter := func() uint32 { return j.checker.getTieredMeter(j.random.Uint32N(j.checker.tieredMeterCount)) }
	getRate, scanRate := j.options.Rate/uncachedGetDivisor, j.options.Rate/uncachedScanDivisor
	j.options.printProgress("measuring uncached gets and scans")
	gets, getErr := j.measureCost(ctx, getRate, countOperations(getRate, j.options.Duration), func(int) func() {
		r := record{kindTiered, drawMeter(), j.random.Uint32N(readingsPerDay)}
		return func() { j.getAndCheck(ctx, r) }
	})
	scans, scanErr := j.measureCost(ctx, scanRate, countOperations(scanRate, j.options.Duration), func(int) func() {
		meter := drawMeter()
		return func() { j.scanAndCheck(ctx, j.store, meter) }
	})
	return gets, scans, errors.Join(getErr, scanErr, j.setCacheSize(ctx, state.Settings.BlockCacheSize))
}

func (j *coldJob) setCacheSize(ctx context.Context, size int64) error {
	if err := admin.SetSetting(j.router, "block_cache_size", fmt.Sprint(size), time.Now().Add(connectTimeout)); err != nil {
		return err
	}
	return sleepFor(ctx, settleDelay)
}

func (j *coldJob) countGets(ctx context.Context) (getCount int64, err error) {
	for _, endpoint := range j.objectStoreEndpoints {
		stats, err := s3sim.GetStats(ctx, endpoint)
		if err != nil {
			return 0, err
		}
		getCount += stats.Get
	}
	return getCount, nil
}

func (j *coldJob) measureCost(ctx context.Context, rate, count int, newRead func(index int) func()) (ReadCost, error) {
	before, beforeErr := j.countGets(ctx)
	latencies := sendOpenLoop(ctx, time.Now(), rate, count, newRead)
	after, afterErr := j.countGets(ctx)
	return ReadCost{summarizeLatencies(latencies), float64(after-before) / float64(count)}, errors.Join(beforeErr, afterErr)
}

func countOperations(rate int, duration time.Duration) int {
	return int(float64(rate) * duration.Seconds())
}

func getSendTime(rate, index int) time.Duration {
	return time.Duration(index) * time.Second / time.Duration(rate)
}

// sendOpenLoop starts count reads at a fixed rate and returns their latencies from the intended send times.
// It calls newRead on one goroutine, in index order.
func sendOpenLoop(ctx context.Context, startTime time.Time, rate, count int, newRead func(index int) func()) []time.Duration {
	latencies := make([]time.Duration, count)
	var reads sync.WaitGroup
	for index := 0; index < count && ctx.Err() == nil; index++ {
		read, intendedTime := newRead(index), startTime.Add(getSendTime(rate, index))
		time.Sleep(time.Until(intendedTime))
		reads.Go(func() {
			read()
			latencies[index] = time.Since(intendedTime)
		})
	}
	reads.Wait()
	return latencies
}

func summarizeLatencies(latencies []time.Duration) Distribution {
	h := newHistogram()
	for _, latency := range latencies {
		h.recordDuration(latency)
	}
	return h.summarizeDistribution()
}
