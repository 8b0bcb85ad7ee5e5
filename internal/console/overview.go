package console

import (
	"cmp"
	"time"

	"github.com/curlew-grid/tierkv/internal/admin"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/nodeapi"
	"github.com/curlew-grid/tierkv/internal/objstore"
	"github.com/curlew-grid/tierkv/internal/telemetry"
)

// maxKeyLength bounds the characters of a displayed key, and with it the size of a response.
const maxKeyLength = 64

// overviewJSON and the types in it are mirrored by assets/types.js. Times are Unix milliseconds.
type overviewJSON struct {
	Time         int64           `json:"time"`
	ClusterID    string          `json:"cluster_id"`
	Health       admin.Health    `json:"health"`
	Problems     []admin.Problem `json:"problems"`
	RangeCount   int             `json:"range_count"`
	ReplicaCount int             `json:"replicas"`
	HotBytes     int64           `json:"hot_bytes"`
	PendingBytes int64           `json:"pending_bytes"`
	ColdBytes    int64           `json:"cold_bytes"`
	// RefusingNode is the first node to refuse writes if the backlogs keep growing, or zero if none grows.
	RefusingNode        keyspace.NodeID `json:"refusing_node"`
	SecondsUntilRefusal float64         `json:"seconds_until_writes_refused"`
	IntervalSeconds     float64         `json:"interval_seconds"`
	History             []pointJSON     `json:"history"`
	Costs               []costJSON      `json:"costs"`
	Nodes               []nodeJSON      `json:"nodes"`
	Changes             []changeJSON    `json:"changes"`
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
}

type changeJSON struct {
	Time         int64              `json:"time"`
	Kind         nodeapi.ChangeKind `json:"kind"`
	RangeID      keyspace.RangeID   `json:"range"`
	Reason       string             `json:"reason"`
	Boundary     string             `json:"boundary,omitempty"`
	Nodes        []keyspace.NodeID  `json:"nodes,omitempty"`
	RemovedNodes []keyspace.NodeID  `json:"removed_nodes,omitempty"`
}

func newOverviewJSON(now time.Time, status *admin.Status, history []*telemetry.Sample, changes []nodeapi.RangeChange) overviewJSON {
	remaining, refusingNode := status.EstimateTimeUntilRefusal()
	return overviewJSON{
		Time: now.UnixMilli(), ClusterID: status.State.ClusterID.String(), Health: status.GetHealth(), Problems: status.ListProblems(),
		RangeCount: status.RangeCount, ReplicaCount: status.State.Settings.Replicas, HotBytes: status.HotBytes, PendingBytes: status.PendingBytes, ColdBytes: status.ColdBytes,
		RefusingNode: refusingNode, SecondsUntilRefusal: remaining.Seconds(), IntervalSeconds: telemetry.Interval.Seconds(),
		History: convertAll(history, newPointJSON), Costs: estimateCosts(history, status.ColdBytes), Nodes: newNodesJSON(status), Changes: convertAll(changes, newChangeJSON),
	}
}

// convertAll never returns nil, which JSON would encode as null.
func convertAll[From, To any](values []From, convert func(From) To) []To {
	result := make([]To, len(values))
	for i, value := range values {
		result[i] = convert(value)
	}
	return result
}

func newPointJSON(sample *telemetry.Sample) pointJSON {
	getRate := func(count uint64) float32 { return float32(float64(count) / telemetry.Interval.Seconds()) }
	point := pointJSON{
		Time: sample.Index.GetEndTime().UnixMilli(), FailureRate: getRate(sample.FailureCount), BacklogShare: float32(sample.BacklogShare),
		RequestRates: map[string]float32{}, P50: map[string]float32{}, P99: map[string]float32{}, ObjectRates: map[string]float32{},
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
	loads := map[keyspace.NodeID]float64{}
	for i := range status.Ranges {
		loads[status.Ranges[i].Leader] += status.Ranges[i].Stats.Load
	}
	return convertAll(status.Nodes, func(node admin.NodeInfo) nodeJSON {
		load := &node.Load
		return nodeJSON{
			ID: node.ID, Address: formatText(node.Address), Zone: formatText(cmp.Or(node.Zone, "-")), State: node.State.String(), Health: node.GetHealth(),
			ReplicaCount: load.ReplicaCount, LeaderCount: load.LeaderCount, Load: float32(loads[node.ID]),
			DiskBytes: load.DiskBytes, DiskLimit: load.DiskLimit, BacklogBytes: load.BacklogBytes, BacklogLimit: load.BacklogLimit,
		}
	})
}

func newChangeJSON(change nodeapi.RangeChange) changeJSON {
	result := changeJSON{
		Time: int64(change.Stamp), Kind: change.Kind, RangeID: change.RangeID, Reason: formatText(cmp.Or(change.Reason, "operator")),
		Nodes: change.Nodes, RemovedNodes: change.RemovedNodes,
	}
	if change.Boundary != "" {
		result.Boundary = formatText(change.Boundary)
	}
	return result
}

func formatText[T ~string](text T) string { return keyspace.AbbreviateText(string(text), maxKeyLength) }
