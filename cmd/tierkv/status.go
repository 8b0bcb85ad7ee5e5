package main

import (
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/admin"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/node"
)

// maxListedCount bounds the range IDs and hot spots in the text form of status. The JSON form has all.
const maxListedCount = 20

const statusPageTimeout = 10 * time.Second

type statusJSON struct {
	ClusterID            string             `json:"cluster_id"`
	Health               string             `json:"health"`
	IsSystemAvailable    bool               `json:"system_range_available"`
	IsComplete           bool               `json:"all_ranges_reported"`
	RangeCount           int                `json:"range_count"`
	UnavailableRanges    []keyspace.RangeID `json:"unavailable_ranges"`
	UnderReplicatedCount int                `json:"under_replicated_range_count"`
	OutOfSpaceCount      int                `json:"out_of_space_range_count"`
	Load                 float64            `json:"requests_per_second"`
	HotBytes             int64              `json:"hot_bytes"`
	PendingBytes         int64              `json:"pending_bytes"`
	ColdBytes            int64              `json:"cold_bytes"`
	// SecondsUntilRefusal is null while no node's backlog grows.
	SecondsUntilRefusal *float64    `json:"seconds_until_writes_refused"`
	HotSpots            []rangeJSON `json:"hot_spots"`
	Nodes               []nodeJSON  `json:"nodes"`
}

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Summarize the cluster's nodes, ranges and upload backlog",
		Long:  "Summarize the cluster's nodes, ranges and upload backlog. The command asks each node directly, so it needs no quorum.",
		Args:  cobra.NoArgs,
	}
	flags := addClientFlags(command, shortTimeout)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.runWithRouter(command, func(current invocation) error {
			status, err := admin.GetStatus(current.router, current.deadline)
			if err != nil {
				return err
			}
			if current.isJSON {
				return printJSON(current.output, newStatusJSON(status))
			}
			return printStatus(current.output, status)
		})
	}
	return command
}

// writeStatusPage writes the output of `tierkv status`, as the given node sees the cluster.
func writeStatusPage(output io.Writer, running *node.Node) error {
	if running.GetHost() == nil {
		return errors.New("this node has not joined a cluster; a new cluster needs `tierkv init`")
	}
	status, err := admin.GetStatus(running.GetRouter(), time.Now().Add(statusPageTimeout))
	if err != nil {
		return err
	}
	return printStatus(output, status)
}

func newStatusJSON(status *admin.Status) statusJSON {
	result := statusJSON{
		ClusterID: status.State.ClusterID.String(), Health: string(status.GetHealth()), IsSystemAvailable: status.IsSystemAvailable, IsComplete: status.IsComplete,
		RangeCount: status.RangeCount, UnavailableRanges: append([]keyspace.RangeID{}, status.UnavailableRanges...), UnderReplicatedCount: status.UnderReplicatedCount,
		OutOfSpaceCount: status.OutOfSpaceCount, Load: math.Round(status.Load), HotBytes: status.HotBytes, PendingBytes: status.PendingBytes, ColdBytes: status.ColdBytes,
		HotSpots: newRangesJSON(status.HotSpots), Nodes: newNodesJSON(status.Nodes),
	}
	if remaining, nodeID := status.EstimateTimeUntilRefusal(); nodeID != 0 {
		result.SecondsUntilRefusal = new(remaining.Seconds())
	}
	return result
}

func printStatus(output io.Writer, status *admin.Status) error {
	rows := [][]any{
		{"Cluster:", status.State.ClusterID},
		{"Health:", status.GetHealth()},
		{"Nodes:", fmt.Sprintf("%d of %d up", status.CountLiveNodes(), len(status.Nodes))},
		{"Ranges:", fmt.Sprintf("%d with replicas=%d; %d under-replicated, counting the system range", status.RangeCount, status.State.Settings.Replicas, status.UnderReplicatedCount)},
		{"Load:", fmt.Sprintf("%.0f requests/s", status.Load)},
		{"Data:", fmt.Sprintf("%s hot, %s cold", formatSize(status.HotBytes), formatSize(status.ColdBytes))},
		{"Upload backlog:", formatSize(status.PendingBytes) + "; " + describeBacklog(status)},
	}
	if status.OutOfSpaceCount > 0 {
		rows = append(rows, []any{"Warning:", fmt.Sprintf("%d ranges have a replica that is behind for lack of disk space; it catches up once the bucket takes uploads", status.OutOfSpaceCount)})
	}
	if !status.IsSystemAvailable {
		rows = append(rows, []any{"System range:", "no leader; joins, settings and placement wait for it, and other ranges keep serving"})
	}
	if count := len(status.UnavailableRanges); count > 0 {
		listed := status.UnavailableRanges[:min(count, maxListedCount)]
		rows = append(rows, []any{"Unavailable:", fmt.Sprintf("%d ranges have no leader, including %s", count, joinValues(listed, ", "))})
	}
	if !status.IsComplete {
		rows = append(rows, []any{"Unavailable:", "some ranges have no replica on a node that is up"})
	}
	for _, info := range status.HotSpots[:min(len(status.HotSpots), maxListedCount)] {
		rows = append(rows, []any{"Hot spot:", describeHotSpot(info)})
	}
	if err := printTable(output, append(rows, nil)); err != nil {
		return err
	}
	return printNodes(output, status.Nodes)
}

func describeBacklog(status *admin.Status) string {
	switch remaining, nodeID := status.EstimateTimeUntilRefusal(); {
	case nodeID == 0:
		return "not growing"
	case remaining == 0:
		return fmt.Sprintf("node %d is at its disk limit and refuses writes", nodeID)
	default:
		return fmt.Sprintf("if it keeps growing at this rate, node %d refuses writes in %s", nodeID, remaining)
	}
}

func describeHotSpot(info admin.RangeInfo) string {
	format := "range %d takes %.0f requests/s, most of them for key %s"
	if info.Stats.HotSpot.IsMoving {
		format = "range %d takes %.0f requests/s on keys that keep advancing, now near %s"
	}
	return fmt.Sprintf(format, info.Descriptor.ID, info.Stats.Load, formatBytes(info.Stats.HotSpot.Key))
}
