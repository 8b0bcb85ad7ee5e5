package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/devtools/bench"
)

func newBenchPeakCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "peak",
		Short: "Measure what automatic splits and merges cost as load rises and falls",
		Long: `Run the smart-meter workload on a temporary cluster: 10 s at a third of --rate, a peak at --rate, and a
night at an eighth. Repeat it with auto_split=false, and compare put p99 of every 10 s. Every read is checked.
merge_delay is 2s unless --set changes it.`,
		Args: cobra.NoArgs,
	}
	var options bench.PeakOptions
	getLayoutOptions, flags := addLayoutFlags(command), command.Flags()
	isJSON := flags.Bool("json", false, "print the report as one line of JSON")
	flags.IntVar(&options.Rate, "rate", 0, "`puts` per second at the peak (default: 2.6 times split_load for each range)")
	flags.DurationVar(&options.Duration, "duration", 40*time.Second, "length of the peak, in multiples of 10s")
	flags.DurationVar(&options.NightDuration, "night", 30*time.Second, "length of the night, in multiples of 10s")
	flags.IntVar(&options.NodeCount, "nodes", 6, "`number` of nodes")
	flags.IntVar(&options.NodeCoreCount, "node-cores", 4, "`number` of cores to which each node is pinned")
	flags.IntVar(&options.RangeCount, "ranges", 120, "initial `number` of ranges")
	flags.IntVar(&options.MeterCount, "meters", bench.DefaultMeterCount, "`number` of meters")
	flags.IntVar(&options.TieredMeterCount, "tiered-meters", 480, "`number` of meters with a preloaded day")
	flags.Uint64Var(&options.Seed, "seed", 0, "`seed` of the workload (default: random)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		layoutOptions, err := getLayoutOptions()
		if err != nil {
			return err
		}
		options.Progress = command.ErrOrStderr()
		report, err := bench.RunPeak(command.Context(), layoutOptions, options)
		return printBenchReport(command, report, err, *isJSON)
	}
	return command
}
