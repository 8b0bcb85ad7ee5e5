package bench

import (
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// The node metrics that the report uses.
const (
	metricCPUSeconds          = "process_cpu_seconds_total"
	metricResidentBytes       = "process_resident_memory_bytes"
	metricFlushBytes          = "tierkv_flush_bytes_total"
	metricHotCompactionBytes  = "tierkv_hot_compaction_bytes_total"
	metricUploadBytes         = "tierkv_upload_bytes_total"
	metricEvictedBytes        = "tierkv_evicted_bytes_total"
	metricColdCompactionBytes = "tierkv_cold_compaction_bytes_total"
	metricBacklogBytes        = "tierkv_backlog_bytes"
	metricMemtableBytes       = "tierkv_memtable_bytes"
	metricCompactionBacklog   = "tierkv_cold_compaction_backlog_bytes"
	metricDiskBytes           = "tierkv_disk_allocated_bytes"
	metricMaxColdRuns         = "tierkv_cold_runs_max"
	metricObjectRequests      = "tierkv_object_requests_total"
)

// ClusterMetrics holds the counters and gauges of each node that answered, under keys of the form name{labels}.
type ClusterMetrics map[keyspace.NodeID]map[string]float64

// getNodeValue sums the node's series that have the name and contain each of the labels.
func (m ClusterMetrics) getNodeValue(nodeID keyspace.NodeID, name string, labels ...string) float64 {
	var total float64
	for key, value := range m[nodeID] {
		seriesName, seriesLabels, _ := strings.Cut(key, "{")
		isMatch := seriesName == name
		for _, label := range labels {
			isMatch = isMatch && strings.Contains(seriesLabels, label)
		}
		if isMatch {
			total += value
		}
	}
	return total
}

func (m ClusterMetrics) getTotal(name string) int64 {
	var total float64
	for nodeID := range m {
		total += m.getNodeValue(nodeID, name)
	}
	return int64(total)
}

func (m ClusterMetrics) getMaximum(name string) int64 {
	var maximum float64
	for nodeID := range m {
		maximum = max(maximum, m.getNodeValue(nodeID, name))
	}
	return int64(maximum)
}

// getIncrease sums a counter's growth over the nodes that are in both samples. A counter that fell belongs to a
// restarted node, and counts from zero.
func (m ClusterMetrics) getIncrease(earlier ClusterMetrics, name string, labels ...string) float64 {
	var total float64
	for nodeID := range m {
		if earlier[nodeID] == nil {
			continue
		}
		value, earlierValue := m.getNodeValue(nodeID, name, labels...), earlier.getNodeValue(nodeID, name, labels...)
		if value < earlierValue {
			earlierValue = 0
		}
		total += value - earlierValue
	}
	return total
}

// formatTotals describes the state of tiering for a progress line: the largest disk and backlog, and the jobs' totals.
func (m ClusterMetrics) formatTotals() string {
	return fmt.Sprintf("disk %s, backlog %s, uploaded %s, evicted %s, compacted %s",
		formatBytes(m.getMaximum(metricDiskBytes)), formatBytes(m.getMaximum(metricBacklogBytes)), formatBytes(m.getTotal(metricUploadBytes)),
		formatBytes(m.getTotal(metricEvictedBytes)), formatBytes(m.getTotal(metricColdCompactionBytes)))
}

// summarizeServers describes what the servers did between two samples that are duration apart.
func summarizeServers(before, after ClusterMetrics, duration time.Duration) ServerReport {
	getCount := func(name string) int64 { return int64(after.getIncrease(before, name)) }
	getRate := func(name string, labels ...string) float64 {
		return after.getIncrease(before, name, labels...) / duration.Seconds()
	}
	readRate := getRate(metricObjectRequests, `priority="read"`)
	return ServerReport{
		NodeCount:             len(after),
		ServerCores:           getRate(metricCPUSeconds),
		MaxResidentBytes:      after.getMaximum(metricResidentBytes),
		MaxDiskBytes:          after.getMaximum(metricDiskBytes),
		FlushBytes:            getCount(metricFlushBytes),
		HotCompactionBytes:    getCount(metricHotCompactionBytes),
		UploadBytes:           getCount(metricUploadBytes),
		EvictedBytes:          getCount(metricEvictedBytes),
		ColdCompactionBytes:   getCount(metricColdCompactionBytes),
		StartMaxColdRuns:      before.getMaximum(metricMaxColdRuns),
		EndMaxColdRuns:        after.getMaximum(metricMaxColdRuns),
		ObjectPutRate:         getRate(metricObjectRequests, `operation="put"`),
		ObjectReadRate:        readRate,
		BackgroundRequestRate: getRate(metricObjectRequests) - readRate,
		GCCycleCount:          getCount(metricGCCycles),
		GCSeconds:             after.getIncrease(before, metricGCSeconds),
		Traffic:               measureTrafficRates(getRate, len(after)),
		IORates:               measureIORates(getRate),
	}
}

func formatBytes(byteCount int64) string {
	return humanize.IBytes(uint64(max(byteCount, 0)))
}
