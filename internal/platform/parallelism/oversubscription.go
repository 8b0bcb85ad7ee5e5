package parallelism

import "runtime"

const (
	// A process that uses this share of its cores, and reads this much input per core and sample, gets extra processors.
	// Background jobs alone need none, and would only compete with requests in the kernel.
	minBusyShare = 0.72
	minBusyInput = 1 << 20
	// minBatchWeight is the least mean weight of a read. Smaller reads come from many connections, whose goroutines keep every
	// thread runnable. The kernel then preempts the workers for whole time slices.
	minBatchWeight = readWeight + 1<<10
	// usageSmoothing is the weight of one sample, so that a single garbage collection changes nothing.
	usageSmoothing = 0.1
	// retentionSampleCount makes changes rare, since each one stops the world.
	retentionSampleCount = 30
	maxExtraCount        = 2
)

// oversubscription decides when a process has more processors than cores. A goroutine in a short system call or a page fault
// keeps its processor, and so does a long time slice. Near saturation, requests then wait beside idle cores (journal/extra-processors.md).
// The extra processors cost a tenth more CPU time, so a process with a moderate load has none. Its zero value has none.
type oversubscription struct {
	meanShare      float64
	remainingCount int
}

// addSample returns the number of extra processors.
func (o *oversubscription) addSample(s sample, coreCount int) int {
	o.meanShare += usageSmoothing * (min(s.usage/float64(coreCount), 1) - o.meanShare)
	if o.meanShare >= minBusyShare && s.inputWeight >= max(int64(coreCount)*minBusyInput, s.readCount*minBatchWeight) {
		o.remainingCount = retentionSampleCount
	} else if o.remainingCount = max(o.remainingCount-1, 0); o.remainingCount == 0 {
		return 0
	}
	return min(coreCount/2, maxExtraCount)
}

// mayOversubscribe is false under a CPU quota below the number of usable CPUs, which extra threads would exhaust early in each period.
func mayOversubscribe(coreCount int, quotaCoreCount float64) bool {
	return coreCount == runtime.NumCPU() && quotaCoreCount >= float64(coreCount)
}
