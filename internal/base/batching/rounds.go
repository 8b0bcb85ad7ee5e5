package batching

import "time"

// minUpdateRate is the number of log updates per second below which a worker has too few events to share a round.
// A lone caller stays far below it, whatever background jobs add to the CPU usage.
const minUpdateRate = 32_000

// roundPeriods is in descending order. Each period is a multiple of the next, so nodes with different ones still share round boundaries.
var roundPeriods = [...]struct {
	minCPUShare float64
	period      time.Duration
}{{0.85, 2 * time.Millisecond}, {0.7, time.Millisecond}, {0.5, time.Millisecond / 2}}

// ComputeRoundPeriod returns the time between the rounds of workers that each log updateRate updates per second,
// on a node that uses cpuShare of its cores. Zero means that each event starts a round (journal/paced-rounds.md).
func ComputeRoundPeriod(updateRate, cpuShare float64) time.Duration {
	for _, step := range roundPeriods {
		if updateRate >= minUpdateRate && cpuShare >= step.minCPUShare {
			return step.period
		}
	}
	return 0
}
