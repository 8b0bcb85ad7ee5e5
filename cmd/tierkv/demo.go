package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/devtools/bench"
)

func newDemoCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "demo",
		Short: "Run a small checked workload on a temporary cluster while a node is killed",
		Long: `Start three nodes and s3sim in a temporary directory, and run a small version of 'bench meters': replicated writes,
uploads, evictions, tiered reads, splits and merges. One node is killed and restarted under load. Every read is checked.
The directory is removed afterwards. The exit code is 1 if an answer was wrong or an operation failed.`,
		Args: cobra.NoArgs,
	}
	isJSON := command.Flags().Bool("json", false, "print the report as one line of JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		program, err := os.Executable()
		if err != nil {
			return err
		}
		report, err := bench.RunDemo(command.Context(), program, bench.Options{Progress: command.ErrOrStderr()})
		if err := printBenchReport(command, report, err, *isJSON); err != nil {
			return err
		}
		if report.ErrorCount > 0 {
			return newCheckError("%d operations failed", report.ErrorCount)
		}
		return nil
	}
	return command
}
