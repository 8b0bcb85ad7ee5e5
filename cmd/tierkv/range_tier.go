package main

import (
	"fmt"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

func newRangeTierCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "tier",
		Short: "Upload ranges to object storage now",
		Long:  "Upload every acknowledged write of the selected ranges to object storage. By default all ranges are selected.",
		Args:  cobra.NoArgs,
	}
	shouldEvict := command.Flags().Bool("evict", false, "also drop the hot copies and cached blocks on all replicas")
	setSpanOperation(command, "tiered", func(current invocation, span keyspace.Span) (int, error) {
		return tiering.TierSpan(current.router, span, *shouldEvict, current.deadline)
	})
	return command
}

func newRangeCompactCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "compact",
		Short: "Rewrite the cold data of ranges into one run each",
		Long: `Rewrite all cold data of each selected range into one new run, without overwritten values and tombstones.
By default all ranges are selected. The old objects remain until garbage collection deletes them.`,
		Args: cobra.NoArgs,
	}
	setSpanOperation(command, "compacted", func(current invocation, span keyspace.Span) (int, error) {
		return tiering.CompactSpan(current.router, span, current.deadline)
	})
	return command
}

// setSpanOperation makes command run an operation on the ranges of a span, and print how many there were.
func setSpanOperation(command *cobra.Command, pastTense string, run func(invocation, keyspace.Span) (rangeCount int, err error)) {
	flags, bounds := addClientFlags(command, noTimeout), addSpanFlags(command)
	bounds.setRunFunction(command, flags, func(current invocation, span keyspace.Span) error {
		rangeCount, err := run(current, span)
		if err != nil {
			return fmt.Errorf("range %s: %w", command.Name(), err)
		}
		if current.isJSON {
			return printJSON(current.output, map[string]int{"ranges": rangeCount})
		}
		_, err = fmt.Fprintf(current.output, "%s %s\n", pastTense, english.Plural(rangeCount, "range", ""))
		return err
	})
}
