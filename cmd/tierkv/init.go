package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/base/settings"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
)

// joinTimeout is how long init waits for the other nodes, which need not all be running.
const joinTimeout = 10 * time.Second

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init",
		Short: "Initialize a cluster, once",
		Long: `Initialize a cluster on the first endpoint. The nodes that name it in --join then join by themselves.
Every node in its --join must be running and confirm that it is in no cluster; init waits for that until --timeout.
Writes are refused until three nodes have joined, unless replicas is 1.`,
		Example: `  tierkv init --endpoints 10.0.0.1:7401 --set replicas=5 --set disk_limit=500GiB`,
		Args:    cobra.NoArgs,
	}
	flags := addClientFlags(command, shortTimeout)
	arguments := command.Flags().StringArray("set", nil, "initial setting as `NAME=VALUE`; may be repeated")
	clusterVersion := command.Flags().Int("cluster-version", version.Cluster,
		fmt.Sprintf("active cluster version; %d admits nodes of the previous release", version.PreviousCluster))
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *clusterVersion != version.PreviousCluster && *clusterVersion != version.Cluster {
			return newUsageError("--cluster-version is %d, expected %d or %d", *clusterVersion, version.PreviousCluster, version.Cluster)
		}
		values := settings.GetDefaults()
		assignments, err := parseDistinctAssignments(*arguments)
		if err == nil {
			values, err = values.ApplyAssignments(assignments)
		}
		if err != nil {
			return newUsageError("--set: %w", err)
		}
		return flags.runWithRouter(command, func(current invocation) error {
			clusterID, err := admin.InitializeAtVersion(current.router, flags.getEndpoints()[0], values, *clusterVersion, current.deadline)
			if err != nil {
				return err
			}
			deadline := time.Now().Add(joinTimeout)
			if !current.deadline.IsZero() && current.deadline.Before(deadline) {
				deadline = current.deadline
			}
			readyErr := admin.WaitUntilReady(current.router, values.Replicas, deadline)
			if readyErr != nil {
				command.PrintErrf("The cluster is waiting for more nodes: %v\n", readyErr)
			} else {
				// The cluster serves already, so this only lets /readyz follow before the command returns.
				_ = admin.WaitUntilRestartable(current.router, func(error) {}, deadline)
			}
			if current.isJSON {
				return printJSON(current.output, map[string]any{"cluster_id": clusterID.String(), "ready": readyErr == nil})
			}
			_, err = fmt.Fprintf(current.output, "Initialized cluster %s\n", clusterID)
			return err
		})
	}
	return command
}
