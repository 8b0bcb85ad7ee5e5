package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/router"
)

func newScanCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "scan",
		Short: "Print keys and values in order",
		Long: `Print keys and values in order, one tab-separated pair a line. Anything that is not printable text is quoted.
Each key is read linearizably, but the output is not a snapshot.`,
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
		return flags.runWithRouter(command, func(current invocation) error { return printScan(current, options, encoding) })
	}
	return command
}

func printScan(current invocation, options router.ScanOptions, encoding *hexFlag) error {
	output := bufio.NewWriterSize(current.output, 64<<10)
	fetchPage := func(request kv.Request) kv.Response {
		return current.router.Execute(request, current.getStepDeadline())
	}
	for entry, err := range router.Scan(options, fetchPage) {
		switch {
		case err != nil:
			err = fmt.Errorf("scan: %w", err)
		case current.isJSON:
			err = printJSON(output, newEntryJSON(entry.Key, entry.Value))
		default:
			_, err = fmt.Fprintf(output, "%s\t%s\n", encoding.formatBytes(entry.Key), encoding.formatBytes(entry.Value))
		}
		if err != nil {
			return cmp.Or(output.Flush(), err)
		}
	}
	return output.Flush()
}
