package main

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

func newDeleteRangeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delete-range (--prefix P | [--start A] --end B)",
		Short: "Remove all keys of a span",
		Long: `Remove all keys of a span, at a cost that does not depend on their number.
The deletion is atomic within each range. After exit code 4, repeat the command to finish it.`,
		Example: `  tierkv delete-range --prefix m/0042/
  tierkv delete-range --start m/0042/ --end m/0042/2024`,
		Args: cobra.NoArgs,
	}
	flags, parseSpan := addClientFlags(command, noTimeout), addBoundedSpanFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		span, err := parseSpan()
		if err != nil {
			return err
		}
		return flags.runWithRouter(command, func(current invocation) error {
			execute := func(request kv.Request) kv.Response {
				return current.router.Execute(request, current.getStepDeadline())
			}
			if err := current.router.DeleteRange(span, execute); err != nil {
				return fmt.Errorf("delete %s: %w", span, err)
			}
			return printWriteResult(current, kv.Response{})
		})
	}
	return command
}

// addBoundedSpanFlags adds the flags of a command that destroys the keys of a span, and so has no default for them.
func addBoundedSpanFlags(command *cobra.Command) (parseSpan func() (keyspace.Span, error)) {
	encoding := addHexFlag(command)
	prefix := command.Flags().String("prefix", "", "the keys that start with this `key`")
	start := command.Flags().String("start", "", "first `key`, inclusive")
	end := command.Flags().String("end", "", "last `key`, exclusive")
	return func() (keyspace.Span, error) {
		prefixKey, prefixErr := encoding.decodeArgument("--prefix", *prefix)
		startKey, startErr := encoding.decodeArgument("--start", *start)
		endKey, endErr := encoding.decodeArgument("--end", *end)
		if err := errors.Join(prefixErr, startErr, endErr); err != nil {
			return keyspace.Span{}, err
		}
		// An unset shell variable must not widen the span.
		for _, name := range []string{"prefix", "start", "end"} {
			if flag := command.Flag(name); flag.Changed && flag.Value.String() == "" {
				return keyspace.Span{}, newUsageError("--%s is empty; give it a key or leave it out", name)
			}
		}
		return router.NewDeleteSpan(prefixKey, startKey, endKey)
	}
}

// getStepDeadline returns the deadline of one request of a command that makes many.
func (i invocation) getStepDeadline() time.Time {
	return cmp.Or(i.deadline, time.Now().Add(shortTimeout))
}
