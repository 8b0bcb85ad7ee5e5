package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
)

func newScanCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "scan",
		Short: "Print keys and values in order",
		Long: `Print keys and values in order, one tab-separated pair a line. Anything that is not printable text is quoted.
Each key is read linearizably, but the output is one instant only with --snapshot.`,
		Example: `  tierkv scan --prefix m/0042/
  tierkv scan --start a --end b --reverse --limit 10 --json`,
		Args: cobra.NoArgs,
	}
	flags, encoding := addClientFlags(command, noTimeout), addHexFlag(command)
	var options router.ScanOptions
	prefix := command.Flags().String("prefix", "", "only the keys that start with this `key`")
	start := command.Flags().String("start", "", "first `key`, inclusive")
	end := command.Flags().String("end", "", "last `key`, exclusive")
	command.Flags().IntVar(&options.Limit, "limit", 0, "the most entries to print; 0 means all")
	command.Flags().BoolVar(&options.IsReverse, "reverse", false, "print descending keys")
	addSnapshotFlag(command)
	command.MarkFlagsMutuallyExclusive("prefix", "start")
	command.MarkFlagsMutuallyExclusive("prefix", "end")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		prefixKey, prefixErr := encoding.decodeArgument("--prefix", *prefix)
		startKey, startErr := encoding.decodeArgument("--start", *start)
		endKey, endErr := encoding.decodeArgument("--end", *end)
		if err := errors.Join(prefixErr, startErr, endErr); err != nil {
			return err
		}
		if options.Span, err = router.NewScanSpan(prefixKey, startKey, endKey); err != nil {
			return err
		}
		if options.Limit < 0 {
			return newUsageError("--limit is %d, expected 0 or more", options.Limit)
		}
		return flags.runWithRouter(command, func(current invocation) error { return printScan(command, current, options, encoding) })
	}
	return command
}

func printScan(command *cobra.Command, current invocation, options router.ScanOptions, encoding *hexFlag) error {
	execute, err := newRequestExecutor(command, current)
	if err != nil {
		return err
	}
	output := bufio.NewWriterSize(current.output, 64<<10)
	fetchPage := func(_ context.Context, request kv.Request) kv.Response {
		return execute(request, current.getStepDeadline())
	}
	for entry, err := range rpc.Scan(command.Context(), options, fetchPage) {
		switch {
		case err != nil:
			err = fmt.Errorf("scan: %w", err)
		case current.isJSON:
			err = printEntryJSON(output, entry.Key, entry.Value)
		default:
			err = printEntryText(output, entry.Key, entry.Value, encoding)
		}
		if err != nil {
			return cmp.Or(output.Flush(), err)
		}
	}
	return output.Flush()
}
