package bench

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"sort"
	"sync/atomic"
	"time"
)

const (
	cyclePercent     = 80
	hotWindowPercent = 19 // The remaining 1% of reports are Zipf-distributed.
	hotRegionCount   = regionCount * 2 / 100
	hotWindowPeriod  = time.Minute
	zipfMeterCount   = 1000
	zipfExponent     = 0.99
)

// permutation is a pseudo-random bijection on [0, size) that needs no table: a Feistel network over the next even
// power of two, applied again until the result is in range.
type permutation struct {
	size     uint32
	halfBits int
	seed     uint64
}

func newPermutation(size uint32, seed uint64) permutation {
	return permutation{size: size, halfBits: (bits.Len32(size) + 1) / 2, seed: mixBits(seed)}
}

func (p permutation) getElement(index uint32) uint32 {
	mask := uint32(1)<<p.halfBits - 1
	for {
		left, right := index>>p.halfBits, index&mask
		for round := range uint64(4) {
			left, right = right, left^uint32(mixBits(p.seed+round<<32+uint64(right)))&mask
		}
		if index = left<<p.halfBits | right; index < p.size {
			return index
		}
	}
}

// workload chooses the meters that report and are read. It is safe for concurrent use.
type workload struct {
	meterCount uint32
	seed       uint64
	cycleOrder permutation
	// cycleReportCount is the number of reports taken from cycleOrder so far.
	cycleReportCount atomic.Uint64
	zipfMeters       permutation
	// zipfWeights holds the cumulative weight of each rank.
	zipfWeights []float64
}

func newWorkload(meterCount uint32, seed uint64) *workload {
	w := &workload{
		meterCount: meterCount,
		seed:       seed,
		cycleOrder: newPermutation(meterCount, seed),
		zipfMeters: newPermutation(meterCount, ^seed),
	}
	totalWeight := 0.0
	for rank := range min(zipfMeterCount, meterCount) {
		totalWeight += math.Pow(float64(rank+1), -zipfExponent)
		w.zipfWeights = append(w.zipfWeights, totalWeight)
	}
	return w
}

// pickReportingMeter returns the meter of the next report, at the given time since the load started.
func (w *workload) pickReportingMeter(random *rand.Rand, elapsed time.Duration) uint32 {
	if percentile := random.IntN(100); percentile >= cyclePercent {
		return w.pickBusyMeter(random, percentile, elapsed)
	}
	return w.cycleOrder.getElement(uint32((w.cycleReportCount.Add(1) - 1) % uint64(w.meterCount)))
}

// pickQueriedMeter returns the meter of a state get. Gets follow the distribution of the reports so far: a uniform
// choice would mostly ask for meters that have not reported yet, which checks nothing and reads nothing.
func (w *workload) pickQueriedMeter(random *rand.Rand, elapsed time.Duration) uint32 {
	if percentile := random.IntN(100); percentile >= cyclePercent {
		return w.pickBusyMeter(random, percentile, elapsed)
	}
	reportedCount := min(max(w.cycleReportCount.Load(), 1), uint64(w.meterCount))
	return w.cycleOrder.getElement(random.Uint32N(uint32(reportedCount)))
}

func (w *workload) pickBusyMeter(random *rand.Rand, percentile int, elapsed time.Duration) uint32 {
	if percentile >= cyclePercent+hotWindowPercent {
		weight := random.Float64() * w.zipfWeights[len(w.zipfWeights)-1]
		return w.zipfMeters.getElement(uint32(sort.SearchFloat64s(w.zipfWeights, weight)))
	}
	firstRegion := mixBits(w.seed+uint64(elapsed/hotWindowPeriod)) % (regionCount - hotRegionCount + 1)
	firstMeter := firstRegion * uint64(w.meterCount) / regionCount
	windowSize := max(1, hotRegionCount*uint64(w.meterCount)/regionCount)
	return uint32(firstMeter + random.Uint64N(windowSize))
}
