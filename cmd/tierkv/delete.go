package main

import (
	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

func newDeleteCommand() *cobra.Command {
	command := &cobra.Command{Use: "delete KEY", Short: "Remove a key; a missing key is no error", Args: cobra.ExactArgs(1)}
	flags, encoding, condition := addClientFlags(command, shortTimeout), addHexFlag(command), addConditionFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		request := kv.Request{Kind: kv.KindDelete}
		if request.Key, err = encoding.decodeArgument("KEY", arguments[0]); err != nil {
			return err
		}
		if err := condition.applyTo(&request, command, encoding); err != nil {
			return err
		}
		return runRequest(command, flags, request, printWriteResult)
	}
	return command
}
