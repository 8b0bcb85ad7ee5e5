package main

import (
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/devtools/bench"
)

func newBenchShapesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "shapes [SHAPE...]",
		Short: "Measure kinds of traffic other than the smart-meter workload",
		Long: `Run each shape, or all of them, on three fresh temporary nodes with 4 pinned cores each. Every read is checked.
The shapes are ` + strings.Join(bench.ListShapeNames(), ", ") + ".",
	}
	var options bench.Options
	getLayoutOptions := addLayoutFlags(command)
	isJSON := command.Flags().Bool("json", false, "print the report as one line of JSON")
	command.Flags().DurationVar(&options.Duration, "duration", 10*time.Second, "length of each measurement")
	command.RunE = func(command *cobra.Command, names []string) error {
		layoutOptions, err := getLayoutOptions()
		if err != nil {
			return err
		}
		options.Progress = command.ErrOrStderr()
		report, err := bench.RunShapes(command.Context(), layoutOptions, options, names)
		return printBenchReport(command, report, err, *isJSON)
	}
	return command
}
