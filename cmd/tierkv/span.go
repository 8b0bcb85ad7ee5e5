package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// spanFlags select the ranges that overlap --start and --end.
type spanFlags struct {
	start, end string
	encoding   *hexFlag
}

func addSpanFlags(command *cobra.Command) *spanFlags {
	flags := &spanFlags{encoding: addHexFlag(command)}
	command.Flags().StringVar(&flags.start, "start", "", "only the ranges that hold keys from this `key` on")
	command.Flags().StringVar(&flags.end, "end", "", "only the ranges that hold keys before this `key`")
	return flags
}

func (f *spanFlags) getSpan() (keyspace.Span, error) {
	start, startErr := f.encoding.decodeArgument("--start", f.start)
	end, endErr := f.encoding.decodeArgument("--end", f.end)
	if err := errors.Join(startErr, endErr); err != nil {
		return keyspace.Span{}, err
	}
	return router.NewScanSpan(nil, start, end)
}

// setRunFunction makes command parse the span, connect to the cluster and call run.
func (f *spanFlags) setRunFunction(command *cobra.Command, flags *clientFlags, run func(invocation, keyspace.Span) error) {
	command.RunE = func(command *cobra.Command, _ []string) error {
		span, err := f.getSpan()
		if err != nil {
			return err
		}
		return flags.runWithRouter(command, func(current invocation) error { return run(current, span) })
	}
}

// spanJSON is the JSON form of a span. An empty end means no upper bound.
type spanJSON struct {
	Start    *string `json:"start,omitempty"`
	StartHex string  `json:"start_hex,omitempty"`
	End      *string `json:"end,omitempty"`
	EndHex   string  `json:"end_hex,omitempty"`
}

func newSpanJSON(span keyspace.Span) (encoded spanJSON) {
	encoded.Start, encoded.StartHex = encodeJSONBytes(span.Start)
	encoded.End, encoded.EndHex = encodeJSONBytes(span.End)
	return encoded
}
