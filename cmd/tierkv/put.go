package main

import (
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

func newPutCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "put KEY [VALUE]",
		Short: "Set a key's value",
		Example: `  tierkv put greeting hello
  tierkv put photo --file photo.jpg
  tierkv put --hex 00ff 0102
  tierkv put balance -- -5`,
		Args: cobra.RangeArgs(1, 2),
	}
	flags, encoding, condition := addClientFlags(command, shortTimeout), addHexFlag(command), addConditionFlags(command)
	path := command.Flags().StringP("file", "f", "", "read the value's raw bytes from this `path`; - is standard input")
	command.Flags().BoolVar(&condition.isAbsent, "if-absent", false, "write only if the key has no value; otherwise exit with 1")
	command.Flags().IntVar(&condition.versionSize, "if-newer", 0,
		"write only if the key has no value, or the first `N` bytes of the new value sort after its own; otherwise exit with 1")
	command.MarkFlagsMutuallyExclusive("if-absent", "if-present", "if-value", "if-newer")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		request := kv.Request{Kind: kv.KindPut}
		if request.Key, err = encoding.decodeArgument("KEY", arguments[0]); err != nil {
			return err
		}
		switch hasValue := len(arguments) == 2; {
		case hasValue == (*path != ""):
			return newUsageError("expected either VALUE or --file")
		case hasValue:
			request.Value, err = encoding.decodeArgument("VALUE", arguments[1])
		default:
			ctx, cancel := flags.newStreamContext(command)
			defer cancel()
			request.Value, err = runInterruptibly(ctx, 0, func() ([]byte, error) { return readValue(*path, command.InOrStdin()) })
		}
		if err != nil {
			return err
		}
		if err := condition.applyTo(&request, command, encoding); err != nil {
			return err
		}
		return runRequest(command, flags, request, printWriteResult)
	}
	return command
}

func readValue(path string, input io.Reader) ([]byte, error) {
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, newUsageError("--file: %w", err)
		}
		defer file.Close()
		input = file
	}
	value, err := io.ReadAll(io.LimitReader(input, kv.MaxValueSize+1))
	if err != nil {
		return nil, newUsageError("--file: %w", err)
	}
	if len(value) > kv.MaxValueSize {
		return nil, newUsageError("--file %s: value has more than %d bytes", path, kv.MaxValueSize)
	}
	return value, nil
}
