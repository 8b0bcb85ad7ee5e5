package main

import (
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/devtools/bench"
)

func newBenchDepthCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "depth",
		Short: "Measure the cost of reads in a range with a long cold history",
		Long: `Build half a year of meter readings as real tables, and restore them as one range on three temporary nodes
with that range's share of a node's memory and caches. Measure gets, scans of a day and of a month, and scans of the
latest ten readings. Every answer is checked. The directory needs --size and 2 GB more.`,
		Example: `  tierkv bench depth
  tierkv bench depth --size 33GB --data-dir /var/tmp`,
		Args: cobra.NoArgs,
	}
	var options bench.DepthOptions
	flags := command.Flags()
	isJSON := flags.Bool("json", false, "print the report as one line of JSON")
	size := flags.String("size", "1GB", "the range's cold `bytes`, which set the number of meters")
	flags.IntVar(&options.Rate, "rate", 8000, "`gets` per second; the scans run at fixed shares of it")
	flags.DurationVar(&options.Duration, "duration", 10*time.Second, "length of each measurement")
	flags.IntVar(&options.NodeCoreCount, "node-cores", 0,
		"pin each node to this `number` of CPUs; the reference node has 1 (default: all processes share all CPUs)")
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the data and the reads (default random)")
	flags.StringVar(&options.ParentDirectory, "data-dir", "",
		"parent `directory` of the cluster's temporary one (default $TMPDIR)")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if options.Size, err = parseLimit("--size", *size, 1); err != nil {
			return err
		}
		if options.Program, err = os.Executable(); err != nil {
			return err
		}
		options.Progress = command.ErrOrStderr()
		report, err := bench.RunDepth(command.Context(), options)
		return printBenchReport(command, report, err, *isJSON)
	}
	return command
}
