package bench

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
)

const (
	feedName           = "bench"
	feedGeneratorCount = 4
	contentCheckCount  = 4
	// caughtUpLag ends the catch-up.
	caughtUpLag = time.Second
)

// FeedReport is the result of RunFeed.
type FeedReport struct {
	Phases []FeedPhase `json:"phases"`
	// CheckedCount is the number of changes whose key, value and order were checked.
	CheckedCount int64 `json:"checked_changes"`
	Failures
}

// FeedPhase is one phase of a continuous load.
type FeedPhase struct {
	Name             string  `json:"name"`
	DurationSeconds  float64 `json:"seconds"`
	PutsPerSecond    float64 `json:"puts_per_second"`
	ChangesPerSecond float64 `json:"changes_per_second"`
	// ServerMicroseconds is the CPU time of all nodes for each put.
	ServerMicroseconds float64 `json:"server_us_per_put"`
	// Lag is the time from when a put was due until the consumer had its change. It includes the put's latency.
	Lag Distribution `json:"lag"`
	// PutBacklogSeconds is the offered load that was due but not acknowledged at the phase's end.
	PutBacklogSeconds float64 `json:"put_backlog_seconds"`
	// MaxBacklogBytes is the most that a node had not uploaded at the phase's end.
	MaxBacklogBytes int64 `json:"max_backlog_bytes"`
	// SyncMilliseconds is the mean duration of a WAL sync.
	SyncMilliseconds float64 `json:"wal_sync_ms"`
	// CheckShare is the part of the phase in which the consumer checked changes instead of reading.
	CheckShare float64      `json:"check_share"`
	Servers    ServerReport `json:"servers"`
}

// String returns two lines for each phase.
func (r *FeedReport) String() string {
	var text strings.Builder
	for _, p := range r.Phases {
		fmt.Fprintf(&text, "%-12s %5.1f s  %8.0f puts/s  %6.2f µs/put  %8.0f changes/s  lag p50 %.0f ms, p99 %.0f ms, max %.0f ms\n",
			p.Name, p.DurationSeconds, p.PutsPerSecond, p.ServerMicroseconds, p.ChangesPerSecond, p.Lag.P50, p.Lag.P99, p.Lag.Max)
		formatRate := func(byteCount int64) string { return formatBytes(int64(float64(byteCount) / p.DurationSeconds)) }
		fmt.Fprintf(&text, "  puts %.2f s behind, %.1f cores, flushed %s/s, uploaded %s/s, %.0f GETs/s, backlog %s, syncs %.1f ms, checks %.0f%%\n",
			p.PutBacklogSeconds, p.Servers.ServerCores, formatRate(p.Servers.FlushBytes), formatRate(p.Servers.UploadBytes),
			p.Servers.ObjectReadRate, formatBytes(p.MaxBacklogBytes), p.SyncMilliseconds, 100*p.CheckShare)
	}
	fmt.Fprintf(&text, "%d changes checked, %d wrong answers, %d errors\n%s", r.CheckedCount, r.WrongAnswerCount, r.ErrorCount, r.formatExamples())
	return text.String()
}

// feedRun numbers its puts. The number decides a put's time, key and value, so the consumer can check each change alone.
type feedRun struct {
	*job
	cluster           *liveCluster
	startTime         time.Time
	acknowledgedCount atomic.Int64
	isStopped         atomic.Bool
	// endNumbers has the first number that each generator has not sent.
	endNumbers [feedGeneratorCount]uint64

	// isReceived has an element for each number, and lastStates one for each meter.
	isReceived    []bool
	lastStates    []uint64
	checkTime     time.Duration
	contentChecks errgroup.Group
	report        FeedReport
}

// RunFeed writes the main job's reports at Options.Rate to a temporary cluster, in phases without a feed, with a feed
// but no consumer, with a consumer that catches up and then follows, and with a node that is killed.
func RunFeed(ctx context.Context, layoutOptions LayoutOptions, options Options) (*FeedReport, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	clusterOptions, err := layoutOptions.newClusterOptions(layouts["dense"])
	if err != nil {
		return nil, err
	}
	r := &feedRun{lastStates: make([]uint64, options.MeterCount)}
	r.contentChecks.SetLimit(contentCheckCount)
	err = useTemporaryCluster(ctx, layoutOptions.ParentDirectory, clusterOptions, options, func(ctx context.Context, cluster *devcluster.Cluster) error {
		return useLiveCluster(ctx, cluster.GetEndpoints(), cluster.GetRootCredentials(), func(store *liveCluster) error {
			r.job, r.cluster = newJob(store, options.fillDefaults()), store
			if err := r.splitRanges(ctx); err != nil {
				return err
			}
			return r.runPhases(ctx, cluster, layoutOptions)
		})
	})
	if err = errors.Join(err, r.contentChecks.Wait()); err != nil {
		return nil, err
	}
	r.report.Failures = r.summarizeFailures()
	return &r.report, nil
}

// getPut returns the two puts of each report in turn. Consecutive reports are of distant meters.
func (r *feedRun) getPut(number uint64) (schema, record) {
	const stride = 2_654_435_761 // a prime
	meterCount := uint64(r.options.MeterCount)
	put := record{kind: kindState, meter: uint32(number / 2 % meterCount * stride % meterCount)}
	if number%2 == 1 {
		put.kind, put.readingIndex = kindHistory, uint32(number/2/meterCount)
	}
	return schema{meterCount: uint32(meterCount), runID: number}, put
}

func (r *feedRun) getDueTime(number uint64) time.Time {
	return r.startTime.Add(time.Duration(float64(number) / float64(r.options.Rate) * float64(time.Second)))
}

// generatePuts sends the puts of the meters that belong to one generator.
func (r *feedRun) generatePuts(ctx context.Context, index int) error {
	writer := r.cluster.client.NewWriter(client.WriterOptions{Timeout: operationTimeout, OnResult: func(result client.WriteResult) {
		if r.acknowledgedCount.Add(1); result.Err != nil {
			r.failedOperations.addFailure(result.Key, result.Err)
		}
	}})
	var key, value []byte
	for number := uint64(0); !r.isStopped.Load(); r.endNumbers[index] = number {
		time.Sleep(time.Millisecond)
		for end := min(uint64(time.Since(r.startTime).Seconds()*float64(r.options.Rate)), number+uint64(r.options.Rate)); number < end; number++ {
			if s, put := r.getPut(number); int(put.meter%feedGeneratorCount) == index {
				key, value = s.appendKey(key[:0], put), s.appendValue(value[:0], put, 0)
				if err := writer.Put(ctx, key, value, 0); err != nil {
					return errors.Join(err, writer.Close())
				}
			}
		}
	}
	return writer.Close()
}

func (r *feedRun) runPhases(ctx context.Context, cluster *devcluster.Cluster, layoutOptions LayoutOptions) error {
	group, groupContext := errgroup.WithContext(ctx)
	r.startTime = time.Now()
	for index := range feedGeneratorCount {
		group.Go(func() error { return r.generatePuts(groupContext, index) })
	}
	var reader *client.FeedReader
	var firstNumber uint64
	group.Go(func() (err error) {
		defer r.isStopped.Store(true)
		if err := sleepFor(groupContext, r.options.Warmup); err != nil {
			return err
		}
		if err := errors.Join(r.measurePhase(groupContext, "no feed", nil, false), r.cluster.client.CreateFeed(groupContext, feedName, nil)); err != nil {
			return err
		}
		firstNumber = uint64(time.Since(r.startTime).Seconds()*float64(r.options.Rate)) + 1
		if err := r.measurePhase(groupContext, "no consumer", nil, false); err != nil {
			return err
		}
		if reader, err = r.cluster.client.OpenFeed(groupContext, feedName, client.FeedOptions{ShouldFollow: true}); err != nil {
			return err
		}
		defer reader.Close()
		if err := r.measurePhase(groupContext, "catch-up", reader, true); err != nil {
			return err
		}
		group.Go(func() error { return layoutOptions.saveCPUProfile(groupContext, cluster, r.options.Duration*9/10) })
		if err := r.measurePhase(groupContext, "follow", reader, false); err != nil {
			return err
		}
		defer time.AfterFunc(max(r.options.Duration/4, 2*caughtUpLag), cluster.Nodes[len(cluster.Nodes)-1].Kill).Stop()
		return r.measurePhase(groupContext, "node killed", reader, false)
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return r.checkCompleteness(ctx, reader.GetCursor(), firstNumber)
}

// measurePhase lasts for Options.Duration or, with isCatchUp, until reader has caught up, but at most ten times that. reader may be nil.
func (r *feedRun) measurePhase(ctx context.Context, name string, reader *client.FeedReader, isCatchUp bool) (err error) {
	r.options.printProgress("phase: %s", name)
	before, lags, duration := r.store.GetMetrics(ctx), newHistogram(), r.options.Duration
	startTime, startPutCount, startChangeCount := time.Now(), r.acknowledgedCount.Load(), r.report.CheckedCount
	if r.checkTime = 0; reader == nil {
		err = sleepFor(ctx, duration)
	} else if isCatchUp {
		duration *= 10
	}
	for lagTime := startTime; err == nil && time.Since(startTime) < duration; {
		// GetLag visits every range.
		if isCatchUp && time.Since(lagTime) >= caughtUpLag/10 {
			if lagTime = time.Now(); reader.GetLag() <= caughtUpLag {
				break
			}
		}
		// The first changes have waited for the metrics, or are the end of the catch-up.
		if err = r.checkBatch(ctx, reader, lags); !isCatchUp && time.Since(startTime) < caughtUpLag*3/2 {
			lags.Reset()
		}
	}
	seconds, putCount := time.Since(startTime).Seconds(), float64(max(r.acknowledgedCount.Load()-startPutCount, 1))
	putBacklog, after := time.Since(r.getDueTime(uint64(r.acknowledgedCount.Load()))), r.store.GetMetrics(ctx)
	r.report.Phases = append(r.report.Phases, FeedPhase{
		Name: name, DurationSeconds: seconds, PutsPerSecond: putCount / seconds, ChangesPerSecond: float64(r.report.CheckedCount-startChangeCount) / seconds,
		ServerMicroseconds: after.getIncrease(before, metricCPUSeconds) * 1e6 / putCount, Lag: lags.summarizeDistribution(),
		MaxBacklogBytes:   after.getMaximum(metricBacklogBytes),
		SyncMilliseconds:  after.getIncrease(before, "tierkv_wal_sync_seconds_total") * 1e3 / max(after.getIncrease(before, "tierkv_wal_syncs_total"), 1),
		PutBacklogSeconds: putBacklog.Seconds(), CheckShare: r.checkTime.Seconds() / seconds,
		Servers: summarizeServers(before, after, time.Duration(seconds*float64(time.Second))),
	})
	return err
}

func (r *feedRun) checkBatch(ctx context.Context, reader *client.FeedReader, lags histogram) error {
	changes, err := reader.ReadBatch(ctx)
	now := time.Now()
	dueCount := int(now.Sub(r.startTime).Seconds()*float64(r.options.Rate)) + 1
	r.isReceived = append(r.isReceived, make([]bool, max(dueCount-len(r.isReceived), 0))...)
	batch := slices.Clone(changes)
	r.contentChecks.Go(func() error { r.checkContents(batch); return nil })
	for i := range changes {
		change := &changes[i]
		if r.report.CheckedCount++; len(change.Value) != valueSize || binary.LittleEndian.Uint64(change.Value) >= uint64(dueCount) {
			r.wrongAnswers.addFailure(change.Key, fmt.Errorf("no put has the change %+v", *change))
			continue
		}
		number := binary.LittleEndian.Uint64(change.Value)
		_, put := r.getPut(number)
		if r.isReceived[number] || put.kind == kindState && number < r.lastStates[put.meter] {
			r.wrongAnswers.addFailure(change.Key, fmt.Errorf("the change of put %d is repeated or out of order", number))
		}
		if r.isReceived[number] = true; put.kind == kindState {
			r.lastStates[put.meter] = number
		}
		lags.recordDuration(now.Sub(r.getDueTime(number)))
	}
	r.checkTime += time.Since(now)
	return err
}

// checkContents runs beside the consumer, which could not check three times the rate of puts by itself.
func (r *feedRun) checkContents(changes []client.Change) {
	var key []byte
	for i := range changes {
		change := &changes[i]
		if len(change.Value) != valueSize {
			continue
		}
		s, put := r.getPut(binary.LittleEndian.Uint64(change.Value))
		_, _, valueErr := s.parseValue(change.Value, put)
		if key = s.appendKey(key[:0], put); valueErr != nil || !bytes.Equal(key, change.Key) {
			r.wrongAnswers.addFailure(change.Key, fmt.Errorf("the change of put %d is corrupt", s.runID))
		}
	}
}

// checkCompleteness reads the rest of the feed, and requires a change for each put from firstNumber on.
func (r *feedRun) checkCompleteness(ctx context.Context, cursor []byte, firstNumber uint64) error {
	reader, err := r.cluster.client.OpenFeed(ctx, feedName, client.FeedOptions{Cursor: cursor})
	if err != nil {
		return err
	}
	defer reader.Close()
	for lags := newHistogram(); err == nil; {
		err = r.checkBatch(ctx, reader, lags)
	}
	if errorCount, _ := r.failedOperations.getFailures(); !errors.Is(err, io.EOF) {
		return err
	} else if errorCount > 0 {
		return nil
	}
	for number := firstNumber; number < uint64(len(r.isReceived)); number++ {
		s, put := r.getPut(number)
		// A Writer omits a put that waited for an earlier one of its key, if a later one follows.
		isSuperseded := put.kind == kindState && r.lastStates[put.meter] > number
		if number < r.endNumbers[put.meter%feedGeneratorCount] && !r.isReceived[number] && !isSuperseded {
			r.wrongAnswers.addFailure(s.appendKey(nil, put), fmt.Errorf("the feed lacks put %d", number))
		}
	}
	return nil
}
