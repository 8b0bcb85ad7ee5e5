package bench

import (
	"context"
	"fmt"
	"time"
)

const (
	backlogSampleInterval = 3 * time.Second
	// minWarmup lets a new rate settle even if the background jobs are already running.
	minWarmup = 10 * time.Second
	// The warm-up ends when the last activityPeriod had all background jobs running, and eviction began before it.
	activityPeriod    = 60 * time.Second
	minSteadyDuration = 120 * time.Second
	// Cold compaction counts as running only if it writes at least a byte for each compactionDivisor bytes uploaded.
	compactionDivisor = 4
	// A backlog may grow by a byte for each growthDivisor bytes that pass through it, since it is served in batches.
	growthDivisor = 10
	// maxSteadyRunCount is G9's limit.
	maxSteadyRunCount = 16
)

// Backlogs holds the work that waits for each background job, in bytes. All but ColdCompaction are those of the node that has most.
type Backlogs struct {
	Flush          int64 `json:"flush_bytes"`
	Upload         int64 `json:"upload_bytes"`
	Eviction       int64 `json:"disk_bytes"`
	ColdCompaction int64 `json:"cold_compaction_bytes"`
}

// sampleMetrics returns one or more samples of the nodes, taken until the given time.
func (l *load) sampleMetrics(ctx context.Context, end time.Duration) (samples []ClusterMetrics) {
	for isDone := false; !isDone; {
		samples = append(samples, l.store.GetMetrics(ctx))
		isDone = sleepFor(ctx, min(backlogSampleInterval, end-l.getElapsed())) != nil || l.getElapsed() >= end
	}
	return samples
}

// getMeanBacklogs averages the samples. The jobs work in batches, so single samples say little about a trend.
func getMeanBacklogs(samples []ClusterMetrics) Backlogs {
	var total Backlogs
	for _, metrics := range samples {
		total.Flush += metrics.getMaximum(metricMemtableBytes)
		total.Upload += metrics.getMaximum(metricBacklogBytes)
		total.Eviction += metrics.getMaximum(metricDiskBytes)
		total.ColdCompaction += metrics.getTotal(metricCompactionBacklog)
	}
	count := int64(len(samples))
	return Backlogs{total.Flush / count, total.Upload / count, total.Eviction / count, total.ColdCompaction / count}
}

// waitForSteadyState returns the servers' metrics once all background jobs are running under this load, or warmup has passed.
func (l *load) waitForSteadyState(ctx context.Context, warmup time.Duration) (ClusterMetrics, error) {
	if err := sleepFor(ctx, min(minWarmup, warmup)); err != nil {
		return nil, err
	}
	// Counting starts only now, so that the preload's own background work is not mistaken for steady state.
	initial := l.store.GetMetrics(ctx)
	samples := []ClusterMetrics{initial}
	for {
		current := samples[len(samples)-1]
		hasFullPeriod := samples[0].getIncrease(initial, metricEvictedBytes) > 0
		if l.getElapsed() >= warmup || hasFullPeriod && summarizeServers(samples[0], current, activityPeriod).areBackgroundJobsRunning() {
			return current, nil
		}
		if err := sleepFor(ctx, min(time.Second, warmup-l.getElapsed())); err != nil {
			return nil, err
		}
		samples = append(samples[max(len(samples)-int(activityPeriod/time.Second), 0):], l.store.GetMetrics(ctx))
	}
}

func (r ServerReport) areBackgroundJobsRunning() bool {
	return r.UploadBytes > 0 && r.EvictedBytes > 0 && compactionDivisor*r.ColdCompactionBytes >= r.UploadBytes
}

// listUnsteadyReasons returns the conditions of steady state that the window does not meet.
func (r WindowReport) listUnsteadyReasons() (reasons []string) {
	require := func(isMet bool, format string, arguments ...any) {
		if !isMet {
			reasons = append(reasons, fmt.Sprintf(format, arguments...))
		}
	}
	require(r.DurationSeconds >= minSteadyDuration.Seconds(), "the window is shorter than %.0f s", minSteadyDuration.Seconds())
	require(r.areBackgroundJobsRunning(), "upload or eviction did not run, or cold compaction wrote less than 1/%d of the uploaded bytes", compactionDivisor)
	require(r.UnsentPutCount == 0 && r.PutsPerSecond >= 0.99*float64(r.OfferedRate), "puts queued up")
	require(r.EndMaxColdRuns <= maxSteadyRunCount, "a range has more than %d runs", maxSteadyRunCount)
	// The halves' midpoints are half a window apart.
	nodeGrowth, first, second := r.FlushBytes/int64(max(r.NodeCount, 1))/2/growthDivisor, r.FirstHalfBacklogs, r.SecondHalfBacklogs
	require(second.Flush-first.Flush <= nodeGrowth, "memtables grew")
	require(second.Upload-first.Upload <= nodeGrowth, "the upload backlog grew")
	require(second.Eviction-first.Eviction <= nodeGrowth, "disk use grew")
	require(second.ColdCompaction-first.ColdCompaction <= r.UploadBytes/2/growthDivisor, "the cold compaction backlog grew")
	return reasons
}

// String formats the backlogs for the report.
func (b Backlogs) String() string {
	return fmt.Sprintf("memtables %s, upload %s, disk %s, cold compaction %s",
		formatBytes(b.Flush), formatBytes(b.Upload), formatBytes(b.Eviction), formatBytes(b.ColdCompaction))
}
