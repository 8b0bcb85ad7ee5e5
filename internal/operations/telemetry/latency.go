package telemetry

import (
	"slices"
	"time"
)

// Class groups the requests that have comparable latencies.
type Class uint8

// A get is cold if neither the memtables nor the hot tables hold its key and its range has cold data, whether or not a cache answers.
const (
	ClassWrite Class = iota
	ClassHotGet
	ClassColdGet
	ClassScan
	ClassCount
)

// String returns the name that metrics and the status page use.
func (c Class) String() string { return [...]string{"write", "hot_get", "cold_get", "scan"}[c] }

// latencyBounds holds the inclusive upper bounds of the buckets, in seconds. They are densest around the targets of 3, 10 and 20 ms.
var latencyBounds = [...]float64{
	0.0001, 0.00025, 0.0005, 0.001, 0.002, 0.003, 0.005, 0.0075, 0.01, 0.015, 0.02, 0.03, 0.05, 0.075, 0.1, 0.15, 0.25, 0.5, 1, 2.5, 5, 10,
}

// Histogram counts requests by latency. The last bucket has no upper bound.
type Histogram [len(latencyBounds) + 1]uint64

func findBucket(latency time.Duration) int {
	index, _ := slices.BinarySearch(latencyBounds[:], latency.Seconds())
	return index
}

// CountRequests returns the sum of the buckets.
func (h *Histogram) CountRequests() (total uint64) {
	for _, count := range h {
		total += count
	}
	return total
}

// EstimateQuantile interpolates as Prometheus does, and returns seconds. It returns false for an empty histogram.
func (h *Histogram) EstimateQuantile(quantile float64) (float64, bool) {
	rank, lowerBound := quantile*float64(h.CountRequests()), 0.0
	if rank == 0 {
		return 0, false
	}
	for i, upperBound := range latencyBounds {
		if count := float64(h[i]); rank <= count {
			return lowerBound + (upperBound-lowerBound)*rank/count, true
		}
		rank, lowerBound = rank-float64(h[i]), upperBound
	}
	return lowerBound, true
}
