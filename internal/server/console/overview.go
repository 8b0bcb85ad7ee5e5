package console

import (
	"cmp"
	"fmt"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/operations/telemetry"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/degradation"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
)

// overviewJSON and the types in it are mirrored by assets/types.js. Times are Unix milliseconds.
type overviewJSON struct {
	Time         int64           `json:"time"`
	ClusterID    string          `json:"cluster_id"`
	Health       admin.Health    `json:"health"`
	HealthLabel  string          `json:"health_label"`
	Problems     []admin.Problem `json:"problems"`
	RangeCount   int             `json:"range_count"`
	ReplicaCount int             `json:"replicas"`
	HotBytes     int64           `json:"hot_bytes"`
	PendingBytes int64           `json:"pending_bytes"`
	ColdBytes    int64           `json:"cold_bytes"`
	// HasAllRanges is false if the count and the sizes lack the ranges of which no replica answers.
	HasAllRanges    bool `json:"has_all_ranges"`
	LeaderlessCount int  `json:"leaderless_range_count"`
	// RefusingNode is the first node to refuse writes if the backlogs keep growing, or zero if none grows.
	RefusingNode        keyspace.NodeID `json:"refusing_node"`
	SecondsUntilRefusal float64         `json:"seconds_until_writes_refused"`
	IsRefusalUnknown    bool            `json:"is_refusal_unknown"`
	IntervalSeconds     float64         `json:"interval_seconds"`
	History             []pointJSON     `json:"history"`
	Costs               []costJSON      `json:"costs"`
	Nodes               []nodeJSON      `json:"nodes"`
	BusiestRanges       []cellJSON      `json:"busiest_ranges"`
	// CostSeconds is the length of the history behind Costs. They are a lower bound if IsCostPartial is set.
	CostSeconds   float64            `json:"cost_seconds"`
	IsCostPartial bool               `json:"is_cost_partial"`
	RecoveryPoint *recoveryPointJSON `json:"recovery_point,omitempty"`
	// ChangesSince is the latest start of a node, before which the list of changes may lack some.
	ChangesSince int64 `json:"changes_since"`
	// IsChangeListPartial is set if it may also lack later ones.
	IsChangeListPartial bool `json:"is_change_list_partial"`
}

type recoveryPointJSON struct {
	AgeSeconds float64 `json:"age_seconds"`
	// LossSeconds is the age of the oldest write that the point may lack. It is nil if the point lacks whole ranges.
	LossSeconds *float64 `json:"loss_seconds,omitempty"`
}

// pointJSON is one interval. Rates are per second, and latencies in seconds; a class without requests has no latency.
type pointJSON struct {
	Time         int64              `json:"time"`
	RequestRates map[string]float32 `json:"request_rates"`
	P50          map[string]float32 `json:"p50"`
	P99          map[string]float32 `json:"p99"`
	FailureRate  float32            `json:"failure_rate"`
	ObjectRates  map[string]float32 `json:"object_rates"`
	BacklogShare float32            `json:"backlog_share"`
	// MissingNodeCount is the number of members whose samples the point lacks.
	MissingNodeCount int `json:"missing_node_count,omitempty"`
}

type nodeJSON struct {
	ID           keyspace.NodeID  `json:"id"`
	Address      string           `json:"address"`
	Zone         string           `json:"zone"`
	State        string           `json:"state"`
	Health       admin.NodeHealth `json:"health"`
	ReplicaCount int              `json:"replicas"`
	LeaderCount  int              `json:"leaders"`
	// Load is the requests per second of the ranges that the node leads.
	Load         float32 `json:"load"`
	DiskBytes    int64   `json:"disk_bytes"`
	DiskLimit    int64   `json:"disk_limit"`
	BacklogBytes int64   `json:"backlog_bytes"`
	BacklogLimit int64   `json:"backlog_limit"`
	// UnknownLoadCount is the number of ranges that Load omits.
	UnknownLoadCount int `json:"unknown_load_count,omitempty"`
	// Degradation is the cause and the measurement, while the node is degraded.
	Degradation string `json:"degradation,omitempty"`
}

type changeJSON struct {
	ID       string             `json:"id"`
	Time     int64              `json:"time"`
	Kind     nodeapi.ChangeKind `json:"kind"`
	RangeID  keyspace.RangeID   `json:"range"`
	Reason   string             `json:"reason"`
	Boundary string             `json:"boundary,omitempty"`
	// IsLong is set if Boundary is abbreviated unless the query names the change.
	IsLong       bool              `json:"is_long,omitempty"`
	Nodes        []keyspace.NodeID `json:"nodes,omitempty"`
	RemovedNodes []keyspace.NodeID `json:"removed_nodes,omitempty"`
}

func newOverviewJSON(now time.Time, status *admin.Status, history []*clusterSample) overviewJSON {
	refusal := status.EstimateRefusal()
	costSamples, isCostPartial := selectCostSamples(history)
	return overviewJSON{
		Time: now.UnixMilli(), ClusterID: status.State.ClusterID.String(),
		Health: status.GetHealth(), HealthLabel: status.DescribeHealth(), Problems: status.ListProblems(),
		RangeCount: status.RangeCount, ReplicaCount: status.State.Settings.Replicas,
		HotBytes: status.HotBytes, PendingBytes: status.PendingBytes, ColdBytes: status.ColdBytes,
		HasAllRanges: status.IsComplete, LeaderlessCount: len(status.UnavailableRanges),
		RefusingNode: refusal.NodeID, SecondsUntilRefusal: refusal.Remaining.Seconds(), IsRefusalUnknown: refusal.IsUnknown,
		IntervalSeconds: telemetry.Interval.Seconds(), History: convertAll(history, newPointJSON),
		Costs: estimateCosts(costSamples, status.ColdBytes), IsCostPartial: isCostPartial || !status.IsComplete,
		CostSeconds: float64(len(costSamples)) * telemetry.Interval.Seconds(), Nodes: newNodesJSON(status),
		BusiestRanges: listBusiestRanges(status.Ranges), RecoveryPoint: newRecoveryPointJSON(status),
	}
}

func newRecoveryPointJSON(status *admin.Status) *recoveryPointJSON {
	age, lossWindow, hasPoint := status.MeasureRecoveryPoint()
	if !hasPoint {
		return nil
	}
	result, lossSeconds := &recoveryPointJSON{AgeSeconds: age.Seconds()}, lossWindow.Seconds()
	if point, _ := status.State.Recovery.GetNewestPoint(); point.CompleteUntil != 0 {
		result.LossSeconds = &lossSeconds
	}
	return result
}

// convertAll never returns nil, which JSON would encode as null.
func convertAll[From, To any](values []From, convert func(From) To) []To {
	result := make([]To, len(values))
	for i, value := range values {
		result[i] = convert(value)
	}
	return result
}

func newPointJSON(sample *clusterSample) pointJSON {
	getRate := func(count uint64) float32 { return float32(float64(count) / telemetry.Interval.Seconds()) }
	point := pointJSON{
		Time: sample.Index.GetEndTime().UnixMilli(), FailureRate: getRate(sample.FailureCount), BacklogShare: float32(sample.BacklogShare),
		RequestRates: map[string]float32{}, P50: map[string]float32{}, P99: map[string]float32{}, ObjectRates: map[string]float32{},
		MissingNodeCount: max(sample.MemberCount-sample.nodeCount, 0),
	}
	for class := range telemetry.ClassCount {
		histogram, name := &sample.Latencies[class], class.String()
		point.RequestRates[name] = getRate(histogram.CountRequests())
		if median, hasRequests := histogram.EstimateQuantile(0.5); hasRequests {
			tail, _ := histogram.EstimateQuantile(0.99)
			point.P50[name], point.P99[name] = float32(median), float32(tail)
		}
	}
	for operation, count := range sample.ObjectRequests {
		point.ObjectRates[objstore.Operation(operation).String()] = getRate(count)
	}
	return point
}

func newNodesJSON(status *admin.Status) []nodeJSON {
	loads, unknownLoadCounts := map[keyspace.NodeID]float64{}, map[keyspace.NodeID]int{}
	for i := range status.Ranges {
		loads[status.Ranges[i].Leader] += status.Ranges[i].Stats.Load
		if !status.Ranges[i].Stats.HasLoad {
			unknownLoadCounts[status.Ranges[i].Leader]++
		}
	}
	return convertAll(status.Nodes, func(node admin.NodeInfo) nodeJSON {
		load := &node.Load
		result := nodeJSON{
			ID: node.ID, Address: abbreviateText(node.Address), Zone: abbreviateText(cmp.Or(node.Zone, "-")),
			State: node.State.String(), Health: node.GetHealth(), UnknownLoadCount: unknownLoadCounts[node.ID],
			ReplicaCount: load.ReplicaCount, LeaderCount: load.LeaderCount, Load: float32(loads[node.ID]),
			DiskBytes: load.DiskBytes, DiskLimit: load.DiskLimit, BacklogBytes: load.BacklogBytes, BacklogLimit: load.BacklogLimit,
		}
		if load.Degradation.State == degradation.StateDegraded {
			result.Degradation = load.Degradation.Finding.String()
		}
		return result
	})
}

// newChangesJSON abbreviates every boundary but that of the change with expandedID.
func newChangesJSON(changes []nodeapi.RangeChange, expandedID string) []changeJSON {
	return convertAll(changes, func(change nodeapi.RangeChange) changeJSON {
		result := changeJSON{
			ID: fmt.Sprintf("%d-%d", change.RangeID, change.DeduplicationTime), Time: int64(change.DeduplicationTime), Kind: change.Kind,
			RangeID: change.RangeID, Reason: abbreviateText(cmp.Or(change.Reason, "operator")),
			Nodes: change.Nodes, RemovedNodes: change.RemovedNodes,
		}
		if boundary := string(change.Boundary); boundary != "" {
			result.Boundary, result.IsLong = abbreviateText(boundary), isLongText(boundary)
			if result.ID == expandedID {
				result.Boundary = keyspace.FormatText(boundary)
			}
		}
		return result
	})
}
