package degradation

import (
	"slices"
	"time"
)

const (
	// The short window finds a steady fault after 8 samples, twice the length of a garbage collection.
	shortSampleCount, shortTypicalRank, shortHighRank = 15, 8, 4
	// The long window finds a fault that is present for 15% of the time.
	longSampleCount, longTypicalRank, longHighRank = 100, 15, 6
)

// window holds the latest samples of a delay, at most one per tick, newest first.
type window struct{ samples [longSampleCount]Milliseconds }

func (w *window) addSample(delay time.Duration) {
	copy(w.samples[1:], w.samples[:])
	w.samples[0] = toMilliseconds(delay)
}

func (w *window) summarizeSamples() Delay {
	sorted := w.samples
	slices.Sort(sorted[:shortSampleCount])
	typical, high := sorted[shortSampleCount-shortTypicalRank], sorted[shortSampleCount-shortHighRank]
	slices.Sort(sorted[:])
	return Delay{
		Typical: max(typical, sorted[longSampleCount-longTypicalRank]),
		High:    max(high, sorted[longSampleCount-longHighRank]),
	}
}

// selectMedian returns the lower median of each field, so that one slow link of two is the other node's. It reorders delays.
func selectMedian(delays []Delay) (median Delay) {
	if len(delays) == 0 {
		return median
	}
	index := (len(delays) - 1) / 2
	slices.SortFunc(delays, func(a, b Delay) int { return int(a.Typical) - int(b.Typical) })
	median.Typical = delays[index].Typical
	slices.SortFunc(delays, func(a, b Delay) int { return int(a.High) - int(b.High) })
	median.High = delays[index].High
	return median
}
