package main

import (
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/devtools/bench"
)

const grayRateUsage = "offered load in `puts` per second; use half of the cluster's peak"

func newBenchGrayCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "gray-failure [FAULT...]",
		Short: "Measure how one degraded node of six slows requests",
		Long: `For each fault, run puts, hot and cold gets and RESP commands on a temporary cluster of six nodes, and compare
the p99 from 3 s after the start of the fault with the healthy one. Every read is checked, and every put is read back.
The faults are ` + strings.Join(bench.ListGrayFaultNames(), ", ") + `; the default is all but none.
They need Linux, and disk needs 5.19 or later. Proxies use the 100 ports after those of the cluster.`,
		Args: cobra.ArbitraryArgs,
	}
	command.AddCommand(newBenchGrayExternalCommand())
	var options bench.GrayOptions
	getLayoutOptions, flags := addLayoutFlags(command), command.Flags()
	isJSON := flags.Bool("json", false, "print the report as one line of JSON")
	flags.IntVar(&options.Rate, "rate", 200_000, grayRateUsage)
	flags.DurationVar(&options.Duration, "duration", 10*time.Second, "length of each window")
	command.RunE = func(command *cobra.Command, names []string) error {
		layoutOptions, err := getLayoutOptions()
		if err != nil {
			return err
		}
		options.FaultNames, options.Progress = names, command.ErrOrStderr()
		report, err := bench.RunGrayFailures(command.Context(), layoutOptions, options)
		return printBenchReport(command, report, err, *isJSON)
	}
	return command
}

func newBenchGrayExternalCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "external",
		Short: "Measure a fault that you inject into a running cluster",
		Long: `Apply the same load to a new cluster without TLS, with auto_split and auto_merge off. Start one fault meanwhile,
and keep it until the load ends. Its start is inferred from the slow seconds before the status names it.
The load overwrites keys under g/, so never run it on a cluster that holds real data.`,
		Args: cobra.NoArgs,
	}
	var options bench.ExternalGrayOptions
	clientFlags, flags := addClientFlags(command, noTimeout), command.Flags()
	flags.StringSliceVar(&options.RESPAddresses, "resp-endpoints", nil, "comma-separated RESP `addresses` (required)")
	flags.IntVar(&options.Rate, "rate", 200_000, grayRateUsage)
	flags.DurationVar(&options.Duration, "duration", 20*time.Second, "least length of each window")
	flags.DurationVar(&options.MaxDuration, "max-duration", 2*time.Minute, "length of the load if no fault is named")
	command.RunE = func(command *cobra.Command, _ []string) error {
		options.Progress = command.ErrOrStderr()
		return runBenchClient(command, clientFlags, func(ctx context.Context, current invocation) error {
			options.Endpoints = current.router.GetEndpoints()
			report, err := bench.RunExternalGrayFailure(ctx, options)
			return printBenchReport(command, report, err, current.isJSON)
		})
	}
	return command
}
