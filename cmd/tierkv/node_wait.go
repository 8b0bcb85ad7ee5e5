package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
)

func newNodeWaitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "wait-ready",
		Short: "Wait until it is safe to stop any one node, or a zone",
		Long: `Wait until every node is up and has caught up, and every range has a leader and all its replicas.
Run it between the steps of a rolling restart. After --timeout it names the reason and exits with 3.`,
		Args: cobra.NoArgs,
	}
	flags := addClientFlags(command, noTimeout)
	zone := command.Flags().String("zone", "", "also wait until every range has a majority outside this zone, so that all its nodes can stop at once")
	command.RunE = func(command *cobra.Command, _ []string) error {
		printer := progressPrinter{command: command}
		printBlockingReason := func(blockingReason error) { printer.printProgress("waiting: "+blockingReason.Error(), time.Now()) }
		return flags.runWithRouter(command, func(current invocation) error {
			var err error
			if command.Flags().Changed("zone") {
				err = admin.WaitUntilZoneRestartable(current.router, *zone, printBlockingReason, current.deadline)
			} else {
				err = admin.WaitUntilRestartable(current.router, printBlockingReason, current.deadline)
			}
			if err != nil {
				return err
			}
			printer.printCompletion()
			return printWriteResult(current, kv.Response{})
		})
	}
	return command
}
