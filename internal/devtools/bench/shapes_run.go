package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/base/cputime"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
)

const (
	// shapeWarmup opens the connections and fills the route caches.
	shapeWarmup        = 2 * time.Second
	connectConcurrency = 64
)

// ShapesReport is the result of RunShapes.
type ShapesReport struct {
	Shapes []ShapeReport `json:"shapes"`
	Failures
}

// ShapeReport describes the calls of one shape. A scan is one call.
type ShapeReport struct {
	Name                string       `json:"name"`
	CallsPerSecond      float64      `json:"calls_per_second"`
	ValueBytesPerSecond float64      `json:"value_bytes_per_second"`
	Latency             Distribution `json:"latency"`
	GeneratorCores      float64      `json:"generator_cores"`
	Servers             ServerReport `json:"servers"`
}

// String formats the report as a table.
func (r *ShapesReport) String() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SHAPE\tCALLS/S\tVALUES/S\tP50 MS\tP99 MS\tMAX MS\tSERVER CORES\tCLIENT CORES\tRESIDENT")
	for _, s := range r.Shapes {
		fmt.Fprintf(table, "%s\t%.0f\t%s\t%.1f\t%.1f\t%.1f\t%.2f\t%.2f\t%s\n", s.Name, s.CallsPerSecond, formatBytes(int64(s.ValueBytesPerSecond)),
			s.Latency.P50, s.Latency.P99, s.Latency.Max, s.Servers.ServerCores, s.GeneratorCores, formatBytes(s.Servers.MaxResidentBytes))
	}
	_ = table.Flush() // A strings.Builder does not fail.
	fmt.Fprintf(&text, "%d wrong answers %q, %d errors %q\n", r.WrongAnswerCount, r.WrongAnswerExamples, r.ErrorCount, r.ErrorExamples)
	return text.String()
}

// RunShapes measures the named shapes, or all, each on a fresh cluster of the dense layout's nodes. options needs only Duration and Progress.
func RunShapes(ctx context.Context, layoutOptions LayoutOptions, options Options, names []string) (*ShapesReport, error) {
	for _, name := range names {
		if !slices.Contains(ListShapeNames(), name) {
			return nil, fmt.Errorf("%w: shape %q is none of %s", ErrInvalidOptions, name, strings.Join(ListShapeNames(), ", "))
		}
	}
	if err := checkBounds("duration", options.Duration, time.Second, time.Hour); err != nil {
		return nil, err
	}
	clusterOptions, err := layoutOptions.newClusterOptions(layouts["dense"])
	if err != nil {
		return nil, err
	}
	report, failures := &ShapesReport{}, &job{}
	for _, s := range listShapes() {
		if len(names) > 0 && !slices.Contains(names, s.name) {
			continue
		}
		options.printProgress("measuring the shape %s", s.name)
		err := useTemporaryCluster(ctx, layoutOptions.ParentDirectory, clusterOptions, Options{}, func(ctx context.Context, cluster *devcluster.Cluster) error {
			return useLiveCluster(ctx, cluster.GetEndpoints(), cluster.GetRootCredentials(), func(store *liveCluster) error {
				run := &shapeRun{shape: s, store: store, wrongAnswers: &failures.wrongAnswers, failedOperations: &failures.failedOperations}
				result, err := run.measureShape(ctx, options.Duration, func(ctx context.Context) error {
					return layoutOptions.saveCPUProfile(ctx, cluster, options.Duration)
				})
				report.Shapes = append(report.Shapes, result)
				return err
			})
		})
		if err != nil {
			return nil, fmt.Errorf("shape %s: %w", s.name, err)
		}
	}
	report.Failures = failures.summarizeFailures()
	return report, nil
}

// shapeRun is the state of one shape's measurement.
type shapeRun struct {
	shape
	store                          *liveCluster
	wrongAnswers, failedOperations *failureLog
	lastAscendingKey               atomic.Uint32

	startTime, endTime time.Time
	mutex              sync.Mutex
	latencies          histogram
}

// shapeCaller makes one call at a time.
type shapeCaller struct {
	*shapeRun
	client *client.Client
	value  []byte
	// lastWrittenKey is read back at the end.
	lastWrittenKey []byte
}

func (r *shapeRun) measureShape(ctx context.Context, duration time.Duration, duringWindow func(context.Context) error) (ShapeReport, error) {
	if err := r.prepareStore(ctx); err != nil {
		return ShapeReport{}, err
	}
	clients := make([]*client.Client, r.clientCount)
	var connects errgroup.Group
	connects.SetLimit(connectConcurrency)
	for index := range clients {
		connects.Go(func() (err error) {
			clients[index], err = client.Connect(ctx, r.store.clientConfig)
			return err
		})
	}
	err := connects.Wait()
	for _, c := range clients {
		if c != nil {
			defer c.Close()
		}
	}
	if err != nil {
		return ShapeReport{}, err
	}

	r.startTime, r.latencies = time.Now().Add(shapeWarmup), newHistogram()
	r.endTime = r.startTime.Add(duration)
	callers := make([]shapeCaller, r.callerCount)
	var tasks sync.WaitGroup
	for index := range callers {
		callers[index] = shapeCaller{shapeRun: r, client: clients[index%len(clients)], value: make([]byte, r.valueSize)}
		tasks.Go(func() { callers[index].sendCalls(ctx) })
	}
	_ = sleepFor(ctx, time.Until(r.startTime))
	before, startCPU := r.store.GetMetrics(ctx), cputime.GetTotal()
	err = errors.Join(duringWindow(ctx), sleepFor(ctx, time.Until(r.endTime)))
	report := ShapeReport{Name: r.name, GeneratorCores: (cputime.GetTotal() - startCPU).Seconds() / duration.Seconds()}
	report.Servers = summarizeServers(before, r.store.GetMetrics(ctx), duration)
	tasks.Wait()
	for index := range callers {
		if caller := &callers[index]; caller.lastWrittenKey != nil {
			tasks.Go(func() { r.logFailure(caller.lastWrittenKey, caller.getAndCheck(ctx, caller.lastWrittenKey)) })
		}
	}
	tasks.Wait()
	report.Latency = r.latencies.summarizeDistribution()
	report.CallsPerSecond = float64(report.Latency.Count) / duration.Seconds()
	report.ValueBytesPerSecond = report.CallsPerSecond * float64(r.valueSize*max(r.scanLength, 1))
	return report, err
}

func (r *shapeRun) prepareStore(ctx context.Context) error {
	var boundaries []keyspace.Key
	for index := 1; index < r.rangeCount; index++ {
		boundaries = append(boundaries, keyspace.Key(appendShapeKey(nil, uint32(index*shapeKeyCount/r.rangeCount))))
	}
	if err := errors.Join(r.store.SplitAt(ctx, boundaries), r.store.WaitUntilBalanced(ctx)); err != nil || r.readPercent == 0 {
		return err
	}
	writer := r.store.NewWriter(client.WriterOptions{OnResult: func(result client.WriteResult) { r.logFailure(result.Key, result.Err) }})
	order, value := newPermutation(shapePreloadCount, 0), make([]byte, r.valueSize)
	for index := range order.size {
		key := appendShapeKey(nil, order.getElement(index)*shapePreloadGap)
		r.fillValue(value, key)
		if err := writer.Put(ctx, key, value, 0); err != nil {
			return err
		}
	}
	return writer.Flush(ctx)
}

func (r *shapeRun) logFailure(key []byte, err error) {
	if err != nil {
		r.failedOperations.addFailure(key, err)
	}
}

func (c *shapeCaller) sendCalls(ctx context.Context) {
	ctx, cancel := context.WithDeadline(ctx, c.endTime.Add(operationTimeout))
	defer cancel()
	for callTime := time.Now(); ctx.Err() == nil; {
		if c.period > 0 {
			callTime = callTime.Truncate(c.period).Add(c.period)
		} else {
			callTime = time.Now()
		}
		if !callTime.Before(c.endTime) {
			return
		}
		time.Sleep(time.Until(callTime))
		key, err := c.sendCall(ctx)
		c.logFailure(key, err)
		if now := time.Now(); err == nil && !callTime.Before(c.startTime) {
			c.mutex.Lock()
			c.latencies.recordDuration(now.Sub(callTime))
			c.mutex.Unlock()
		}
	}
}

func (c *shapeCaller) sendCall(ctx context.Context) (key []byte, err error) {
	if rand.IntN(100) < c.readPercent {
		number := rand.Uint32N(uint32(shapePreloadCount-c.scanLength)) * shapePreloadGap
		if key = appendShapeKey(nil, number); c.scanLength > 0 {
			return key, c.scanAndCheck(ctx, number)
		}
		return key, c.getAndCheck(ctx, key)
	}
	switch c.keyOrder {
	case keysRandom:
		key = appendShapeKey(nil, rand.Uint32N(shapeKeyCount))
	case keysSingle:
		key = appendShapeKey(nil, 0)
	case keysAscending:
		key = appendShapeKey(nil, c.lastAscendingKey.Add(1))
	}
	c.fillValue(c.value, key)
	if err = c.client.Put(ctx, key, c.value); err == nil {
		c.lastWrittenKey = key
	}
	return key, err
}

func (c *shapeCaller) checkValue(key, value []byte) {
	if c.fillValue(c.value, key); !bytes.Equal(value, c.value) {
		c.wrongAnswers.addFailure(key, fmt.Errorf("the read returned %d bytes that are not the value written", len(value)))
	}
}

func (c *shapeCaller) getAndCheck(ctx context.Context, key []byte) error {
	value, err := c.client.Get(ctx, key)
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return err
	}
	c.checkValue(key, value)
	return nil
}

// scanAndCheck expects exactly the preloaded keys, since a shape that scans does not write.
func (c *shapeCaller) scanAndCheck(ctx context.Context, number uint32) error {
	endNumber := number + uint32(c.scanLength)*shapePreloadGap
	var expectedKey []byte
	for entry, err := range c.client.Scan(ctx, client.ScanOptions{Start: appendShapeKey(nil, number), End: appendShapeKey(nil, endNumber)}) {
		if err != nil {
			return err
		}
		if expectedKey = appendShapeKey(expectedKey[:0], number); !bytes.Equal(entry.Key, expectedKey) {
			c.wrongAnswers.addFailure(entry.Key, fmt.Errorf("the scan returned this key instead of %q", expectedKey))
			return nil
		}
		c.checkValue(entry.Key, entry.Value)
		number += shapePreloadGap
	}
	if number != endNumber {
		c.wrongAnswers.addFailure(appendShapeKey(nil, number), errors.New("the scan ended before this key"))
	}
	return nil
}
