package main

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/operations/verify"
)

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify",
		Short: "Compare replicas and check every referenced object",
		Long: `Compare the replicas of each range at one log index, and read every referenced table from the bucket.
A damaged object is rebuilt if a replica still has a hot copy of its data. Without a lower bound, each node also reads its WAL and checkpoints.

The exit code is 1 if anything was wrong, even if it has been repaired, and 3 if a replica or the bucket could not be checked.`,
		Args: cobra.NoArgs,
	}
	flags, bounds := addClientFlags(command, noTimeout), addSpanFlags(command)
	var options verify.Options
	command.Flags().BoolVar(&options.AcceptsUnverifiedCopies, "accept-unverified-copies", false,
		"rebuild a damaged object even from hot copies of release 0.4, which may lack writes; prefer restoring the object")
	bounds.setRunFunction(command, flags, func(current invocation, span keyspace.Span) error {
		report, checkErr := verify.CheckSpanWithOptions(current.router, span, options, current.deadline)
		if err := printVerifyReport(current, report, checkErr == nil); err != nil {
			return err
		}
		return getVerifyError(report, checkErr)
	})
	return command
}

func getVerifyError(report verify.Report, checkErr error) error {
	faults := slices.DeleteFunc(slices.Clone(report.Problems), func(p verify.Problem) bool { return !p.IsFault() })
	switch {
	case len(faults) > 0 && checkErr != nil:
		return newCheckError("verify found %s and did not finish: %w", english.Plural(len(faults), "problem", ""), checkErr)
	case len(faults) > 0:
		return newCheckError("verify found %s; the first is %s", english.Plural(len(faults), "problem", ""), faults[0])
	case checkErr != nil:
		return fmt.Errorf("verify did not finish: %w", checkErr)
	case len(report.Problems) > 0:
		return fmt.Errorf("verify could not compare %d replicas", len(report.Problems))
	}
	return nil
}

type problemJSON struct {
	Kind    verify.ProblemKind `json:"kind"`
	RangeID keyspace.RangeID   `json:"range_id"`
	spanJSON
	NodeID     keyspace.NodeID `json:"node_id,omitempty"`
	Object     string          `json:"object,omitempty"`
	Detail     string          `json:"detail"`
	IsRepaired bool            `json:"repaired"`
}

type verifyJSON struct {
	IsOK           bool          `json:"ok"`
	RangeCount     int           `json:"ranges"`
	ReferenceCount int           `json:"references"`
	ColdBytes      int64         `json:"cold_bytes"`
	Problems       []problemJSON `json:"problems"`
}

func printVerifyReport(current invocation, report verify.Report, isComplete bool) error {
	if current.isJSON {
		output := verifyJSON{isComplete && len(report.Problems) == 0, report.RangeCount, report.ReferenceCount, report.ColdBytes, []problemJSON{}}
		for _, p := range report.Problems {
			output.Problems = append(output.Problems, problemJSON{p.Kind, p.RangeID, newSpanJSON(p.Span), p.NodeID, p.Object, p.Detail, p.IsRepaired})
		}
		return printJSON(current.output, output)
	}
	for _, problem := range report.Problems {
		if _, err := fmt.Fprintln(current.output, problem); err != nil {
			return err
		}
	}
	_, err := fmt.Fprintf(current.output, "checked %s and %s (%s): %s\n", english.Plural(report.RangeCount, "range", ""),
		english.Plural(report.ReferenceCount, "table reference", ""), formatSize(report.ColdBytes), english.Plural(len(report.Problems), "problem", ""))
	return err
}
