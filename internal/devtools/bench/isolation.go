package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
)

const (
	memorySampleInterval = time.Second
	// A batch job runs on the idle cluster for 1/idleDurationDivisor of a window.
	idleDurationDivisor = 5
)

// IsolationOptions configures RunIsolation.
type IsolationOptions struct {
	Options
	// JobNames selects from ListBatchJobNames. Empty means all.
	JobNames    []string
	MemoryLimit int64
}

// IsolationReport compares the main job alone with the main job beside each batch job.
type IsolationReport struct {
	// Baselines has the window before each of Jobs. The first alone would be too good: it precedes all flushes.
	Baselines     []IsolationWindow `json:"baselines"`
	Jobs          []IsolationWindow `json:"jobs"`
	MemoryLimit   int64             `json:"memory_limit_bytes"`
	ReadBackCount int64             `json:"read_back"`
	Failures
}

// IsolationWindow describes a window of the main job. Its MaxResidentBytes is the highest of all samples.
type IsolationWindow struct {
	JobName string `json:"job"`
	WindowReport
	// JobRate and IdleJobRate are the batch job's Unit per second beside the main job, and without it.
	JobRate     float64 `json:"job_rate"`
	IdleJobRate float64 `json:"idle_job_rate"`
	Unit        string  `json:"unit"`
}

// RunIsolation runs the main job on a temporary cluster in the dense layout, alone and then beside each batch job.
func RunIsolation(ctx context.Context, layoutOptions LayoutOptions, options IsolationOptions) (*IsolationReport, error) {
	kinds, err := selectBatchJobs(options.JobNames)
	if err = errors.Join(err, options.Validate()); err != nil {
		return nil, err
	}
	clusterOptions, err := layoutOptions.newClusterOptions(layouts["dense"])
	if err != nil {
		return nil, err
	}
	clusterOptions.NodeArguments = append(clusterOptions.NodeArguments,
		"--memory-limit", strconv.FormatInt(options.MemoryLimit, 10))
	report := &IsolationReport{MemoryLimit: options.MemoryLimit}
	measureCluster := func(ctx context.Context, cluster *devcluster.Cluster) error {
		endpoints, credentials := cluster.GetEndpoints(), cluster.GetRootCredentials()
		return useLiveCluster(ctx, endpoints, credentials, func(store *liveCluster) error {
			// A batch job is another program, so it has its own connections.
			return useLiveCluster(ctx, endpoints, credentials, func(batchStore *liveCluster) error {
				runner := newBatchRunner(newJob(store, options.fillDefaults()), batchStore)
				return report.measureJobs(ctx, runner, kinds, func(ctx context.Context) error {
					return layoutOptions.saveCPUProfile(ctx, cluster, options.Duration)
				})
			})
		})
	}
	return report, useTemporaryCluster(ctx, layoutOptions.ParentDirectory, clusterOptions, options.Options, measureCluster)
}

func (r *IsolationReport) measureJobs(
	ctx context.Context, runner *batchRunner, kinds []batchJobKind, saveProfile func(context.Context) error,
) error {
	if err := runner.prepareData(ctx); err != nil {
		return err
	}
	duration := runner.options.Duration
	for _, kind := range kinds {
		baseline := IsolationWindow{JobName: "none"}
		if err := baseline.measureLoad(ctx, runner.job); err != nil {
			return err
		}
		current := IsolationWindow{JobName: kind.name, Unit: kind.unit}
		runner.options.Duration = time.Duration(kind.windowFactor) * duration
		err := current.measureLoad(ctx, runner.job, saveProfile, func(ctx context.Context) (err error) {
			current.JobRate, _, err = runner.measureJobRates(ctx, kind, runner.options.Duration)
			return err
		})
		if runner.options.Duration = duration; err != nil {
			return err
		}
		if _, current.IdleJobRate, err = runner.measureJobRates(ctx, kind, duration/idleDurationDivisor); err != nil {
			return err
		}
		r.Baselines, r.Jobs = append(r.Baselines, baseline), append(r.Jobs, current)
	}
	r.ReadBackCount = runner.readSampleBack(ctx)
	runner.checkExpiredReadings(ctx)
	r.Failures = runner.summarizeFailures()
	return context.Cause(ctx)
}

// measureLoad measures one window of the main job, during which it runs tasks.
func (w *IsolationWindow) measureLoad(ctx context.Context, j *job, tasks ...func(context.Context) error) error {
	j.options.printProgress("batch job: %s", w.JobName)
	var maxResidentBytes int64
	j.options.DuringWindow = func(ctx context.Context) error {
		var running sync.WaitGroup
		errs := make([]error, len(tasks))
		for index, runTask := range tasks {
			running.Go(func() { errs[index] = runTask(ctx) })
		}
		for end := time.Now().Add(j.options.Duration); time.Now().Before(end) && sleepFor(ctx, memorySampleInterval) == nil; {
			maxResidentBytes = max(maxResidentBytes, j.store.GetMetrics(ctx).getMaximum(metricResidentBytes))
		}
		running.Wait()
		return errors.Join(errs...)
	}
	reports, err := j.measureRate(ctx, j.options.Rate, j.options.Warmup, 0, 1)
	if err != nil {
		return err
	}
	w.WindowReport = reports[0]
	w.MaxResidentBytes = max(w.MaxResidentBytes, maxResidentBytes)
	return nil
}

// getBaselineMedian returns the median of a measurement over Baselines.
func (r *IsolationReport) getBaselineMedian(getValue func(*IsolationWindow) float64) float64 {
	values := make([]float64, len(r.Baselines))
	for index := range values {
		values[index] = getValue(&r.Baselines[index])
	}
	slices.Sort(values)
	return (values[(len(values)-1)/2] + values[len(values)/2]) / 2
}

// String formats the report for a terminal. The last line is the result.
func (r *IsolationReport) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d puts/s offered. Times are in ms, and ratios are to the median window without a job.\n",
		r.Baselines[0].OfferedRate)
	fmt.Fprintf(&text, "%-9s %7s %7s %7s %6s %11s %6s %5s %8s  %s\n", "job", "puts/s", "put p50", "put p99", "ratio",
		"hot get p99", "ratio", "cores", "resident", "job rate (on the idle cluster)")
	var worstPutRatio, worstGetRatio float64
	var maxResidentBytes int64
	putP99 := r.getBaselineMedian(func(w *IsolationWindow) float64 { return w.PutP99 })
	getP99 := r.getBaselineMedian(func(w *IsolationWindow) float64 { return w.HotGets.P99 })
	var windows []IsolationWindow
	for index := range r.Jobs {
		windows = append(windows, r.Baselines[index], r.Jobs[index])
	}
	for _, w := range windows {
		putRatio, getRatio := w.PutP99/putP99, w.HotGets.P99/getP99
		fmt.Fprintf(&text, "%-9s %7.0f %7.1f %7.1f %6.2f %11.1f %6.2f %5.1f %8s", w.JobName, w.PutsPerSecond,
			w.PutP50, w.PutP99, putRatio, w.HotGets.P99, getRatio, w.ServerCores, formatBytes(w.MaxResidentBytes))
		if w.Unit != "" {
			fmt.Fprintf(&text, "  %.0f (%.0f) %s/s", w.JobRate, w.IdleJobRate, w.Unit)
			worstPutRatio, worstGetRatio = max(worstPutRatio, putRatio), max(worstGetRatio, getRatio)
		}
		text.WriteByte('\n')
		maxResidentBytes = max(maxResidentBytes, w.MaxResidentBytes)
	}
	text.WriteString(r.formatExamples())
	fmt.Fprintf(&text, "result: put p99 at most %.2f and hot get p99 at most %.2f times the baseline, "+
		"%s of %s resident, %d wrong answers, %d errors\n", worstPutRatio, worstGetRatio,
		formatBytes(maxResidentBytes), formatBytes(r.MemoryLimit), r.WrongAnswerCount, r.ErrorCount)
	return text.String()
}
