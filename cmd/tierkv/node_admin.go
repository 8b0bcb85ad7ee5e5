package main

import (
	"cmp"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/cluster/placement"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

type nodeJSON struct {
	ID            keyspace.NodeID  `json:"id"`
	Address       string           `json:"address"`
	Zone          string           `json:"zone"`
	State         string           `json:"state"`
	Health        admin.NodeHealth `json:"health"`
	IsLive        bool             `json:"live"`
	ReplicaCount  int              `json:"replicas"`
	LeaderCount   int              `json:"leaders"`
	DiskBytes     int64            `json:"disk_bytes"`
	DiskLimit     int64            `json:"disk_limit"`
	BacklogBytes  int64            `json:"backlog_bytes"`
	BacklogLimit  int64            `json:"backlog_limit"`
	IsAtDiskLimit bool             `json:"at_disk_limit"`
	IsDiskStalled bool             `json:"disk_stalled"`
}

// newNodeAdminCommands returns the subcommands of node.
func newNodeAdminCommands() []*cobra.Command {
	undrain := func(r *router.Router, nodeIDs []keyspace.NodeID, _ admin.ProgressFunc, deadline time.Time) error {
		return admin.UndrainNodes(r, nodeIDs, deadline)
	}
	return []*cobra.Command{
		newNodeListCommand(),
		newNodeWaitCommand(),
		newNodeConfirmCommand(),
		newNodeStateCommand("drain", "Move all leadership away from nodes, as before maintenance", noTimeout, admin.DrainNodes),
		newNodeStateCommand("undrain", "Cancel a drain or an unfinished decommission", shortTimeout, undrain),
		newNodeDecommissionCommand(),
	}
}

func newNodeDecommissionCommand() *cobra.Command {
	var acceptsDataLoss bool
	decommission := func(r *router.Router, ids []keyspace.NodeID, onProgress admin.ProgressFunc, deadline time.Time) error {
		if acceptsDataLoss {
			return admin.DecommissionWithDataLoss(r, ids, onProgress, deadline)
		}
		return admin.DecommissionNodes(r, ids, onProgress, deadline)
	}
	const summary = "Move all replicas away from nodes and remove them from the cluster"
	command := newNodeStateCommand("decommission", summary, noTimeout, decommission)
	command.Flags().BoolVar(&acceptsDataLoss, "accept-data-loss", false,
		"finish for a node that is down while objects are lost, although its disk may hold their last copies")
	return command
}

func newNodeListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the cluster's nodes", Args: cobra.NoArgs}
	flags := addClientFlags(command, shortTimeout)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.runWithRouter(command, func(current invocation) error {
			status, err := admin.GetStatus(current.router, current.deadline)
			if err != nil {
				return err
			}
			if current.isJSON {
				return printJSON(current.output, newNodesJSON(status.Nodes))
			}
			return printNodes(current.output, status.Nodes)
		})
	}
	return command
}

func newNodesJSON(nodes []admin.NodeInfo) []nodeJSON {
	result := make([]nodeJSON, len(nodes))
	for i, node := range nodes {
		load := node.Load
		result[i] = nodeJSON{
			ID: node.ID, Address: node.Address, Zone: node.Zone, State: node.State.String(), Health: node.GetHealth(), IsLive: node.IsLive,
			ReplicaCount: load.ReplicaCount, LeaderCount: load.LeaderCount, DiskBytes: load.DiskBytes, DiskLimit: load.DiskLimit,
			BacklogBytes: load.BacklogBytes, BacklogLimit: load.BacklogLimit, IsAtDiskLimit: load.IsAtDiskLimit, IsDiskStalled: load.IsDiskStalled,
		}
	}
	return result
}

func printNodes(output io.Writer, nodes []admin.NodeInfo) error {
	rows := [][]any{{"ID", "ADDRESS", "ZONE", "STATE", "HEALTH", "REPLICAS", "LEADERS", "DISK", "BACKLOG"}}
	for _, node := range nodes {
		row, load := []any{node.ID, formatBytes(node.Address), formatBytes(cmp.Or(node.Zone, "-")), node.State, node.GetHealth()}, node.Load
		if node.IsLive {
			row = append(row, load.ReplicaCount, load.LeaderCount,
				formatSize(load.DiskBytes)+" of "+formatSize(load.DiskLimit), formatSize(load.BacklogBytes)+" of "+formatSize(load.BacklogLimit))
		} else {
			row = append(row, "-", "-", "-", "-")
		}
		rows = append(rows, row)
	}
	return printTable(output, rows)
}

type nodeStateFunc func(*router.Router, []keyspace.NodeID, admin.ProgressFunc, time.Time) error

func parseNodeIDs(arguments []string) ([]keyspace.NodeID, error) {
	nodeIDs := make([]keyspace.NodeID, len(arguments))
	for i, argument := range arguments {
		id, err := strconv.ParseUint(argument, 10, 32)
		if err != nil || id == 0 {
			return nil, newUsageError("NODE_ID is %q, expected a number from 'tierkv node list'", argument)
		}
		nodeIDs[i] = keyspace.NodeID(id)
	}
	return nodeIDs, nil
}

func newNodeStateCommand(name, summary string, timeout time.Duration, changeState nodeStateFunc) *cobra.Command {
	command := &cobra.Command{Use: name + " NODE_ID...", Short: summary, Args: cobra.MinimumNArgs(1)}
	flags := addClientFlags(command, timeout)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		nodeIDs, err := parseNodeIDs(arguments)
		if err != nil {
			return err
		}
		return flags.runWithRouter(command, func(current invocation) error {
			printer := progressPrinter{command: command}
			reportProgress := func(progresses []placement.Progress) {
				printer.printProgress(admin.FormatProgress(progresses), time.Now())
			}
			if err := changeState(current.router, nodeIDs, reportProgress, current.deadline); err != nil {
				return err
			}
			printer.printCompletion()
			return printWriteResult(current, kv.Response{})
		})
	}
	return command
}
