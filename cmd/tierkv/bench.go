package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/devtools/bench"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
	"github.com/curlew-grid/tierkv/internal/platform/transport"
)

func newBenchCommand() *cobra.Command {
	return newGroupCommand("bench", "Measure a cluster with the smart-meter workload",
		newBenchMetersCommand(), newBenchPreloadCommand(), newBenchCombineCommand(), newBenchLayoutCommand(), newBenchColdCommand(),
		newBenchDepthCommand(), newBenchShapesCommand(), newBenchPeakCommand(), newBenchIsolationCommand(), newBenchSnapshotCommand(),
		newBenchGrayCommand(), newBenchHistoryCommand(), newBenchFeedCommand())
}

func newBenchMetersCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "meters",
		Short: "Run the smart-meter workload on a running cluster",
		Long: `Split the keys under m/ into ranges, preload and tier one day of history, then apply open-loop load and check every read.
The job overwrites keys under m/ and leaves its data and ranges behind, so never run it on a cluster that holds real data.

Progress goes to standard error. The exit code is 1 if an answer was wrong.`,
		Args: cobra.NoArgs,
	}
	flags := addClientFlags(command, noTimeout)
	options := addJobFlags(command, 5*time.Second)
	schedule := addScheduleFlags(command)
	addAtomicFlag(command, options)
	compressesLoopback := command.Flags().Bool("compress-loopback", false, "compress the load generator's connections over loopback, as between machines")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *compressesLoopback {
			transport.EnableLoopbackCompression()
		}
		if err := options.Validate(); err != nil {
			return newUsageError("%w", err)
		}
		options.Progress = command.ErrOrStderr()
		if schedule.isUsed() && options.IsAtomic {
			return newUsageError("--atomic needs a run with one load generator")
		} else if schedule.isUsed() {
			return schedule.runShare(command, flags, *options)
		}
		defer runtime.KeepAlive(reserveGeneratorHeap(options.GetPeakRate()))
		return runBenchClient(command, flags, func(ctx context.Context, current invocation) error {
			report, err := bench.RunOnCluster(ctx, current.router.GetEndpoints(), current.credentials, *options)
			return printBenchReport(command, report, err, current.isJSON)
		})
	}
	return command
}

func newBenchLayoutCommand() *cobra.Command {
	var faults bench.Faults
	var faultKinds []string
	command := &cobra.Command{
		Use:   "layout dense|sparse",
		Short: "Run the smart-meter workload on a temporary cluster in a standard layout",
		Long: `Start a cluster on 12 pinned cores, with s3sim at a latency of p50 30 ms and p99 150 ms, run 'bench meters', and remove it.
dense is 3 nodes with 12,000 ranges; sparse is 12 nodes with 240 ranges.`,
		Args: cobra.ExactArgs(1),
	}
	options := addJobFlags(command, 20*time.Minute)
	addAtomicFlag(command, options)
	getLayoutOptions := addLayoutFlags(command)
	isJSON := command.Flags().Bool("json", false, "print the report as one line of JSON")
	command.Flags().StringSliceVar(&faultKinds, "fault", nil, "fail one node 3 s into each of the last windows, with these comma-separated `kinds`: kill, pause, partition or slow")
	command.Flags().DurationVar(&faults.WindowDuration, "fault-duration", 0, "shorter length of the windows with a fault")
	command.Flags().DurationVar(&faults.Downtime, "downtime", 10*time.Second, "time from the fault to the node's return")
	command.Flags().DurationVar(&options.IdleDuration, "idle", 0, "after the run, send nothing for this long and report the nodes' CPU and memory use")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		layoutOptions, err := getLayoutOptions()
		if err != nil {
			return err
		}
		for _, kind := range faultKinds {
			faults.Kinds = append(faults.Kinds, bench.FaultKind(kind))
		}
		layoutOptions.Name, layoutOptions.Faults, options.Progress = arguments[0], faults, command.ErrOrStderr()
		if options.Validate() == nil {
			defer runtime.KeepAlive(reserveGeneratorHeap(options.GetPeakRate()))
		}
		report, err := bench.RunLayout(command.Context(), layoutOptions, *options)
		return printBenchReport(command, report, err, *isJSON)
	}
	return command
}

// addLayoutFlags adds the flags that describe a temporary cluster, and returns a function that reads them.
func addLayoutFlags(command *cobra.Command) func() (bench.LayoutOptions, error) {
	var layoutOptions bench.LayoutOptions
	assignments := addSetFlag(command)
	command.Flags().StringVar(&layoutOptions.ParentDirectory, "data-dir", "", "parent `directory` of the cluster's temporary one (default $TMPDIR)")
	command.Flags().StringVar(&layoutOptions.BucketParentDirectory, "bucket-dir", "",
		"parent `directory` of s3sim's temporary one, to keep the bucket off the nodes' disk (default: beside the nodes)")
	command.Flags().StringVar(&layoutOptions.CPUProfilePath, "cpu-profile", "", "write the first node's CPU profile of the window to this `file`")
	command.Flags().StringArrayVar(&layoutOptions.NodeArguments, "node-flag", nil, "`--flag=value` to add to each node's command; may be repeated")
	command.Flags().BoolVar(&layoutOptions.HasTLS, "tls", false, "use TLS and authentication on all connections of the nodes and the load generator")
	command.Flags().BoolVar(&layoutOptions.CompressesLoopback, "compress-loopback", false,
		"compress the connections of the nodes and the load generator, as between machines")
	command.Flags().BoolVar(&layoutOptions.IsUnpinned, "unpinned", false, "let all processes share all CPUs, on a machine with fewer than 20")
	command.Flags().StringVar(&layoutOptions.Program, "node-program", "",
		"tierkv `binary` that runs the nodes, to compare builds (default: this one)")
	command.Flags().IntVar(&layoutOptions.BasePort, "base-port", 0,
		"first `port` of the cluster's 100 (default: any free block)")
	return func() (_ bench.LayoutOptions, err error) {
		if layoutOptions.Settings, err = parseDistinctAssignments(*assignments); err != nil {
			return layoutOptions, newUsageError("--set: %w", err)
		}
		if layoutOptions.Program == "" {
			layoutOptions.Program, err = os.Executable()
		}
		return layoutOptions, err
	}
}

func addJobFlags(command *cobra.Command, defaultWarmup time.Duration) *bench.Options {
	options, flags := &bench.Options{}, command.Flags()
	flags.IntVar(&options.Rate, "rate", 50_000, "offered load in `puts` per second")
	flags.IntSliceVar(&options.FollowingRates, "then-rates", nil, "measure a further window without a warm-up at each of these comma-separated `rates`")
	flags.IntVar(&options.RateStep, "rate-step", 0, "repeat the window with the rate raised by this many `puts` per second, until put p99 exceeds 100 ms")
	flags.IntVar(&options.Age, "age", 0, "measure consecutive windows instead of a warm-up, and count only those after this many `puts`")
	flags.IntVar(&options.WindowCount, "windows", 1, "`number` of consecutive windows at --rate, of which the worst counts")
	flags.DurationVar(&options.Duration, "duration", 2*time.Minute, "length of the measured window")
	flags.DurationVar(&options.Warmup, "warmup", defaultWarmup, "longest wait under load for upload, eviction and cold compaction to run")
	addDataSetFlags(command, options)
	return options
}

func addAtomicFlag(command *cobra.Command, options *bench.Options) {
	command.Flags().BoolVar(&options.IsAtomic, "atomic", false,
		"send each report as one atomic, newest-wins write, 10% of them late and 10% repeated, and check every state; sets the key group rule of m/")
}

func addDataSetFlags(command *cobra.Command, options *bench.Options) {
	flags := command.Flags()
	flags.IntVar(&options.MeterCount, "meters", bench.DefaultMeterCount, "`number` of meters")
	flags.IntVar(&options.RangeCount, "ranges", 0, "`number` of ranges (default: the layout's, or 12,000 per 40 million meters)")
	flags.IntVar(&options.TieredMeterCount, "tiered-meters", 0, "`number` of meters with a preloaded day (default: 24,000 per 40 million meters)")
	flags.Uint64Var(&options.Seed, "seed", 0, "`seed` of the workload (default: random)")
}

// printBenchReport prints the outcome of a run, and returns the error that chooses its exit code.
func printBenchReport(command *cobra.Command, report interface{ GetWrongAnswerCount() int64 }, err error, isJSON bool) error {
	switch {
	case errors.Is(err, bench.ErrInvalidOptions), errors.Is(err, devcluster.ErrInvalidOptions):
		return newUsageError("%w", err)
	case err != nil:
		return err
	case isJSON:
		err = printJSON(command.OutOrStdout(), report)
	default:
		_, err = fmt.Fprint(command.OutOrStdout(), report)
	}
	if err == nil && report.GetWrongAnswerCount() > 0 {
		return newCheckError("%d wrong answers void the run", report.GetWrongAnswerCount())
	}
	return err
}
