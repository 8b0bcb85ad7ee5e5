// Package checker records what clients send to a cluster and get back, and checks the record against the promises in
// docs/guarantees.md. It injects no faults itself: the tests in test/ do, or whoever runs tierkv-check.
package checker

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/bench"
	"github.com/curlew-grid/tierkv/internal/platform/certificate"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
)

const (
	// recoveryTimeout bounds each step that must succeed once the faults have ended.
	recoveryTimeout = 2 * time.Minute
	// The main job is scaled down to about 20 reports a meter and minute at 5,000 puts/s.
	meterCount       = 8000
	meterRangeCount  = 12
	tieredMeterCount = 16
)

// Options configures a run.
type Options struct {
	Endpoints []string
	// RESPEndpoints, if set, also get calls over the Redis protocol.
	RESPEndpoints []string
	// TLSFiles has the certificate of the user root, if the cluster uses TLS.
	TLSFiles certificate.Files
	Duration time.Duration
	// MeterRate is the puts per second of the main job, which runs beside the recorded workload.
	MeterRate int
	// Seed fixes the choices of each client, but not their interleaving.
	Seed uint64
	// InjectFaults, if set, runs while the workload does, and the workload outlasts it. It must repair its faults before it returns.
	InjectFaults func(ctx context.Context, workload *Workload) error
	// RecordBackups, if set, runs on the caller's goroutine after the last call, and before the history is checked.
	RecordBackups func(workload *Workload)
	// Progress receives a line for each phase and each few seconds of load.
	Progress io.Writer
	// HistoryPath, if set, names a gzip file that receives every recorded operation, whether or not the checks pass.
	HistoryPath string
}

// Report counts what a run did.
type Report struct {
	// Counts has an entry for each pair of a call or administrative operation and its outcome.
	Counts         map[string]int64 `json:"counts"`
	KeyCount       int              `json:"keys"`
	OperationCount int              `json:"checked_operations"`
	// The main job checks its own answers.
	MeterPutCount      int64 `json:"meter_puts"`
	MeterReadBackCount int64 `json:"meter_read_back"`
	MeterErrorCount    int64 `json:"meter_errors"`
}

// Run applies the load for Options.Duration and then checks every answer. The error lists each violation.
// Run writes under "m/" and "check", and changes the ranges of the whole cluster.
func Run(ctx context.Context, options Options) (Report, error) {
	dialer, err := rpc.NewDialer(rpc.Credentials{Files: options.TLSFiles})
	if err != nil {
		return Report{}, err
	}
	adminRouter, err := dialer.NewRouter(options.Endpoints)
	if err != nil {
		return Report{}, err
	}
	defer adminRouter.Close()
	defer context.AfterFunc(ctx, adminRouter.Close)()
	stores, err := connectStores(ctx, options)
	defer closeStores(stores)
	if err != nil {
		return Report{}, err
	}
	// The prefix is new even for a repeated seed, so that every key starts absent.
	workload := newWorkload(stores, keyspace.Key(fmt.Sprintf("check/%08x/", rand.Uint32())))
	r := run{Options: options, workload: workload, operator: &operator{workload: workload, router: adminRouter}}
	r.snapshots = &snapshotLoad{workload: workload, router: adminRouter, maxPause: max(2*options.Duration/maxSnapshotCount, 5*time.Second)}
	if r.groups, err = startGroupLoad(workload.recorder, adminRouter); err != nil {
		return Report{}, err
	}
	if r.feed, err = startFeedLoad(workload, adminRouter); err != nil {
		return Report{}, err
	}

	report, err := r.runLoad(ctx)
	if err == nil {
		err = r.readFinalState(ctx)
	}
	if err == nil && options.RecordBackups != nil {
		options.RecordBackups(workload)
	}
	r.printProgress("checking the history")
	err = errors.Join(err, workload.checkHistory(), r.groups.CheckHistory())
	if options.HistoryPath != "" {
		err = errors.Join(err, workload.saveHistory(options.HistoryPath))
	}
	workload.fillReport(&report)
	return report, err
}

type run struct {
	Options
	workload  *Workload
	operator  *operator
	groups    *groupLoad
	snapshots *snapshotLoad
	feed      *feedLoad
}

func (r *run) printProgress(format string, arguments ...any) {
	fmt.Fprintf(r.Progress, "%s %s\n", time.Now().Format(time.TimeOnly), fmt.Sprintf(format, arguments...))
}

// runLoad runs the main job, and during its window the recorded workload, the operator and the faults.
func (r *run) runLoad(ctx context.Context) (Report, error) {
	meters, err := bench.RunOnCluster(ctx, r.Endpoints, rpc.Credentials{Files: r.TLSFiles}, bench.Options{
		Rate: r.MeterRate, Duration: r.Duration, Seed: r.Seed, Progress: r.Progress, DuringWindow: r.runWorkload,
		MeterCount: meterCount, RangeCount: meterRangeCount, TieredMeterCount: tieredMeterCount,
	})
	if err != nil {
		return Report{}, err
	}
	if meters.WrongAnswerCount > 0 {
		r.workload.addViolation("the main job got %d wrong answers: %q", meters.WrongAnswerCount, meters.WrongAnswerExamples)
	}
	return Report{
		MeterPutCount: int64(meters.PutsPerSecond * meters.DurationSeconds), MeterReadBackCount: meters.ReadBackCount, MeterErrorCount: meters.ErrorCount,
	}, nil
}

func (r *run) runWorkload(ctx context.Context) error {
	r.printProgress("recording under %s; history times count from %s", r.workload.prefix, r.workload.startTime.Format(time.StampMicro))
	window, cancel := context.WithTimeout(ctx, r.Duration)
	defer cancel()
	tasks := slices.Concat(r.workload.listTasks(), r.operator.listTasks(), r.workload.listOperationTasks(), r.workload.listWriterTasks(), r.groups.listTasks())
	defer startTasks(ctx, append(tasks, r.snapshots.runStep, r.feed.runStep), r.Seed)()
	if r.InjectFaults != nil {
		if err := r.InjectFaults(ctx, r.workload); err != nil {
			return err
		}
	}
	<-window.Done()
	if err := r.workload.CheckProgress(ctx); err != nil {
		return err
	}
	// The faults may have failed all earlier snapshots.
	return retryUntilSuccess(ctx, func(context.Context) error {
		if err := r.snapshots.createSnapshot(); err != nil {
			return fmt.Errorf("create a snapshot: %w", err)
		}
		return nil
	})
}

// readFinalState reads every key twice: where the faults left it, and from the bucket after compaction and collection.
func (r *run) readFinalState(ctx context.Context) error {
	for _, step := range []struct {
		name string
		run  func(context.Context) error
	}{
		{"write through every client", r.workload.checkAllStores},
		{"get every key", r.workload.getAllKeys},
		{"check the counters", r.workload.checkCounters},
		{"verify", r.operator.verifyCluster},
		{"evict, compact and collect", r.operator.rewriteAllData},
		{"scan every key", r.workload.scanAllKeys},
		{"read every key group", r.groups.finishLoad},
		{"compare the feed", func(context.Context) error { return r.feed.finishLoad(r.snapshots.snapshots) }},
		{"read every snapshot", r.snapshots.finishLoad},
		{"verify again", r.operator.verifyCluster},
	} {
		r.printProgress("final step: %s", step.name)
		if err := step.run(ctx); err != nil {
			return fmt.Errorf("final step %q: %w", step.name, err)
		}
	}
	return nil
}
