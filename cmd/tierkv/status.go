package main

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
)

// These keep the text form of status on one screen. The JSON form has everything.
const (
	maxStatusLineCount    = 30
	maxListedProblemCount = 6
)

type statusJSON struct {
	ClusterID            string             `json:"cluster_id"`
	Health               string             `json:"health"`
	Problems             []admin.Problem    `json:"problems"`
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
	// SecondsUntilRefusal is null while uploads keep up, and while it is unknown.
	SecondsUntilRefusal *float64    `json:"seconds_until_writes_refused"`
	HotSpots            []rangeJSON `json:"hot_spots"`
	Nodes               []nodeJSON  `json:"nodes"`
	// These are null without a recovery point.
	RecoveryPointAge *float64 `json:"recovery_point_age_seconds"`
	LossWindow       *float64 `json:"recovery_loss_window_seconds"`
	// UnknownLoadCount is the number of ranges that Load omits.
	UnknownLoadCount int  `json:"unknown_load_range_count"`
	IsRefusalUnknown bool `json:"time_until_writes_refused_unknown"`
	SnapshotCount    int  `json:"snapshot_count"`
	// SnapshotRetainedBytes is the size of the objects that only named snapshots keep.
	SnapshotRetainedBytes int64 `json:"snapshot_retained_bytes"`
}

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the cluster's health, what is wrong and what to do next",
		Long:  "Show the cluster's health, what is wrong and what to do next. The command asks each node directly, so it needs no quorum.",
		Args:  cobra.NoArgs,
	}
	flags := addClientFlags(command, shortTimeout)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.runWithRouter(command, func(current invocation) error {
			status, err := getRecentStatus(current.deadline, func() (*admin.Status, error) { return admin.GetStatus(current.router, current.deadline) })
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

// getRecentStatus asks again if ranges are unavailable beside a silent node. The others answered before the wait for
// that node, which is long enough for an election.
func getRecentStatus(deadline time.Time, getStatus func() (*admin.Status, error)) (*admin.Status, error) {
	startTime := time.Now()
	status, err := getStatus()
	if err != nil || status.GetHealth() != admin.HealthUnavailable || status.CountLiveNodes() == len(status.Nodes) || time.Until(deadline) < 2*time.Since(startTime) {
		return status, err
	}
	if recent, err := getStatus(); err == nil {
		return recent, nil
	}
	return status, nil
}

func newStatusJSON(status *admin.Status) statusJSON {
	result := statusJSON{
		ClusterID: status.State.ClusterID.String(), Health: string(status.GetHealth()), Problems: status.ListProblems(),
		IsSystemAvailable: status.IsSystemAvailable, IsComplete: status.IsComplete,
		RangeCount: status.RangeCount, UnavailableRanges: append([]keyspace.RangeID{}, status.UnavailableRanges...), UnderReplicatedCount: status.UnderReplicatedCount,
		OutOfSpaceCount: status.OutOfSpaceCount, Load: math.Round(status.Load), HotBytes: status.HotBytes, PendingBytes: status.PendingBytes, ColdBytes: status.ColdBytes,
		HotSpots: newRangesJSON(status.HotSpots), Nodes: newNodesJSON(status.Nodes),
	}
	result.SnapshotCount, result.SnapshotRetainedBytes = len(status.State.Snapshots.Published), status.State.Snapshots.RetainedBytes
	refusal := status.EstimateRefusal()
	result.UnknownLoadCount, result.IsRefusalUnknown = status.UnknownLoadCount, refusal.IsUnknown
	if refusal.NodeID != 0 {
		result.SecondsUntilRefusal = new(refusal.Remaining.Seconds())
	}
	if age, lossWindow, hasPoint := status.MeasureRecoveryPoint(); hasPoint {
		result.RecoveryPointAge, result.LossWindow = new(age.Seconds()), new(lossWindow.Seconds())
	}
	return result
}

func printStatus(output io.Writer, status *admin.Status) error {
	rows := [][]any{
		{"Cluster:", status.State.ClusterID},
		{"Health:", status.DescribeHealth()},
		{"Nodes:", fmt.Sprintf("%d of %d up", status.CountLiveNodes(), len(status.Nodes))},
		{"Ranges:", fmt.Sprintf("%d with replicas=%d", status.RangeCount, status.State.Settings.Replicas)},
		{"Load:", describeLoad(status)},
		{"Data:", fmt.Sprintf("%s hot, %s cold", formatSize(status.HotBytes), formatSize(status.ColdBytes))},
		{"Upload backlog:", formatSize(status.PendingBytes) + "; " + describeBacklog(status)},
		{"Recovery point:", status.DescribeRecoveryPoint()},
	}
	if snapshots := status.State.Snapshots; len(snapshots.Published) > 0 {
		rows = append(rows, []any{"Snapshots:", fmt.Sprintf("%d, which keep %s that no range needs", len(snapshots.Published), formatSize(snapshots.RetainedBytes))})
	}
	problems := status.ListProblems()
	if len(problems) > 0 {
		rows = append(rows, nil)
	}
	for _, problem := range problems[:min(len(problems), maxListedProblemCount)] {
		text := strings.TrimSpace(problem.Summary + " " + problem.Cause)
		rows = append(rows, []any{strings.ToUpper(string(problem.Severity)), text}, []any{"  Next:", problem.Action})
	}
	if len(problems) > maxListedProblemCount {
		rows = append(rows, []any{"", fmt.Sprintf("%d more problems: `tierkv status --json`", len(problems)-maxListedProblemCount)})
	}
	if err := printTable(output, append(rows, nil)); err != nil {
		return err
	}
	// The blank line, the table's heading and its footer take three lines.
	return printWorstNodes(output, status.Nodes, maxStatusLineCount-len(rows)-3)
}

// printWorstNodes prints all nodes if at most maxCount exist, and otherwise those that most need attention.
func printWorstNodes(output io.Writer, nodes []admin.NodeInfo, maxCount int) error {
	if len(nodes) <= maxCount {
		return printNodes(output, nodes)
	}
	getUrgency := func(node admin.NodeInfo) float64 {
		if node.GetHealth().IsImpaired() {
			return math.Inf(1)
		}
		return node.Load.GetBacklogShare()
	}
	sorted := slices.SortedStableFunc(slices.Values(nodes), func(a, b admin.NodeInfo) int { return cmp.Compare(getUrgency(b), getUrgency(a)) })
	if err := printNodes(output, sorted[:maxCount]); err != nil {
		return err
	}
	_, err := fmt.Fprintf(output, "Impaired nodes come first, then the fullest backlogs. %d more: `tierkv node list`\n", len(nodes)-maxCount)
	return err
}

func describeLoad(status *admin.Status) string {
	switch status.UnknownLoadCount {
	case status.RangeCount:
		return "unknown"
	case 0:
		return fmt.Sprintf("%.0f requests/s", status.Load)
	default:
		return fmt.Sprintf("at least %.0f requests/s; unknown in %d of %d ranges", status.Load, status.UnknownLoadCount, status.RangeCount)
	}
}

func describeBacklog(status *admin.Status) string {
	switch refusal := status.EstimateRefusal(); {
	case refusal.IsUnknown:
		return "the time until writes are refused is unknown"
	case refusal.NodeID == 0:
		return "no refusal of writes is expected"
	case refusal.Remaining == 0:
		return fmt.Sprintf("node %d is at its disk limit and refuses writes; %s", refusal.NodeID, status.DescribeBacklogLimit(refusal.NodeID))
	default:
		return fmt.Sprintf("if it keeps growing at this rate, node %d refuses writes in %s; %s", refusal.NodeID, refusal.Remaining, status.DescribeBacklogLimit(refusal.NodeID))
	}
}
