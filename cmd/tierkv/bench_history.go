package main

import (
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/devtools/bench"
)

func newBenchHistoryCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "history [PHASE...]",
		Short: "Measure the size of realistic readings in the bucket, and the speed of their scans",
		Long: `For each size, start three temporary nodes with s3sim at a latency of p50 30 ms and p99 150 ms, and tier generated readings.
Then read them through the Go client, gRPC and the command line, and check every row.

The phases are ` + strings.Join(bench.ListHistoryPhaseNames(), ", ") + `.`,
		Example: `  tierkv bench history
  tierkv bench history --unpinned --meters 60 --encoding protobuf go-all cli-all`,
	}
	var options bench.HistoryOptions
	flags, getLayoutOptions := command.Flags(), addLayoutFlags(command)
	flags.IntSliceVar(&options.MeterCounts, "meters", []int{120, 1200}, "comma-separated `numbers` of meters, one for each data set")
	flags.IntVar(&options.DayCount, "days", 30, "`number` of days with 720 readings per meter")
	flags.IntVar(&options.UploadCount, "uploads", 8, "`number` of parts in which the readings are tiered")
	flags.StringVar(&options.Encoding, "encoding", "json", "`format` of the values: json, cbor, protobuf, fixed, or signed for JSON with a digest")
	flags.IntVar(&options.Rate, "rate", 333_000, "`puts` per second in the phase go-isolation")
	flags.DurationVar(&options.Duration, "duration", 5*time.Second, "time for which each phase starts reads")
	flags.Uint64Var(&options.Seed, "seed", 0, "`seed` of the readings (default: random)")
	isJSON := flags.Bool("json", false, "print the report as one line of JSON")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		layoutOptions, err := getLayoutOptions()
		if err != nil {
			return err
		}
		if options.Program, err = os.Executable(); err != nil {
			return err
		}
		options.PhaseNames, options.Progress = arguments, command.ErrOrStderr()
		report, err := bench.RunHistory(command.Context(), layoutOptions, options)
		return printBenchReport(command, report, err, *isJSON)
	}
	return command
}
