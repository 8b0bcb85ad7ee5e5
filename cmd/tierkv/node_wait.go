package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/admin"
	"github.com/curlew-grid/tierkv/internal/kv"
)

func newNodeWaitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "wait-ready",
		Short: "Wait until it is safe to stop any one node",
		Long: `Wait until every node is up and has caught up, and every range has a leader and all its replicas.
Run it between the steps of a rolling restart. After --timeout it names the obstacle and exits with 3.`,
		Args: cobra.NoArgs,
	}
	flags := addClientFlags(command, noTimeout)
	command.RunE = func(command *cobra.Command, _ []string) error {
		var printedAt time.Time
		printObstacle := func(obstacle error) {
			if time.Since(printedAt) >= progressInterval {
				command.PrintErrf("waiting: %v\n", obstacle)
				printedAt = time.Now()
			}
		}
		return flags.runWithRouter(command, func(current invocation) error {
			if err := admin.WaitUntilRestartable(current.router, printObstacle, current.deadline); err != nil {
				return err
			}
			return printWriteResult(current, kv.Response{})
		})
	}
	return command
}
