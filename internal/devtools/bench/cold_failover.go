package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
)

// samplesPerSecond is how often the store's GET count is read.
const samplesPerSecond = 10

// FailoverReport compares the measurement before the failure of the node that serves the most reads with the one after it.
type FailoverReport struct {
	// HitRatio is the block cache's, before the failure. FailedShare is the share of the reads that the failed node served.
	HitRatio    float64 `json:"hit_ratio"`
	FailedShare float64 `json:"failed_share"`
	// FirstAnswer is the time from the failure to the first answer for a range that the failed node led.
	FirstAnswer   float64 `json:"first_answer_ms"`
	GetRateBefore float64 `json:"gets_per_second_before"`
	// WorstSecondGetRate covers the whole seconds from the failure on. WorstWindowGetRate covers one-second windows that start at any sample,
	// so it also shows the reads that waited for a new leader arriving together.
	WorstSecondGetRate float64 `json:"gets_in_worst_second"`
	WorstWindowGetRate float64 `json:"gets_in_worst_sliding_second"`
	P99Before          float64 `json:"p99_before_ms"`
	// WorstSecondP99 covers the reads that were due from FirstAnswer on, second by second.
	WorstSecondP99 float64 `json:"p99_in_worst_second_ms"`
}

// String returns the report as text.
func (r FailoverReport) String() string {
	return fmt.Sprintf("failover        hit ratio %.1f%%; the failed node served %.0f%% of the reads; first answer after %.0f ms\n"+
		"  GETs/s        %.0f before, %.0f in the worst second (%.2fx), %.0f in the worst sliding second (%.2fx)\n"+
		"  read p99      %.1f ms before, %.1f ms in the worst second (%.2fx)\n",
		100*r.HitRatio, 100*r.FailedShare, r.FirstAnswer, r.GetRateBefore, r.WorstSecondGetRate, r.WorstSecondGetRate/max(r.GetRateBefore, 1),
		r.WorstWindowGetRate, r.WorstWindowGetRate/max(r.GetRateBefore, 1), r.P99Before, r.WorstSecondP99, r.WorstSecondP99/r.P99Before)
}

// failoverRecord is the raw data of a failover. Times are offsets from the first read.
type failoverRecord struct {
	rate       int
	failedNode keyspace.NodeID
	// The baseline is the duration before failureTime, and the load ends the duration after it.
	failureTime, duration time.Duration
	latencies             []time.Duration
	// wasOnFailedNode tells, for each read, whether the failed node led its range.
	wasOnFailedNode []bool
	// getCounts holds the store's GET count from the start of the baseline on.
	getCounts []int64
	hitRatio  float64
}

// measureFailover reads random readings of meters that are drawn by Zipf, and fails a node after the warm-up.
func (j *coldJob) measureFailover(ctx context.Context) (FailoverReport, error) {
	options := j.options
	raw := &failoverRecord{rate: options.Rate, failureTime: options.Warmup, duration: options.Duration}
	ranks := rand.NewZipf(j.random, j.coldOptions.ZipfExponent, 1, uint64(options.TieredMeterCount-1))
	order := newPermutation(j.checker.tieredMeterCount, options.Seed)
	reads := make([]record, countOperations(options.Rate, options.Warmup+options.Duration))
	for index := range reads {
		reads[index] = record{kindTiered, j.checker.getTieredMeter(order.getElement(uint32(ranks.Uint64()))), j.random.Uint32N(readingsPerDay)}
	}
	var err error
	if raw.failedNode, err = j.findBusiestNode(reads); err != nil {
		return FailoverReport{}, err
	}
	options.printProgress("reading history at %d/s; node %d fails in %v", options.Rate, raw.failedNode, options.Warmup)
	failureTime := time.Now().Add(options.Warmup + time.Second).Truncate(time.Second)
	startTime := failureTime.Add(-options.Warmup)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return j.sampleGetCounts(ctx, startTime, raw) })
	group.Go(func() error { return j.recordBaseline(ctx, startTime, reads, raw) })
	group.Go(func() error { return j.failNode(ctx, raw.failedNode, failureTime) })
	raw.latencies = sendOpenLoop(ctx, startTime, options.Rate, len(reads), func(index int) func() {
		return func() { j.getAndCheck(ctx, reads[index]) }
	})
	if err := group.Wait(); err != nil {
		return FailoverReport{}, err
	}
	return raw.summarizeFailover()
}

func (j *coldJob) sampleGetCounts(ctx context.Context, startTime time.Time, raw *failoverRecord) error {
	for offset := raw.failureTime - raw.duration; offset <= raw.failureTime+raw.duration; offset += time.Second / samplesPerSecond {
		if err := sleepFor(ctx, time.Until(startTime.Add(offset))); err != nil {
			return err
		}
		count, err := j.countGets(ctx)
		if err != nil {
			return err
		}
		raw.getCounts = append(raw.getCounts, count)
	}
	return nil
}

// recordBaseline sets raw.hitRatio and raw.wasOnFailedNode shortly before the failure.
func (j *coldJob) recordBaseline(ctx context.Context, startTime time.Time, reads []record, raw *failoverRecord) error {
	if err := sleepFor(ctx, time.Until(startTime.Add(raw.failureTime-raw.duration))); err != nil {
		return err
	}
	before := j.store.GetMetrics(ctx)
	if err := sleepFor(ctx, raw.duration/2); err != nil {
		return err
	}
	after := j.store.GetMetrics(ctx)
	hitCount := after.getIncrease(before, metricHitCount)
	raw.hitRatio = hitCount / max(hitCount+after.getIncrease(before, metricMissCount), 1)

	leaders, err := j.listLeaders(reads)
	for _, leader := range leaders {
		raw.wasOnFailedNode = append(raw.wasOnFailedNode, leader == raw.failedNode)
	}
	return err
}

// listLeaders returns the node that leads the range of each read.
func (j *coldJob) listLeaders(reads []record) ([]keyspace.NodeID, error) {
	ranges, err := admin.ListRanges(j.router, time.Now().Add(connectTimeout))
	if err != nil {
		return nil, fmt.Errorf("list the ranges' leaders: %w", err)
	}
	leaders := make([]keyspace.NodeID, len(reads))
	for index, read := range reads {
		key := keyspace.Key(j.checker.appendKey(nil, read))
		nextIndex := sort.Search(len(ranges), func(i int) bool { return ranges[i].Descriptor.Span.Start > key })
		leaders[index] = ranges[nextIndex-1].Leader
	}
	return leaders, nil
}

func (j *coldJob) findBusiestNode(reads []record) (busiest keyspace.NodeID, err error) {
	leaders, err := j.listLeaders(reads)
	readCounts := map[keyspace.NodeID]int{}
	for _, leader := range slices.DeleteFunc(leaders, func(leader keyspace.NodeID) bool { return leader == 0 }) {
		if readCounts[leader]++; readCounts[leader] > readCounts[busiest] {
			busiest = leader
		}
	}
	if busiest == 0 && err == nil {
		err = errors.New("no range with history has a leader")
	}
	return busiest, err
}

func (r *failoverRecord) summarizeFailover() (FailoverReport, error) {
	report := FailoverReport{HitRatio: r.hitRatio}
	failureSample := countOperations(samplesPerSecond, r.duration)
	report.GetRateBefore = float64(r.getCounts[failureSample]-r.getCounts[0]) / float64(failureSample) * samplesPerSecond
	for end := failureSample + samplesPerSecond; end < len(r.getCounts); end++ {
		getRate := float64(r.getCounts[end] - r.getCounts[end-samplesPerSecond])
		report.WorstWindowGetRate = max(report.WorstWindowGetRate, getRate)
		if (end-failureSample)%samplesPerSecond == 0 {
			report.WorstSecondGetRate = max(report.WorstSecondGetRate, getRate)
		}
	}

	failureIndex := countOperations(r.rate, r.failureTime)
	// The reads that were in flight at the failure belong to neither measurement.
	report.P99Before = summarizeLatencies(r.latencies[countOperations(r.rate, r.failureTime-r.duration) : failureIndex-r.rate/4]).P99
	// The signal takes a moment to arrive, so the old leader may still have answered the first reads.
	var answerTimes []time.Duration
	for index := failureIndex + r.rate/50; index < len(r.latencies); index++ {
		if r.wasOnFailedNode[index] {
			answerTimes = append(answerTimes, getSendTime(r.rate, index)+r.latencies[index])
		}
	}
	if len(answerTimes) == 0 {
		return report, errors.New("no read after the failure was for a range of the failed node")
	}
	firstAnswerTime := slices.Min(answerTimes)
	report.FailedShare = float64(len(answerTimes)) / float64(len(r.latencies)-failureIndex)
	report.FirstAnswer = float64((firstAnswerTime - r.failureTime).Microseconds()) / 1000
	for first := countOperations(r.rate, firstAnswerTime); first+r.rate <= len(r.latencies); first += r.rate {
		report.WorstSecondP99 = max(report.WorstSecondP99, summarizeLatencies(r.latencies[first:first+r.rate]).P99)
	}
	return report, nil
}
