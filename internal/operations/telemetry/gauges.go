package telemetry

import (
	"strconv"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/cluster/placement"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

// nodeMeasurement is taken once in each Interval, so that a scrape never visits the replicas.
type nodeMeasurement struct {
	nodeapi.NodeLoad
	leaderlessCount, underReplicatedCount int
	hotBytes, coldBytes                   int64
	isObjectStoreFailing                  bool
	hasAnnouncedExpiration                bool
}

func measureNode(services *nodeapi.Services) *nodeMeasurement {
	measurement := &nodeMeasurement{NodeLoad: services.Host.GetNodeLoad(), isObjectStoreFailing: services.Objects.GetRecentFailure() != nil}
	measurement.hasAnnouncedExpiration = services.Objects.GetAnnouncedExpiration() != nil
	replicaCount := services.Host.GetSystemState().Settings.Replicas
	replicas := services.Host.ListNonFollowers()
	defer nodeapi.StatusPool.ClearAndRecycle(replicas)
	for _, replica := range replicas {
		if replica.Leader == 0 {
			measurement.leaderlessCount++
		}
		if !replica.IsLeader {
			continue
		}
		measurement.hotBytes += replica.HotBytes
		measurement.coldBytes += replica.State.Manifest.GetBytes()
		expectedCount, descriptor := replicaCount, &replica.State.Descriptor
		if descriptor.ID == keyspace.SystemRangeID {
			expectedCount = placement.GetSystemReplicaCount(countReplicaKeepers(services.Host.GetSystemState()))
		}
		if len(descriptor.Replicas)-len(replica.LaggingNodes) < expectedCount {
			measurement.underReplicatedCount++
		}
	}
	return measurement
}

func countReplicaKeepers(state *system.State) (count int) {
	for _, node := range state.Nodes {
		if node.State.KeepsReplicas() {
			count++
		}
	}
	return count
}

func registerGauges(services *nodeapi.Services, latest *atomic.Pointer[nodeMeasurement]) {
	factory := promauto.With(services.Metrics)
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "tierkv_node_info", Help: "1 once the node is in a cluster.",
		ConstLabels: prometheus.Labels{"cluster_id": services.ClusterID.String(), "node_id": strconv.Itoa(int(services.NodeID))},
	}).Set(1)
	addGauge := func(name, help string, getValue func(*nodeMeasurement) int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(getValue(latest.Load())) })
	}
	addFlag := func(name, help string, isSet func(*nodeMeasurement) bool) {
		addGauge(name, help, func(m *nodeMeasurement) int64 {
			if isSet(m) {
				return 1
			}
			return 0
		})
	}
	addGauge("tierkv_replicas", "Replicas on this node.", func(m *nodeMeasurement) int64 { return int64(m.ReplicaCount) })
	addGauge("tierkv_replicas_leaderless", "Replicas on this node that know no leader.", func(m *nodeMeasurement) int64 { return int64(m.leaderlessCount) })
	addGauge("tierkv_led_ranges", "Ranges that this node leads.", func(m *nodeMeasurement) int64 { return int64(m.LeaderCount) })
	addGauge("tierkv_led_ranges_under_replicated", "Ranges that this node leads with too few replicas that are up and caught up.",
		func(m *nodeMeasurement) int64 { return int64(m.underReplicatedCount) })
	addGauge("tierkv_led_hot_bytes", "Hot data of the ranges that this node leads.", func(m *nodeMeasurement) int64 { return m.hotBytes })
	addGauge("tierkv_led_cold_bytes", "Cold data of the ranges that this node leads.", func(m *nodeMeasurement) int64 { return m.coldBytes })
	addGauge("tierkv_backlog_limit_bytes", "The backlog at which this node refuses writes.", func(m *nodeMeasurement) int64 { return m.BacklogLimit })
	addFlag("tierkv_disk_at_limit", "1 while this node refuses writes for lack of disk space.", func(m *nodeMeasurement) bool { return m.IsAtDiskLimit })
	addFlag("tierkv_disk_stalled", "1 while a sync of the WAL is overdue.", func(m *nodeMeasurement) bool { return m.IsDiskStalled })
	addFlag("tierkv_disk_unconfirmed", "1 from a start until there is evidence that the disk is current.", func(m *nodeMeasurement) bool { return m.IsUnconfirmed })
	addFlag("tierkv_object_expiration_announced", "1 while this node knows that a lifecycle rule will delete needed objects.",
		func(m *nodeMeasurement) bool { return m.hasAnnouncedExpiration })
	addFlag("tierkv_object_store_failing", "1 while this node's requests of one kind to the bucket keep failing.", func(m *nodeMeasurement) bool { return m.isObjectStoreFailing })
}
