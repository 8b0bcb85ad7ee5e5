package main

import (
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
)

func TestCompletionFollowsOnlyPrintedProgress(t *testing.T) {
	var errorOutput strings.Builder
	printer, startTime := progressPrinter{command: &cobra.Command{}}, time.Unix(1, 0)
	printer.command.SetErr(&errorOutput)
	printer.printCompletion()
	printer.printProgress("first", startTime)
	printer.printProgress("too early", startTime.Add(progressInterval/2))
	printer.printProgress("first", startTime.Add(progressInterval))
	printer.printProgress("second", startTime.Add(progressInterval))
	printer.printCompletion()
	if expected := "first\nsecond\ndone\n"; errorOutput.String() != expected {
		t.Errorf("standard error is %q, expected %q", errorOutput.String(), expected)
	}
}
