package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/settings"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
)

const (
	peakInterval = 10 * time.Second
	// peakLoadFactor times split_load is the default peak rate per range. A range outside the hot window gets 83% of
	// that in requests, so it splits twice.
	peakLoadFactor = 2.6
	// The rates before and after the peak are below split_load, and below the merge threshold.
	dayRateDivisor   = 3
	nightRateDivisor = 8

	metricSplits              = "tierkv_splits_total"
	metricMerges              = "tierkv_merges_total"
	metricPlacementOperations = "tierkv_placement_operations_total"
)

// PeakOptions configures RunPeak. Rate, which may be zero, and Duration are those of the peak.
type PeakOptions struct {
	Options
	NodeCount, NodeCoreCount int
	NightDuration            time.Duration
}

// PeakReport compares two runs of one load that rises and falls.
type PeakReport struct {
	InitialRangeCount int `json:"initial_ranges"`
	// Splitting is the run with automatic splits, and Baseline the one without.
	Splitting PeakRun `json:"splitting"`
	Baseline  PeakRun `json:"baseline"`
}

// PeakRun describes the load on one cluster.
type PeakRun struct {
	Intervals     []PeakInterval `json:"intervals"`
	ReadBackCount int64          `json:"read_back"`
	Failures
}

// PeakInterval describes 10 s of a PeakRun.
type PeakInterval struct {
	OfferedRate int `json:"offered_puts_per_second"`
	LatencyReport
	UnsentPutCount int64 `json:"unsent_puts"`
	// RangeCount is the count at the interval's end.
	RangeCount    int     `json:"ranges"`
	MoveCount     int     `json:"moves"`
	TransferCount int     `json:"transfers"`
	ServerCores   float64 `json:"server_cores_used"`
	// GeneratorCores shows whether the load generator, and not the cluster, was the limit.
	GeneratorCores float64 `json:"generator_cores"`
}

// RunPeak applies a load that rises and falls to a temporary cluster, and then to one with auto_split=false.
func RunPeak(ctx context.Context, layoutOptions LayoutOptions, options PeakOptions) (*PeakReport, error) {
	// The default delay would add ten minutes in which nothing happens.
	layoutOptions.Settings = append([]settings.Assignment{{Name: "merge_delay", Value: "2s"}}, layoutOptions.Settings...)
	values, err := settings.GetDefaults().ApplyAssignments(layoutOptions.Settings)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidOptions, err)
	}
	options.Options = options.fillDefaults()
	options.Rate = cmp.Or(options.Rate, int(peakLoadFactor*float64(values.SplitLoad*options.RangeCount)))
	if err := errors.Join(
		options.Validate(),
		checkBounds("node count", options.NodeCount, 1, devcluster.MaxNodeCount),
		checkBounds("cores per node", options.NodeCoreCount, 1, maxNodeCoreCount),
		checkBounds("duration", options.Duration, peakInterval, maxScheduleDuration/2),
		checkBounds("night duration", options.NightDuration, peakInterval, maxScheduleDuration/2),
	); err != nil {
		return nil, err
	}
	clusterOptions, err := layoutOptions.newClusterOptions(layout{
		nodeCount: options.NodeCount, coreCount: options.NodeCount * options.NodeCoreCount, diskLimit: "6GiB",
	})
	if err != nil {
		return nil, err
	}
	measureRun := func(run *PeakRun) error {
		return useTemporaryCluster(ctx, layoutOptions.ParentDirectory, clusterOptions, options.Options,
			func(ctx context.Context, cluster *devcluster.Cluster) error {
				return useLiveCluster(ctx, cluster.GetEndpoints(), cluster.GetRootCredentials(), func(store *liveCluster) error {
					return run.measureLoad(ctx, store, options)
				})
			})
	}
	report := &PeakReport{InitialRangeCount: options.RangeCount}
	if err := measureRun(&report.Splitting); err != nil {
		return nil, err
	}
	clusterOptions.Settings = append(clusterOptions.Settings, settings.Assignment{Name: "auto_split", Value: "false"})
	return report, measureRun(&report.Baseline)
}

// newSchedule returns one phase for each interval.
func (o PeakOptions) newSchedule() Schedule {
	repeatPhase := func(name string, rate int, duration time.Duration) Schedule {
		return slices.Repeat(Schedule{{name, rate, int(peakInterval / time.Second)}}, int(duration/peakInterval))
	}
	return slices.Concat(
		repeatPhase("day", o.Rate/dayRateDivisor, peakInterval),
		repeatPhase(phaseEvening, o.Rate, o.Duration),
		repeatPhase(phaseNight, o.Rate/nightRateDivisor, o.NightDuration),
	)
}

func (p *PeakRun) measureLoad(ctx context.Context, store Store, options PeakOptions) error {
	j, schedule := newJob(store, options.Options), options.newSchedule()
	if err := j.prepareStore(ctx); err != nil {
		return err
	}
	samples := []ClusterMetrics{store.GetMetrics(ctx)}
	run := newScheduledRun(j, ShareOptions{Options: j.options, Share: wholeJob, Schedule: schedule, StartTime: time.Now()})
	// Only the cluster changes boundaries, so that the baseline has no split at all.
	run.runObserver = func(ctx context.Context) {
		for index := range schedule {
			if sleepFor(ctx, schedule.getStart(index+1)-run.getElapsed()) == nil {
				samples = append(samples, store.GetMetrics(ctx))
			}
		}
	}
	recording := run.recordLoad(ctx)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	p.ReadBackCount, p.Failures = recording.ReadBackCount, recording.Failures
	w := run.window.Load()
	for seconds := range slices.Chunk(w.mergeSeconds(), int(peakInterval/time.Second)) {
		index := len(p.Intervals)
		first, before, after := samples[0], samples[index], samples[index+1]
		addedRangeCount := after.getIncrease(first, metricSplits) - after.getIncrease(first, metricMerges)
		p.Intervals = append(p.Intervals, PeakInterval{
			OfferedRate:    schedule[index].Rate,
			LatencyReport:  summarizeSeconds(seconds, peakInterval, w.mergeDistributions(index)),
			GeneratorCores: recording.Phases[index].GeneratorCores,
			UnsentPutCount: recording.Phases[index].UnsentPutCount,
			RangeCount:     options.RangeCount + int(addedRangeCount),
			MoveCount:      int(after.getIncrease(before, metricPlacementOperations, `kind="move"`)),
			TransferCount:  int(after.getIncrease(before, metricPlacementOperations, `kind="transfer"`)),
			ServerCores:    after.getIncrease(before, metricCPUSeconds) / peakInterval.Seconds(),
		})
	}
	return nil
}

// GetWrongAnswerCount returns the count that voids a run unless it is zero.
func (r *PeakReport) GetWrongAnswerCount() int64 {
	return r.Splitting.WrongAnswerCount + r.Baseline.WrongAnswerCount
}

// String formats the report for a terminal. The last line is the result.
func (r *PeakReport) String() string {
	var text strings.Builder
	fmt.Fprintln(&text, "Each pair is with automatic splits / with auto_split=false. Times are in ms.")
	fmt.Fprintf(&text, "%6s %8s %6s %5s %9s %15s %15s %6s %13s %13s %15s\n",
		"second", "puts/s", "ranges", "moves", "transfers", "put p50", "put p99", "ratio", "range stall", "cores",
		"generator cores")
	maxRangeCount, lastRangeCount := r.InitialRangeCount, r.InitialRangeCount
	var worstRatio, worstStall float64
	var unsentCount int64
	for index, current := range r.Splitting.Intervals {
		baseline := r.Baseline.Intervals[index]
		ratio := current.PutP99 / baseline.PutP99
		fmt.Fprintf(&text, "%6.0f %8d %6d %5d %9d %6.1f / %6.1f %6.1f / %6.1f %6.2f %5.0f / %5.0f %5.1f / %5.1f",
			float64(index+1)*peakInterval.Seconds(), current.OfferedRate, current.RangeCount, current.MoveCount,
			current.TransferCount, current.PutP50, baseline.PutP50, current.PutP99, baseline.PutP99, ratio,
			current.WorstRangeStall, baseline.WorstRangeStall, current.ServerCores, baseline.ServerCores)
		fmt.Fprintf(&text, " %6.1f / %6.1f\n", current.GeneratorCores, baseline.GeneratorCores)
		worstRatio, worstStall = max(worstRatio, ratio), max(worstStall, current.WorstRangeStall)
		maxRangeCount, lastRangeCount = max(maxRangeCount, current.RangeCount), current.RangeCount
		unsentCount += current.UnsentPutCount + baseline.UnsentPutCount
	}
	text.WriteString(r.Splitting.formatExamples() + r.Baseline.formatExamples())
	fmt.Fprintf(&text, "result: %d ranges became %d and then %d; put p99 at most %.2f times the baseline, "+
		"range stall %.0f ms, %d unsent puts, %d wrong answers, %d errors\n",
		r.InitialRangeCount, maxRangeCount, lastRangeCount, worstRatio, worstStall, unsentCount,
		r.GetWrongAnswerCount(), r.Splitting.ErrorCount+r.Baseline.ErrorCount)
	return text.String()
}

// formatExamples returns one line for each example.
func (f Failures) formatExamples() string {
	var text strings.Builder
	for _, example := range f.ErrorExamples {
		fmt.Fprintln(&text, "error:", example)
	}
	for _, example := range f.WrongAnswerExamples {
		fmt.Fprintln(&text, "wrong answer:", example)
	}
	return text.String()
}
