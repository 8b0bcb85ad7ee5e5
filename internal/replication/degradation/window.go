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

// summarizeRecent covers only the short window.
func (w *window) summarizeRecent() Delay {
	sorted := [shortSampleCount]Milliseconds(w.samples[:shortSampleCount])
	slices.Sort(sorted[:])
	return Delay{Typical: sorted[shortSampleCount-shortTypicalRank], High: sorted[shortSampleCount-shortHighRank]}
}

func (w *window) summarizeSamples() Delay {
	recent, sorted := w.summarizeRecent(), w.samples
	slices.Sort(sorted[:])
	return Delay{
		Typical: max(recent.Typical, sorted[longSampleCount-longTypicalRank]),
		High:    max(recent.High, sorted[longSampleCount-longHighRank]),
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

// summarizeSporadicDelay finds stalls that move between most of a node's links, as retransmission timeouts do, long
// before any one link has had enough of them. It takes the worst quarter of the links at each recent tick. The worst
// link of all is left out, since that may be the other node's fault. It reorders links.
func summarizeSporadicDelay(links []*window) Delay {
	const minLinkCount = 3
	if len(links) < minLinkCount {
		return Delay{}
	}
	delays := make([]Milliseconds, 0, 16)
	for _, link := range links {
		delays = append(delays, slices.Max(link.samples[:shortSampleCount]))
	}
	slices.Sort(delays)
	medianPeak := delays[(len(delays)-1)/2]
	worstIndex := slices.Index(links, slices.MaxFunc(links, func(a, b *window) int { return a.sumRecent() - b.sumRecent() }))
	links[0], links[worstIndex] = links[worstIndex], links[0]
	var combined window
	for tick := range shortSampleCount {
		delays = delays[:0]
		for _, link := range links[1:] {
			delays = append(delays, link.samples[tick])
		}
		slices.Sort(delays)
		combined.samples[tick] = min(delays[len(delays)*3/4], medianPeak)
	}
	return combined.summarizeSamples()
}

func (w *window) sumRecent() (total int) {
	for _, sample := range w.samples[:shortSampleCount] {
		total += int(sample)
	}
	return total
}
