package bench

import (
	"testing"
	"time"
)

func TestServerReportCountsTrafficAndGCCycles(t *testing.T) {
	values := map[string]float64{
		metricPeerBytes: 200,
		metricClientSocketBytes + `{caller="node",direction="received"}`:   4,
		metricClientSocketBytes + `{caller="node",direction="sent"}`:       6,
		metricClientSocketBytes + `{caller="client",direction="received"}`: 120,
		metricClientSocketBytes + `{caller="client",direction="sent"}`:     30,
		metricGCCycles: 2,
	}
	before, after := ClusterMetrics{1: {}, 2: {}, 3: {}}, ClusterMetrics{1: values, 2: values, 3: values}
	report := summarizeServers(before, after, time.Second)
	const expected = "310 between zones; replication 200, calls between nodes 10, requests 120, responses 30"
	if actual := report.Traffic.formatPerPut(3); actual != expected || report.GCCycleCount != 6 {
		t.Errorf("got %q and %d GC cycles, expected %q and 6", actual, report.GCCycleCount, expected)
	}
}

func TestFixedWorkIgnoresNodesWithoutProbe(t *testing.T) {
	actual := summarizeFixedWork([]ClusterMetrics{
		{1: {metricFixedWorkSeconds: 0.5}, 2: {}},
		{1: {metricFixedWorkSeconds: 2}, 2: {metricFixedWorkSeconds: 0.25}},
	})
	if expected := (FixedWorkTimes{Min: 250_000, Median: 500_000, Max: 2_000_000}); actual != expected {
		t.Errorf("got %+v, expected %+v", actual, expected)
	}
}
