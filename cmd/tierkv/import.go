package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/importapi"
)

func newImportCommand() *cobra.Command {
	return newGroupCommand("import", "Load files straight into the cold tier",
		newImportRunCommand(), newImportBeginCommand(), newImportStatusCommand(), newImportFinishCommand(), newImportAbortCommand())
}

// addImportPrefixFlag returns a function that decodes --prefix.
func addImportPrefixFlag(command *cobra.Command, isRequired bool) func() (keyspace.Key, error) {
	encoding, text := addHexFlag(command), command.Flags().String("prefix", "", "the `key` with which all imported keys start; it identifies the import")
	return func() (keyspace.Key, error) {
		if isRequired && !command.Flags().Changed("prefix") {
			return "", newUsageError("--prefix is missing; '' means all keys")
		}
		prefix, err := encoding.decodeArgument("--prefix", *text)
		if err == nil && len(prefix) > kv.MaxKeySize {
			err = newUsageError("--prefix has %d bytes, expected at most %d", len(prefix), kv.MaxKeySize)
		}
		return keyspace.Key(prefix), err
	}
}

func addDeletedKeysFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("allow-deleted-keys", false, "accept that the import can revive every key of its files that was erased before it began")
}

func newImportClient(current invocation) importapi.Client {
	return importapi.Client{Router: current.router, Deadline: current.deadline, CheckCanceled: current.streamContext.Err}
}

func newImportStepCommand(use, short string, isPrefixRequired bool, run func(invocation, keyspace.Key) error) *cobra.Command {
	command := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs}
	flags, getPrefix := addClientFlags(command, noTimeout), addImportPrefixFlag(command, isPrefixRequired)
	command.RunE = func(command *cobra.Command, _ []string) error {
		prefix, err := getPrefix()
		if err != nil {
			return err
		}
		return flags.runWithRouter(command, func(current invocation) error {
			if err := run(current, prefix); err != nil {
				return fmt.Errorf("import %s: %w", command.Name(), err)
			}
			return nil
		})
	}
	return command
}

func newImportBeginCommand() *cobra.Command {
	var allowsDeletedKeys *bool
	const short = "Remember deletions under a prefix until its import ends, so that no run can revive a key"
	command := newImportStepCommand("begin --prefix P", short, true, func(current invocation, prefix keyspace.Key) error {
		if err := newImportClient(current).BeginImport(importapi.Options{Prefix: prefix, AllowsDeletedKeys: *allowsDeletedKeys}); err != nil {
			return err
		}
		fmt.Fprintln(current.errorOutput, "The import is open until one `import run` succeeds; add --keep-open to each run that is not the last.")
		return printWriteResult(current, kv.Response{})
	})
	allowsDeletedKeys = addDeletedKeysFlag(command)
	return command
}

func newImportFinishCommand() *cobra.Command {
	const short = "End an import that runs with --keep-open have loaded, unless it has failed or a run is unfinished"
	return newImportEndCommand("finish --prefix P", short, importapi.Client.FinishImport)
}

func newImportAbortCommand() *cobra.Command {
	return newImportEndCommand("abort --prefix P", "End an open import; the rows that it has loaded stay", importapi.Client.AbortImport)
}

func newImportEndCommand(use, short string, endImport func(importapi.Client, keyspace.Key) (wasOpen bool, _ error)) *cobra.Command {
	return newImportStepCommand(use, short, true, func(current invocation, prefix keyspace.Key) error {
		if wasOpen, err := endImport(newImportClient(current), prefix); err != nil {
			return err
		} else if !wasOpen {
			return newCheckError("no import of prefix %q is open", prefix)
		}
		return printWriteResult(current, kv.Response{})
	})
}

type importStatusJSON struct {
	Prefix           *string `json:"prefix,omitempty"`
	PrefixHex        string  `json:"prefix_hex,omitempty"`
	RangeCount       int     `json:"ranges"`
	LoadedRangeCount int     `json:"ranges_with_rows"`
	State            string  `json:"state"`
}

func newImportStatusCommand() *cobra.Command {
	return newImportStepCommand("status [--prefix P]", "List the open imports", false, func(current invocation, prefix keyspace.Key) error {
		status, err := newImportClient(current).GetStatus(prefix)
		if err != nil {
			return err
		}
		encoded, rows := []importStatusJSON{}, [][]any{{"PREFIX", "RANGES", "WITH ROWS", "STATE"}}
		for _, summary := range status.ListSummaries() {
			row := importStatusJSON{RangeCount: summary.RangeCount, LoadedRangeCount: summary.LoadedRangeCount, State: summary.State}
			row.Prefix, row.PrefixHex = encodeJSONBytes(summary.Prefix)
			encoded, rows = append(encoded, row), append(rows, []any{formatBytes(summary.Prefix), row.RangeCount, row.LoadedRangeCount, row.State})
		}
		if current.isJSON {
			return printJSON(current.output, encoded)
		}
		return printTable(current.output, rows)
	})
}
