package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/cluster/ownership"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
)

func newBucketCommand() *cobra.Command {
	return newGroupCommand("bucket", "Show or change the cluster's bucket", newBucketStatusCommand(), newBucketAcceptCommand())
}

func newBucketStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "List the endpoints that lead to the cluster's bucket", Args: cobra.NoArgs}
	flags := addClientFlags(command, shortTimeout)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.runWithRouter(command, func(current invocation) error {
			state, err := admin.GetSystemState(current.router, current.deadline)
			if err != nil {
				return err
			}
			if current.isJSON {
				return printJSON(current.output, struct {
					Endpoints    []string `json:"endpoints"`
					IsRolledBack bool     `json:"rolled_back"`
				}{append([]string{}, state.Bucket.Endpoints...), state.Bucket.IsRolledBack})
			}
			rows := [][]any{{"ENDPOINT", "ROLLED BACK"}}
			for _, endpoint := range state.Bucket.Endpoints {
				rows = append(rows, []any{formatBytes(endpoint), state.Bucket.IsRolledBack})
			}
			return printTable(current.output, rows)
		})
	}
	return command
}

func newBucketAcceptCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "accept NODE_ID",
		Short: "Make the bucket that a node uses the cluster's",
		Long: `Make the bucket that a running node uses the cluster's, and resume uploads and eviction.
Copy all objects there first. Other endpoints are permitted again once they are found to lead to it.`,
		Args: cobra.ExactArgs(1),
	}
	flags := addClientFlags(command, shortTimeout)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		nodeIDs, err := parseNodeIDs(arguments)
		if err != nil {
			return err
		}
		return flags.runWithRouter(command, func(current invocation) error {
			endpoint, err := ownership.GetBucketEndpoint(current.router, nodeIDs[0], current.deadline)
			if err != nil {
				return fmt.Errorf("get the endpoint of node %d: %w", nodeIDs[0], err)
			}
			return ownership.AcceptBucket(current.router, endpoint, current.deadline)
		})
	}
	return command
}
