package main

import "github.com/spf13/cobra"

func newNodeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "node",
		Short: "Run a node, or manage the nodes of a cluster",
		Long: `Run a node until SIGINT or SIGTERM, which makes it hand over its leaderships first.

A flag that is left out is read from the environment (--data-dir from TIERKV_DATA_DIR) and then from the
--config file. A new node joins the cluster of the --join addresses, or waits for "tierkv init".`,
		Example: `  tierkv node --data-dir n1 --address 127.0.0.1:7401 --join 127.0.0.1:7401,127.0.0.1:7402,127.0.0.1:7403 \
    --s3-endpoint http://127.0.0.1:7400 --s3-bucket tierkv --s3-path-style --s3-access-key dev --s3-secret-key dev`,
		Args: cobra.NoArgs,
	}
	var options nodeOptions
	options.addFlags(command.Flags())
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := options.resolveValues(command.Flags()); err != nil {
			return newUsageError("%w", err)
		}
		log, err := newNodeLog(command.ErrOrStderr(), options.logLevel, options.logFormat)
		if err != nil {
			return newUsageError("%w", err)
		}
		// runCommandLine adds the final error to the queue and flushes it.
		command.SetErr(log.queue)
		if names := listUnknownVariables(command.Flags()); len(names) > 0 {
			log.logger.Warn("ignoring environment variables that name no flag", "names", names)
		}
		if names := listOverriddenFlags(command.Flags()); len(names) > 0 {
			log.logger.Warn("using only the last value of repeated flags", "names", names)
		}
		return runNode(command.Context(), &options, log)
	}
	command.AddCommand(newNodeAdminCommands()...)
	return command
}
