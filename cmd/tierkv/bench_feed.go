package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/devtools/bench"
)

func newBenchFeedCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "feed",
		Short: "Measure the cost and the lag of a change feed of all keys",
		Long: `Start three temporary nodes, and write the meters' reports at a fixed rate: without a feed, with a feed but no consumer,
with a consumer that catches up and then follows, and after a node is killed. The consumer checks every change.`,
		Example: `  tierkv bench feed
  tierkv bench feed --unpinned --rate 20000 --ranges 300 --duration 10s --warmup 5s`,
		Args: cobra.NoArgs,
	}
	var options bench.Options
	flags, getLayoutOptions := command.Flags(), addLayoutFlags(command)
	flags.IntVar(&options.Rate, "rate", 667_000, "`puts` per second")
	flags.IntVar(&options.MeterCount, "meters", 4_000_000, "`number` of meters")
	flags.IntVar(&options.RangeCount, "ranges", 12_000, "`number` of ranges")
	flags.DurationVar(&options.Duration, "duration", 30*time.Second, "length of each phase")
	flags.DurationVar(&options.Warmup, "warmup", time.Minute, "time of load before the first phase")
	isJSON := flags.Bool("json", false, "print the report as one line of JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		layoutOptions, err := getLayoutOptions()
		if err != nil {
			return err
		}
		options.Progress = command.ErrOrStderr()
		report, err := bench.RunFeed(command.Context(), layoutOptions, options)
		return printBenchReport(command, report, err, *isJSON)
	}
	return command
}
