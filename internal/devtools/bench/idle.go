package bench

import (
	"context"
	"time"
)

// idleSampleDuration is the end of the idle period over which CPU time is measured.
const idleSampleDuration = 10 * time.Second

// IdleReport describes the busiest and the largest node at the end of a period without requests.
type IdleReport struct {
	Seconds          float64 `json:"seconds"`
	MaxNodeCores     float64 `json:"max_node_cores"`
	MedianNodeCores  float64 `json:"median_node_cores"`
	MaxResidentBytes int64   `json:"max_resident_bytes"`
}

func (j *job) measureIdle(ctx context.Context) *IdleReport {
	j.options.printProgress("idling for %v", j.options.IdleDuration)
	sampleDuration := min(idleSampleDuration, j.options.IdleDuration)
	_ = sleepFor(ctx, j.options.IdleDuration-sampleDuration) // Run reports the context's end.
	before := j.store.GetMetrics(ctx)
	_ = sleepFor(ctx, sampleDuration)
	after := j.store.GetMetrics(ctx)
	sample := summarizeSample(before, after, sampleDuration, 0)
	return &IdleReport{
		Seconds: j.options.IdleDuration.Seconds(), MaxNodeCores: sample.MaxNodeCores, MedianNodeCores: sample.MedianNodeCores,
		MaxResidentBytes: after.getMaximum(metricResidentBytes),
	}
}
