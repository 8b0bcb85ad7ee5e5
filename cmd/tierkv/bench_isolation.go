package main

import (
	"runtime"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/devtools/bench"
)

func newBenchIsolationCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "isolation [JOB...]",
		Short: "Measure how batch jobs slow the smart-meter workload",
		Long: `Run the smart-meter workload on a temporary cluster in the dense layout, alone and then beside each job,
and compare put and hot get p99. Each job then runs briefly on the idle cluster. Every read is checked.
The jobs are ` + strings.Join(bench.ListBatchJobNames(), ", ") + ".",
	}
	var options bench.IsolationOptions
	getLayoutOptions, flags := addLayoutFlags(command), command.Flags()
	isJSON := flags.Bool("json", false, "print the report as one line of JSON")
	memoryLimit := flags.String("memory-limit", "4GiB", "memory limit of each node, as a `size`")
	flags.IntVar(&options.Rate, "rate", 200_000, "offered load in `puts` per second; use half of the cluster's peak")
	flags.DurationVar(&options.Duration, "duration", 10*time.Second, "length of each window")
	flags.DurationVar(&options.Warmup, "warmup", 2*time.Second, "time under load before each window")
	flags.IntVar(&options.MeterCount, "meters", bench.DefaultMeterCount, "`number` of meters")
	flags.IntVar(&options.RangeCount, "ranges", 0, "`number` of ranges (default: 12,000 per 40 million meters)")
	flags.IntVar(&options.TieredMeterCount, "tiered-meters", 12_000, "`number` of meters with a preloaded day")
	flags.Uint64Var(&options.Seed, "seed", 0, "`seed` of the workload (default: random)")
	command.RunE = func(command *cobra.Command, names []string) error {
		layoutOptions, err := getLayoutOptions()
		if err != nil {
			return err
		}
		limit, err := parseLimit("--memory-limit", *memoryLimit, minMemoryLimit)
		if err != nil {
			return newUsageError("%w", err)
		}
		options.JobNames, options.MemoryLimit, options.Progress = names, limit, command.ErrOrStderr()
		defer runtime.KeepAlive(reserveGeneratorHeap(options.Rate))
		report, err := bench.RunIsolation(command.Context(), layoutOptions, options)
		return printBenchReport(command, report, err, *isJSON)
	}
	return command
}
