package bench

import (
	"fmt"
	"slices"
)

const (
	metricGCCycles         = "go_gc_cycles_total_gc_cycles_total"
	metricGCSeconds        = "go_cpu_classes_gc_total_cpu_seconds_total"
	metricFixedWorkSeconds = "tierkv_fixed_work_seconds"
)

// FixedWorkTimes summarizes the nodes' probes of their machines' speed, in microseconds. Zero means no probe.
type FixedWorkTimes struct {
	Min    float64 `json:"min_us"`
	Median float64 `json:"median_us"`
	Max    float64 `json:"max_us"`
}

func summarizeFixedWork(samples []ClusterMetrics) FixedWorkTimes {
	var times []float64
	for _, sample := range samples {
		for _, values := range sample {
			if seconds := values[metricFixedWorkSeconds]; seconds > 0 {
				times = append(times, seconds*1e6)
			}
		}
	}
	if len(times) == 0 {
		return FixedWorkTimes{}
	}
	slices.Sort(times)
	return FixedWorkTimes{Min: times[0], Median: times[len(times)/2], Max: times[len(times)-1]}
}

// formatInterference describes the causes of a slow window that are outside the store's own work.
func (r WindowReport) formatInterference() string {
	return fmt.Sprintf("%d GC cycles with %.1f s of CPU; fixed work min %.0f us, median %.0f us, max %.0f us",
		r.GCCycleCount, r.GCSeconds, r.FixedWork.Min, r.FixedWork.Median, r.FixedWork.Max)
}
