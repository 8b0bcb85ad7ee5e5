package main

import (
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

func newGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "get KEY",
		Short: "Print a key's value and a newline",
		Example: `  tierkv get greeting
  tierkv get photo --output photo.jpg`,
		Args: cobra.ExactArgs(1),
	}
	flags, encoding := addClientFlags(command, shortTimeout), addHexFlag(command)
	path := command.Flags().StringP("output", "o", "", "write the value's raw bytes, without a newline, to this `path`; - is standard output")
	addSnapshotFlag(command)
	command.MarkFlagsMutuallyExclusive("output", "json")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		key, err := encoding.decodeArgument("KEY", arguments[0])
		if err != nil {
			return err
		}
		return runRequest(command, flags, kv.Request{Kind: kv.KindGet, Key: key}, func(current invocation, response kv.Response) (err error) {
			switch value := response.Value; {
			case current.isJSON:
				err = printJSON(current.output, newEntryJSON(key, value))
			case *path == "-":
				_, err = current.output.Write(value)
			case *path != "":
				_, err = runInterruptibly(current.streamContext, outputGracePeriod, func() (struct{}, error) {
					return struct{}{}, os.WriteFile(*path, value, 0o666)
				})
			case encoding.isSet || isTerminal(command.OutOrStdout()):
				_, err = fmt.Fprintln(current.output, encoding.formatBytes(value))
			default:
				_, err = fmt.Fprintf(current.output, "%s\n", value)
			}
			return err
		})
	}
	return command
}

func isTerminal(output io.Writer) bool {
	file, isFile := output.(*os.File)
	if !isFile {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode()&os.ModeCharDevice != 0
}
