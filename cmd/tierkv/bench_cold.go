package main

import (
	"context"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/devtools/bench"
)

func newBenchColdCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cold",
		Short: "Measure the object requests of tiered reads, uncached and across a failover",
		Long: `Start three temporary nodes, with s3sim at a latency of p50 30 ms and p99 150 ms, and preload the smart-meter history.
Measure uncached gets and scans. Then read history by Zipf, fail the node that serves the most reads, and compare the GET rate
and the read latency with their earlier values. Every answer is checked.

With --endpoints and --s3-endpoint, measure the history that 'bench meters' left on a running cluster instead.
The command then overwrites keys under m/, changes block_cache_size for a while, and prints which node to fail when.`,
		Example: `  tierkv bench cold
  tierkv bench cold --set hedge_reads=false --set warm_replicas=false
  tierkv bench cold --endpoints A:7401 --s3-endpoint http://S1:7400,http://S2:7400`,
		Args: cobra.NoArgs,
	}
	var options bench.ColdOptions
	flags, assignments := command.Flags(), addSetFlag(command)
	connection := addClientFlags(command, noTimeout)
	flags.Lookup("endpoints").Usage = "comma-separated `addresses` of a running cluster (default: a temporary cluster)"
	objectStores := flags.StringSlice("s3-endpoint", nil, "comma-separated `URLs` of that cluster's s3sim servers")
	flags.IntVar(&options.Rate, "rate", 5000, "history `reads` per second around the failure")
	flags.DurationVar(&options.Duration, "duration", 10*time.Second, "length of each measurement")
	flags.DurationVar(&options.Warmup, "warmup", time.Minute, "time under load before the failure")
	flags.Float64Var(&options.ZipfExponent, "zipf-exponent", 1.25, "skew of the reads over the tiered meters, above 1; it sets the hit ratio")
	flags.BoolVar(&options.ShouldPause, "pause", false, "fail the node with SIGSTOP instead of SIGKILL")
	flags.StringVar(&options.ParentDirectory, "data-dir", "", "parent `directory` of the cluster's temporary one (default $TMPDIR)")
	addDataSetFlags(command, &options.Options)
	command.MarkFlagsRequiredTogether("endpoints", "s3-endpoint")
	for _, name := range []string{"set", "pause", "data-dir"} {
		command.MarkFlagsMutuallyExclusive("endpoints", name)
	}
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		options.Progress = command.ErrOrStderr()
		if flags.Changed("endpoints") {
			return runBenchClient(command, connection, func(ctx context.Context, current invocation) error {
				endpoints := current.router.GetEndpoints()
				report, err := bench.RunColdOnCluster(ctx, endpoints, current.credentials, *objectStores, options)
				return printBenchReport(command, report, err, current.isJSON)
			})
		}
		if options.Settings, err = parseDistinctAssignments(*assignments); err != nil {
			return newUsageError("--set: %w", err)
		}
		if options.Program, err = os.Executable(); err != nil {
			return err
		}
		if flags.Changed("timeout") {
			return newUsageError("--timeout requires --endpoints")
		}
		report, err := bench.RunCold(command.Context(), options)
		return printBenchReport(command, report, err, connection.isJSON)
	}
	return command
}
