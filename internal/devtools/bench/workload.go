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
	hotWindowFraction = 0.19
	zipfFraction      = 0.01 // The remaining 80% of reports cycle through all meters.
	hotRegionCount    = regionCount * 2 / 100
	hotWindowPeriod   = time.Minute
	zipfMeterCount    = 1000
	zipfExponent      = 0.99
	// recentReportCount reports of the cycle come with 10 million puts, a quarter of what the standard layouts keep on disk.
	recentReportCount = 4_000_000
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

// workload chooses the meters of one share that report and are read. The shares' choices add up to the job's
// distribution. It is safe for concurrent use.
type workload struct {
	share           Share
	meters          meterSet
	totalMeterCount uint32
	// meterCount is the number of the share's meters. The permutations yield indexes among them.
	meterCount uint32
	seed       uint64
	cycleOrder permutation
	_          [64]byte // All generators modify the next field, and only read the others.
	// cycleReportCount is the number of reports taken from cycleOrder so far.
	cycleReportCount atomic.Uint64
	_                [64]byte
	zipfMeters       permutation
	// zipfWeights holds the cumulative weight of each of the share's ranks.
	zipfWeights []float64
	// zipfFraction is the part of the share's reports that go to its ranks. It is higher in shares with the first ranks,
	// whose cycle is slower by the difference.
	zipfFraction float64
	hotWindow    atomic.Pointer[hotWindow]
}

func newWorkload(totalMeterCount uint32, seed uint64, share Share, meters meterSet) *workload {
	// Shares with one order would report adjacent meters at the same time, which the store could batch.
	meterCount, shareSeed := meters.countOwned(totalMeterCount), seed+uint64(share.Index)<<32
	w := &workload{
		share:           share,
		meters:          meters,
		totalMeterCount: totalMeterCount,
		meterCount:      meterCount,
		seed:            seed,
		cycleOrder:      newPermutation(meterCount, shareSeed),
		zipfMeters:      newPermutation(meterCount, ^shareSeed),
	}
	var totalWeight, shareWeight float64
	for rank := range min(zipfMeterCount, totalMeterCount) {
		weight := math.Pow(float64(rank+1), -zipfExponent)
		totalWeight += weight
		if rank%share.Count == share.Index {
			shareWeight += weight
			w.zipfWeights = append(w.zipfWeights, shareWeight)
		}
	}
	w.zipfFraction = zipfFraction * float64(share.Count) * shareWeight / totalWeight
	return w
}

// pickReportingMeter returns the meter of the next report, at the given time since the load started.
func (w *workload) pickReportingMeter(random *rand.Rand, elapsed time.Duration) uint32 {
	index, isBusy := w.pickBusyMeter(random, elapsed)
	if !isBusy {
		index = w.cycleOrder.getElement(uint32((w.cycleReportCount.Add(1) - 1) % uint64(w.meterCount)))
	}
	return w.meters.getGlobalIndex(index)
}

// pickQueriedMeter returns the meter of a state get. Gets follow the distribution of the reports so far: a uniform
// choice would mostly ask for meters that have not reported yet, which checks nothing and reads nothing.
// isRecent is set if the cycle reached the meter within the last recentReportCount reports, so that its state is in the hot tier.
func (w *workload) pickQueriedMeter(random *rand.Rand, elapsed time.Duration) (meter uint32, isRecent bool) {
	index, isBusy := w.pickBusyMeter(random, elapsed)
	if !isBusy {
		reportCount := max(w.cycleReportCount.Load(), 1)
		position := random.Uint32N(uint32(min(reportCount, uint64(w.meterCount))))
		index = w.cycleOrder.getElement(position)
		isRecent = (reportCount-1-uint64(position))%uint64(w.meterCount) < recentReportCount/uint64(w.share.Count)
	}
	return w.meters.getGlobalIndex(index), isRecent
}

// pickBusyMeter draws the index of a Zipf meter or of one in the hot window, or reports that the draw fell on the cycle.
func (w *workload) pickBusyMeter(random *rand.Rand, elapsed time.Duration) (index uint32, isBusy bool) {
	hot := w.getHotWindow(elapsed)
	switch draw := random.Float64() * hot.relativeRate; {
	case draw >= w.zipfFraction+hot.fraction:
		return 0, false
	case draw < w.zipfFraction:
		weight := random.Float64() * w.zipfWeights[len(w.zipfWeights)-1]
		return w.zipfMeters.getElement(uint32(sort.SearchFloat64s(w.zipfWeights, weight)) % w.meterCount), true
	}
	return hot.firstIndex + random.Uint32N(hot.meterCount), true
}

// hotWindow describes a share's meters in the busy regions of one hotWindowPeriod.
type hotWindow struct {
	periodIndex            uint64
	firstIndex, meterCount uint32
	// fraction is the rate of their reports, and relativeRate that of all the share's, over that of the mean share.
	fraction, relativeRate float64
}

func (w *workload) getHotWindow(elapsed time.Duration) *hotWindow {
	periodIndex := uint64(elapsed / hotWindowPeriod)
	if cached := w.hotWindow.Load(); cached != nil && cached.periodIndex == periodIndex {
		return cached
	}
	firstRegion := mixBits(w.seed+periodIndex) % (regionCount - hotRegionCount + 1)
	first := uint32(firstRegion * uint64(w.totalMeterCount) / regionCount)
	end := first + uint32(max(1, hotRegionCount*uint64(w.totalMeterCount)/regionCount))
	hot := &hotWindow{periodIndex: periodIndex, firstIndex: min(w.meters.countOwned(first), w.meterCount-1)}
	hot.meterCount = max(1, w.meters.countOwned(end)-hot.firstIndex)
	hot.fraction = hotWindowFraction * w.meters.getRelativeSize(first, end)
	hot.relativeRate = hot.fraction + (1-hotWindowFraction)*w.meters.getRelativeSize(0, w.totalMeterCount)
	w.hotWindow.Store(hot)
	return hot
}
