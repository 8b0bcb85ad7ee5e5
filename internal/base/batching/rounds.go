package batching

import "time"

const (
	// roundPeriod adds about 4 ms to a put. Half of it saves no CPU on four cores, and twice as much saves little more.
	roundPeriod = time.Millisecond
	// minPacedCPUShare is the usage below which a node has no need for the CPU time that paced rounds save.
	minPacedCPUShare = 0.78
	// minUpdateRate is the number of log updates per second below which a worker has too few events to share a round.
	// A lone caller stays far below it, whatever background jobs add to the CPU usage.
	minUpdateRate = 32_000
)

// ComputeRoundPeriod returns the time between the rounds of workers that each log updateRate updates per second,
// on a node that uses cpuShare of its cores. Zero means that each event starts a round (journal/paced-rounds.md).
func ComputeRoundPeriod(updateRate, cpuShare float64) time.Duration {
	if updateRate < minUpdateRate || cpuShare < minPacedCPUShare {
		return 0
	}
	return roundPeriod
}
