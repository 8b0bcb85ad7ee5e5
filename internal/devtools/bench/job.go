// Package bench runs the main job, a utility's smart meters, against a cluster and checks every answer.
// docs/benchmark.md defines the job and the report.
package bench

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-grid/tierkv/internal/base/cputime"
)

const (
	// operationTimeout is how long the client may retry one operation before it counts as an error.
	operationTimeout = 60 * time.Second
	progressInterval = 5 * time.Second
	// The shares of a run divide readBackConcurrency, down to minReadBackConcurrency each.
	readBackConcurrency    = 512
	minReadBackConcurrency = 128
)

// job is the state of one run.
type job struct {
	options  Options
	store    Store
	checker  *checker
	workload *workload

	// earlierPutCount counts the puts of the loads that have ended.
	earlierPutCount int64
	// probePutCount counts the acknowledged puts of sendProbes, which Options.Rate does not include.
	probePutCount, runningProbeCount atomic.Int64

	wrongAnswers     failureLog
	failedOperations failureLog

	sampleMutex sync.Mutex
	// sample holds the acknowledged writes to read back.
	sample []record
}

// Run splits and preloads the store, applies the load, and reads a sample of the acknowledged writes back.
// Wrong answers and failed operations are part of the report; an error means that the run could not finish.
func Run(ctx context.Context, store Store, options Options) (*Report, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	j := newJob(store, options.fillDefaults())
	if options.IsAtomic {
		if err := j.prepareAtomicRun(ctx); err != nil {
			return nil, err
		}
	}
	if err := j.prepareStore(ctx); err != nil {
		return nil, err
	}
	windows, err := j.measureRates(ctx)
	if err != nil {
		return nil, err
	}
	report := newReport(j.options, windows)
	report.ReadBackCount = j.readSampleBack(ctx)
	if options.IsAtomic {
		report.ReadBackCount += j.readAllStates(ctx)
	}
	if j.options.IdleDuration > 0 {
		report.Idle = j.measureIdle(ctx)
	}
	report.Failures = j.summarizeFailures()
	return report, context.Cause(ctx)
}

func newJob(store Store, options Options) *job {
	return newShareJob(store, options, wholeJob, wholeJob)
}

func newShareJob(store Store, options Options, share Share, meters meterSet) *job {
	s := schema{meterCount: uint32(options.MeterCount), runID: rand.Uint64()}
	return &job{
		options:  options,
		store:    store,
		checker:  newChecker(s, uint32(options.TieredMeterCount), share, meters),
		workload: newWorkload(s.meterCount, options.Seed, share, meters),
	}
}

// measureRates measures the windows at Options.Rate, then with Options.RateStep one for each rate up to the first that
// is too high, and then those of Options.FollowingRates.
func (j *job) measureRates(ctx context.Context) (windows []WindowReport, err error) {
	addWindows := func(rate int, warmup time.Duration, windowCount int) (isSustained bool) {
		var reports []WindowReport
		if reports, err = j.measureRate(ctx, rate, warmup, len(windows), windowCount); err != nil {
			err = fmt.Errorf("load at %d puts/s: %w", rate, err)
			return false
		}
		windows = append(windows, reports...)
		return windows[len(windows)-1].isSustained(relaxedP99Limit)
	}
	rate, windowCount := j.options.Rate, j.options.countFirstWindows()
	for addWindows(rate, j.options.Warmup, windowCount) && j.options.RateStep > 0 {
		rate, windowCount = rate+j.options.RateStep, 1
	}
	for i := 0; i < len(j.options.FollowingRates) && err == nil; i++ {
		addWindows(j.options.FollowingRates[i], 0, 1)
	}
	return windows, err
}

// measureRate measures consecutive windows of one load. A pause between them would let the store work off its backlogs.
func (j *job) measureRate(ctx context.Context, rate int, warmup time.Duration, firstIndex, windowCount int) ([]WindowReport, error) {
	j.options.printProgress("warming up at %d puts/s for at most %v", rate, warmup)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	l := j.newLoad(rate)
	l.startGenerators(ctx)
	boundaries := startBoundaryChanges(ctx, l)
	progressContext, stopProgress := context.WithCancel(ctx)
	var progress sync.WaitGroup
	progress.Go(func() { l.printProgressPeriodically(progressContext) })
	finishLoad := func() (unsentCount int64) {
		stopProgress()
		progress.Wait()
		defer boundaries.stopAndWait()
		return l.waitUntilDrained()
	}

	var reports []WindowReport
	metrics, err := l.waitForSteadyState(ctx, warmup)
	for err == nil && len(reports) < windowCount {
		w := l.openWindow(j.options.findFault(firstIndex+len(reports)), len(reports) == windowCount-1)
		var report WindowReport
		if report, metrics, err = l.measureWindow(ctx, w, metrics, boundaries); err != nil {
			break
		}
		if w.isLast {
			report.UnsentPutCount = finishLoad()
		}
		for _, g := range l.generators {
			g.recordResults()
		}
		report.addLatencies(w)
		report.deriveRatios(j.options)
		j.options.printProgress("window closed: %s", report.formatSummary())
		reports = append(reports, report)
	}
	if err != nil {
		cancel()
		finishLoad()
	}
	j.earlierPutCount += l.getCompletedCount()
	return reports, cmp.Or(err, context.Cause(ctx))
}

// measureWindow returns when w ends. before and after are the servers' metrics at its bounds.
func (l *load) measureWindow(
	ctx context.Context, w *window, before ClusterMetrics, boundaries *boundaryChanger,
) (report WindowReport, after ClusterMetrics, err error) {
	duration := w.end - w.start
	l.options.printProgress("measuring for %v", duration)
	startCPU, startSplits, startMerges := cputime.GetTotal(), boundaries.splitCount.Load(), boundaries.mergeCount.Load()
	startObjectStoreCPU := l.options.readObjectStoreCPU()

	group, groupContext := errgroup.WithContext(ctx)
	if l.options.DuringWindow != nil {
		group.Go(func() error { return l.options.DuringWindow(groupContext) })
	}
	report = WindowReport{
		OfferedRate: l.rate, WarmupSeconds: w.start.Seconds(), DurationSeconds: duration.Seconds(),
		Age: l.earlierPutCount + l.getCompletedCount(),
	}
	if w.fault != "" {
		report.Fault = new(FaultReport)
		group.Go(func() (err error) {
			report.Fault.FaultEvents, err = l.options.injectFault(groupContext, w.fault)
			return err
		})
	}
	group.Go(func() error {
		firstHalf, secondHalf := l.sampleMetrics(groupContext, (w.start+w.end)/2), l.sampleMetrics(groupContext, w.end)
		report.FirstHalfBacklogs, report.SecondHalfBacklogs = getMeanBacklogs(firstHalf), getMeanBacklogs(secondHalf)
		report.FixedWork = summarizeFixedWork(slices.Concat(firstHalf, secondHalf))
		return nil
	})
	group.Go(func() error {
		if err := sleepFor(groupContext, w.end-l.getElapsed()); err != nil {
			return err
		}
		report.GeneratorCores = (cputime.GetTotal() - startCPU).Seconds() / report.DurationSeconds
		report.ObjectStoreCores = (l.options.readObjectStoreCPU() - startObjectStoreCPU) / report.DurationSeconds
		report.SplitCount = boundaries.splitCount.Load() - startSplits
		report.MergeCount = boundaries.mergeCount.Load() - startMerges
		after = l.store.GetMetrics(groupContext)
		report.ServerReport = summarizeServers(before, after, duration)
		return nil
	})
	err = group.Wait()
	return report, after, err
}

func (l *load) printProgressPeriodically(ctx context.Context) {
	previousCount, previousProbeCount := int64(0), l.probePutCount.Load()
	var previousTime time.Duration
	for sleepFor(ctx, progressInterval) == nil {
		count, probeCount, now := l.getCompletedCount(), l.probePutCount.Load(), l.getElapsed()
		wrongAnswerCount, _ := l.wrongAnswers.getFailures()
		errorCount, _ := l.failedOperations.getFailures()
		l.options.printProgress("%4.0f s: %.0f puts/s and %.0f probes/s, %d puts outstanding, %d wrong answers, %d errors; %s",
			now.Seconds(), float64(count-previousCount)/(now-previousTime).Seconds(), float64(probeCount-previousProbeCount)/(now-previousTime).Seconds(),
			max(0, int64(now.Seconds()*float64(l.rate))-count), wrongAnswerCount, errorCount, l.store.GetMetrics(ctx).formatTotals())
		previousCount, previousProbeCount, previousTime = count, probeCount, now
	}
}

func (j *job) addToSample(r record) {
	j.sampleMutex.Lock()
	defer j.sampleMutex.Unlock()
	j.sample = append(j.sample, r)
}

// readSampleBack checks a random subset of the sampled writes, and returns how many the store answered.
func (j *job) readSampleBack(ctx context.Context) int64 {
	rand.Shuffle(len(j.sample), func(a, b int) { j.sample[a], j.sample[b] = j.sample[b], j.sample[a] })
	sample := j.sample[:min(len(j.sample), targetSampleSize)]
	j.options.printProgress("reading back %d acknowledged writes", len(sample))

	var answeredCount atomic.Int64
	var group errgroup.Group
	group.SetLimit(max(readBackConcurrency/int(j.checker.share.Count), minReadBackConcurrency))
	for _, r := range sample {
		group.Go(func() error {
			if ctx.Err() == nil && j.getAndCheck(ctx, r) {
				answeredCount.Add(1)
			}
			return nil
		})
	}
	_ = group.Wait() // The tasks log their failures instead of returning them.
	return answeredCount.Load()
}

// sleepFor returns the context's cause if the context ends before the duration has passed.
func sleepFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return context.Cause(ctx)
}
