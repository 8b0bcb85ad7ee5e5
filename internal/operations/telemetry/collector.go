package telemetry

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

var (
	operationNames = [...]string{kv.KindGet: "get", kv.KindPut: "put", kv.KindDelete: "delete", kv.KindScan: "scan", kv.KindAtomic: "atomic"}

	requestsDescription = prometheus.NewDesc("tierkv_requests_total",
		"Attempts that reached this node's replicas, including those that it redirected or refused.", []string{"operation"}, nil)
	durationDescription = prometheus.NewDesc("tierkv_request_duration_seconds",
		"Time from a served request's arrival at its leader to its result, estimated from a sample under load.", []string{"class"}, nil)
	failuresDescription = prometheus.NewDesc("tierkv_request_failures_total",
		"Attempts that this node refused or failed, estimated from a sample under load. Clients retry most of them.", []string{"reason"}, nil)
)

// Describe implements prometheus.Collector.
func (r *RequestRecorder) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(r, descriptions)
}

// Collect implements prometheus.Collector.
func (r *RequestRecorder) Collect(metrics chan<- prometheus.Metric) {
	for kind, name := range operationNames {
		count := r.samplers[kind].callCount.Load()
		if kv.Kind(kind) == kv.KindPut {
			count += r.batchedPutCount.Load()
		}
		if name != "" {
			metrics <- prometheus.MustNewConstMetric(requestsDescription, prometheus.CounterValue, float64(count), name)
		}
	}
	for status, reason := range failureReasons {
		if reason != "" {
			metrics <- prometheus.MustNewConstMetric(failuresDescription, prometheus.CounterValue, float64(r.failureCounts[status].Load()), reason)
		}
	}
	for class := range ClassCount {
		histogram, cumulativeCounts, count := r.getHistogram(class), map[float64]uint64{}, uint64(0)
		for i, bound := range latencyBounds {
			count += histogram[i]
			cumulativeCounts[bound] = count
		}
		seconds := float64(r.latencyNanoseconds[class].Load()) / float64(time.Second)
		metrics <- prometheus.MustNewConstHistogram(durationDescription, histogram.CountRequests(), seconds, cumulativeCounts, class.String())
	}
}
