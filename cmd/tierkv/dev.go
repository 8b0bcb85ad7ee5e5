package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
)

func newDevCommand() *cobra.Command {
	// A copy of the directory includes the bucket, so it is a separate cluster.
	options := devcluster.Options{KeepsMachineRecords: true, NodeArguments: []string{"--allow-moved-upgrade"}}
	command := &cobra.Command{
		Use:   "dev --data-dir DIRECTORY",
		Short: "Run a local cluster and s3sim until interrupted",
		Long: `Run s3sim and the nodes as separate processes on loopback, without TLS or authentication, until SIGINT or SIGTERM.

s3sim listens on the base port. Node N has gRPC on base+N, RESP on base+30+N and HTTP on base+60+N.
An existing directory is reopened with all its nodes. With fewer than 3 nodes, a new cluster has one replica.

Once the cluster serves requests, DIRECTORY/cluster.json lists each process with its PID and the command that restarts it.
A process that ends is not restarted.`,
		Args: cobra.NoArgs,
	}
	command.Flags().StringVar(&options.DataDirectory, "data-dir", "", "`directory` for all data and logs (required)")
	command.Flags().IntVar(&options.NodeCount, "nodes", 3, fmt.Sprintf("`number` of nodes, at most %d", devcluster.MaxNodeCount))
	command.Flags().IntVar(&options.BasePort, "base-port", 7400, "first `port` of a block of 100; 0 picks a free block")
	assignments := addSetFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if options.DataDirectory == "" {
			return newUsageError("--data-dir is required")
		}
		if options.Settings, err = parseDistinctAssignments(*assignments); err != nil {
			return newUsageError("--set: %w", err)
		}
		return runDevCluster(command, options)
	}
	return command
}

func addSetFlag(command *cobra.Command) *[]string {
	return command.Flags().StringArray("set", nil, "cluster setting as `NAME=VALUE`; may be repeated")
}

func runDevCluster(command *cobra.Command, options devcluster.Options) (err error) {
	ctx := command.Context()
	if options.Program, err = os.Executable(); err != nil {
		return err
	}
	options.OnExit = func(err error) {
		if ctx.Err() == nil { // A terminal sends SIGINT to the children too.
			fmt.Fprintf(command.ErrOrStderr(), "tierkv: %v\n", err)
		}
	}
	cluster, err := devcluster.Start(ctx, options)
	switch {
	case errors.Is(err, devcluster.ErrInvalidOptions):
		return newUsageError("%w", err)
	case err != nil:
		return err
	}
	printDevCluster(command.OutOrStdout(), cluster)
	<-ctx.Done()
	return cluster.Close()
}

func printDevCluster(output io.Writer, cluster *devcluster.Cluster) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tPID\tGRPC\tRESP\tSTATUS PAGE\tLOG")
	for _, node := range cluster.Nodes {
		fmt.Fprintf(table, "%d\t%d\t%s\t%s\thttp://%s/\t%s\n", node.ID, node.GetPID(), node.Address, node.RESPAddress, node.HTTPAddress, node.LogPath)
	}
	table.Flush()
	fmt.Fprintf(output, "\ns3sim is at %s, and %s describes all processes.\n", cluster.GetObjectStoreEndpoint(), cluster.GetDescriptionPath())
	fmt.Fprintf(output, "The cluster is ready; Ctrl-C stops it. In another terminal:\n\n")
	fmt.Fprintf(output, "  export %s=%s\n  tierkv put greeting hello\n  tierkv get greeting\n", endpointsVariable, strings.Join(cluster.GetEndpoints(), ","))
}
