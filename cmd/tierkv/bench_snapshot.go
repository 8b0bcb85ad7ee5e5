package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/devtools/bench"
)

func newBenchSnapshotCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "snapshot",
		Short: "Measure how long a snapshot takes beside the smart-meter workload, and how it delays requests",
		Long: `Run the smart-meter workload on a temporary cluster in the dense layout, in pairs of windows.
The second of each pair begins with the creation of a snapshot. Latencies are in milliseconds.`,
		Args: cobra.NoArgs,
	}
	var options bench.Options
	getLayoutOptions, flags := addLayoutFlags(command), command.Flags()
	isJSON := flags.Bool("json", false, "print the report as one line of JSON")
	snapshotCount := flags.Int("snapshots", 3, "`number` of snapshots")
	flags.IntVar(&options.Rate, "rate", 667_000, "offered load in `puts` per second")
	flags.DurationVar(&options.Duration, "duration", 30*time.Second, "length of each window")
	flags.DurationVar(&options.Warmup, "warmup", 2*time.Second, "time under load before each window")
	flags.IntVar(&options.MeterCount, "meters", bench.DefaultMeterCount, "`number` of meters")
	flags.IntVar(&options.RangeCount, "ranges", 0, "`number` of ranges (default: 12,000 per 40 million meters)")
	flags.IntVar(&options.TieredMeterCount, "tiered-meters", 12_000, "`number` of meters with a preloaded day")
	command.RunE = func(command *cobra.Command, _ []string) error {
		layoutOptions, err := getLayoutOptions()
		if err != nil {
			return err
		}
		options.Progress = command.ErrOrStderr()
		report, err := bench.RunSnapshots(command.Context(), layoutOptions, options, *snapshotCount)
		return printBenchReport(command, report, err, *isJSON)
	}
	return command
}
