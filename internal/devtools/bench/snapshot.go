package bench

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
)

const metricSnapshotAttempts = "tierkv_named_snapshot_attempts_total"

// SnapshotReport compares windows of the main job that begin with the creation of a snapshot with those before them.
type SnapshotReport struct {
	Windows       []SnapshotWindow `json:"windows"`
	ReadBackCount int64            `json:"read_back"`
	Failures
}

// SnapshotWindow has zero CreationSeconds if it has no snapshot.
type SnapshotWindow struct {
	IsolationWindow
	CreationSeconds    float64 `json:"creation_seconds"`
	FailedAttemptCount float64 `json:"failed_attempts"`
}

// RunSnapshots runs the main job on a temporary cluster in the dense layout, and creates snapshotCount snapshots (G24).
func RunSnapshots(ctx context.Context, layoutOptions LayoutOptions, options Options, snapshotCount int) (*SnapshotReport, error) {
	clusterOptions, err := layoutOptions.newClusterOptions(layouts["dense"])
	if err = errors.Join(err, options.Validate(), checkBounds("snapshot count", snapshotCount, 1, 100)); err != nil {
		return nil, err
	}
	report := new(SnapshotReport)
	return report, useTemporaryCluster(ctx, layoutOptions.ParentDirectory, clusterOptions, options, func(ctx context.Context, cluster *devcluster.Cluster) error {
		return useLiveCluster(ctx, cluster.GetEndpoints(), cluster.GetRootCredentials(), func(store *liveCluster) error {
			j := newJob(store, options.fillDefaults())
			err := j.prepareStore(ctx)
			for index := 0; index < 2*snapshotCount && err == nil; index++ {
				window, tasks := SnapshotWindow{IsolationWindow: IsolationWindow{JobName: "none"}}, []func(context.Context) error{}
				if index%2 == 1 {
					window.JobName = fmt.Sprint("snapshot-", index/2+1)
					tasks = append(tasks, func(ctx context.Context) error { return window.createSnapshot(ctx, store) })
				}
				err = window.measureLoad(ctx, j, tasks...)
				report.Windows = append(report.Windows, window)
			}
			if err == nil {
				report.ReadBackCount, report.Failures = j.readSampleBack(ctx), j.summarizeFailures()
			}
			return err
		})
	})
}

func (w *SnapshotWindow) createSnapshot(ctx context.Context, store *liveCluster) error {
	metricsBefore, startTime := store.GetMetrics(ctx), time.Now()
	_, err := store.client.CreateSnapshot(ctx, w.JobName, client.SnapshotOptions{TTL: time.Hour})
	w.CreationSeconds = time.Since(startTime).Seconds()
	w.FailedAttemptCount = store.GetMetrics(ctx).getIncrease(metricsBefore, metricSnapshotAttempts, "failed")
	return err
}

// String formats the report for a terminal. The last line is the result.
func (r *SnapshotReport) String() string {
	var text strings.Builder
	const rowFormat = "%-12s %8.0f %8.1f %8.1f %8.1f %8.1f %6.1f %10.1f %7.0f\n"
	fmt.Fprintf(&text, "%-12s %8s %8s %8s %8s %8s %6s %10s %7s\n", "window", "puts/s", "put p50", "put p99", "put max", "get max", "cores", "creation s", "failed")
	var maxSeconds, maxDelay float64
	for _, w := range r.Windows {
		fmt.Fprintf(&text, rowFormat, w.JobName, w.PutsPerSecond, w.PutP50, w.PutP99, w.PutMax, w.HotGets.Max, w.ServerCores, w.CreationSeconds, w.FailedAttemptCount)
		if w.CreationSeconds > 0 {
			maxSeconds, maxDelay = max(maxSeconds, w.CreationSeconds), max(maxDelay, w.PutMax, w.HotGets.Max)
		}
	}
	fmt.Fprintf(&text, "%sresult: published within %.1f s, slowest put or hot get %.0f ms, %d wrong answers, %d errors\n",
		r.formatExamples(), maxSeconds, maxDelay, r.WrongAnswerCount, r.ErrorCount)
	return text.String()
}
