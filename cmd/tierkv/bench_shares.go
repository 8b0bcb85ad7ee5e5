package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/devtools/bench"
)

// defaultStartDelay leaves a single load machine the time to connect.
const defaultStartDelay = 3 * time.Second

// scheduleFlags are the flags of `bench meters` for a scheduled run.
type scheduleFlags struct {
	schedule, share, startTime, recordingPath string
}

func addScheduleFlags(command *cobra.Command) *scheduleFlags {
	f, flags := &scheduleFlags{}, command.Flags()
	flags.StringVar(&f.schedule, "schedule", "", "follow these comma-separated `NAME:RATE:DURATION` phases, on a cluster that 'bench preload' has prepared")
	flags.StringVar(&f.share, "share", "1/1", "with --schedule: this machine sends share `I/N` of the load")
	flags.StringVar(&f.startTime, "start-time", "", "with --schedule: the RFC 3339 `time` at which all machines start (default for one machine: at once)")
	flags.StringVar(&f.recordingPath, "recording", "", "with --schedule: write the measurements to this `file`, for 'bench combine'")
	for _, name := range []string{"rate", "rate-step", "duration", "warmup", "age", "windows"} {
		command.MarkFlagsMutuallyExclusive("schedule", name)
	}
	return f
}

// isUsed reports whether any of the flags is set.
func (f *scheduleFlags) isUsed() bool { return *f != scheduleFlags{share: "1/1"} }

func (f *scheduleFlags) parseOptions(jobOptions bench.Options) (options bench.ShareOptions, err error) {
	if f.schedule == "" {
		return options, errors.New("--share, --start-time and --recording need --schedule")
	}
	options = bench.ShareOptions{Options: jobOptions, StartTime: time.Now().Add(defaultStartDelay)}
	if options.Schedule, err = bench.ParseSchedule(f.schedule); err != nil {
		return options, err
	}
	if options.Share, err = bench.ParseShare(f.share); err != nil {
		return options, err
	}
	if options.Share.Count > 1 && (f.startTime == "" || f.recordingPath == "") {
		return options, errors.New("--share with several machines needs --start-time and --recording")
	}
	if f.startTime != "" {
		if options.StartTime, err = time.Parse(time.RFC3339, f.startTime); err != nil {
			return options, fmt.Errorf("--start-time: %w", err)
		}
	}
	return options, options.Validate()
}

// runShare runs this machine's share, saves its recording and prints its report.
func (f *scheduleFlags) runShare(command *cobra.Command, flags *clientFlags, jobOptions bench.Options) error {
	options, err := f.parseOptions(jobOptions)
	if err != nil {
		return newUsageError("%w", err)
	}
	// An unwritable path must fail now, not after the run.
	file, err := os.Create(cmp.Or(f.recordingPath, os.DevNull))
	if err != nil {
		return newUsageError("--recording: %w", err)
	}
	defer file.Close()
	defer runtime.KeepAlive(reserveGeneratorHeap(options.GetPeakRate()))
	return runBenchClient(command, flags, func(ctx context.Context, current invocation) error {
		recording, err := bench.RunShareOnCluster(ctx, current.router.GetEndpoints(), current.credentials, options)
		if recording == nil {
			return printBenchReport(command, nil, err, current.isJSON)
		}
		// An interrupted run is saved too, since it may be costly to repeat. Its report shows what is missing.
		saveErr := errors.Join(bench.WriteRecording(file, recording), file.Close())
		return cmp.Or(printBenchReport(command, bench.SummarizeRecordings(recording), nil, current.isJSON), err, saveErr)
	})
}

// runBenchClient calls run with a context that ends at the command's --timeout.
func runBenchClient(command *cobra.Command, flags *clientFlags, run func(context.Context, invocation) error) error {
	return flags.runWithRouter(command, func(current invocation) error {
		ctx, cancel := newDeadlineContext(command, current.deadline)
		defer cancel()
		return run(ctx, current)
	})
}

func newBenchPreloadCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "preload",
		Short: "Split and preload a running cluster for one 'bench meters --schedule' run",
		Long:  "Split the keys under m/ into ranges, and preload and tier one day of history. It overwrites keys under m/, so never run it on a cluster that holds real data.",
		Args:  cobra.NoArgs,
	}
	flags := addClientFlags(command, noTimeout)
	// A preload has no rate or window, but options must have valid ones.
	options := &bench.Options{Rate: 1, Duration: time.Second}
	addDataSetFlags(command, options)
	command.Flags().IntVar(&options.PartitionCount, "partitions", 0,
		"divide the meters by replica set among this `number` of load machines; 0 gives each machine every range")
	command.Flags().StringSliceVar(&options.Zones, "zones", nil,
		"with --partitions: the load machines are in these comma-separated `zones`, in turn, and get their leaders there")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := options.Validate(); err != nil {
			return newUsageError("%w", err)
		}
		options.Progress = command.ErrOrStderr()
		return runBenchClient(command, flags, func(ctx context.Context, current invocation) error {
			return bench.PreloadCluster(ctx, current.router.GetEndpoints(), current.credentials, *options)
		})
	}
	return command
}

func newBenchCombineCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "combine RECORDING...",
		Short: "Combine the recordings of all load machines of a run into one report",
		Long:  "Merge the histograms, per-second series and checks that 'bench meters --recording' wrote. It needs every share. The exit code is 1 if an answer was wrong.",
		Args:  cobra.MinimumNArgs(1),
	}
	isJSON := command.Flags().Bool("json", false, "print the report, with every second and node sample, as one line of JSON")
	command.RunE = func(command *cobra.Command, paths []string) (err error) {
		recordings := make([]*bench.Recording, len(paths))
		for index, path := range paths {
			if recordings[index], err = readRecordingFile(path); err != nil {
				return newUsageError("recording %q: %w", path, err)
			}
		}
		report, err := bench.CombineRecordings(recordings)
		return printBenchReport(command, report, err, *isJSON)
	}
	return command
}

func readRecordingFile(path string) (*bench.Recording, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return bench.ReadRecording(file)
}
