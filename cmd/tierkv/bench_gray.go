package main

import (
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/bench"
)

func newBenchGrayCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "gray-failure [FAULT...]",
		Short: "Measure how one degraded node of six slows requests",
		Long: `For each fault, run puts, hot and cold gets and RESP commands on a temporary cluster of six nodes, and compare
the p99 from 3 s after the start of the fault with the healthy one. Every read is checked, and every put is read back.
The faults are ` + strings.Join(bench.ListGrayFaultNames(), ", ") + `. They need Linux, and disk needs
the right to attach strace to a node. Proxies use the 100 ports after those of the cluster.`,
	}
	var options bench.GrayOptions
	getLayoutOptions, flags := addLayoutFlags(command), command.Flags()
	isJSON := flags.Bool("json", false, "print the report as one line of JSON")
	flags.IntVar(&options.Rate, "rate", 200_000, "offered load in `puts` per second; use half of the cluster's peak")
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
