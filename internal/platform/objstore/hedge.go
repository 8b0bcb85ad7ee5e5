package objstore

import (
	"slices"
	"sync"
	"time"
)

const (
	// hedgePercentile is the latency percentile after which a second request is sent.
	hedgePercentile = 90
	// latencySampleCount recent latencies give the percentile, which is recomputed every hedgeUpdateInterval samples.
	latencySampleCount  = 512
	hedgeUpdateInterval = 16
	initialHedgeDelay   = 100 * time.Millisecond
	// minHedgeDelay keeps scheduling noise from causing hedges against a store on the local network.
	minHedgeDelay = 10 * time.Millisecond
	// Each request earns hedgeBudgetShare of a hedge, so a store that slows down as a whole gets at most that much extra load.
	hedgeBudgetShare = 0.15
	maxHedgeBudget   = 10
)

// hedgePolicy decides when a slow read is sent a second time.
type hedgePolicy struct {
	mutex       sync.Mutex
	latencies   [latencySampleCount]time.Duration
	sampleCount int
	delay       time.Duration
	budget      float64
}

// beginRequest returns how long the request may take before it is hedged.
func (h *hedgePolicy) beginRequest() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.budget = min(maxHedgeBudget, h.budget+hedgeBudgetShare)
	if h.delay == 0 {
		return initialHedgeDelay
	}
	return h.delay
}

func (h *hedgePolicy) takeBudget() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.budget < 1 {
		return false
	}
	h.budget--
	return true
}

func (h *hedgePolicy) recordLatency(latency time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.latencies[h.sampleCount%latencySampleCount] = latency
	h.sampleCount++
	// A sort costs as much as a GET, so a full window is sorted less often.
	if h.sampleCount%hedgeUpdateInterval == 0 &&
		(h.sampleCount < latencySampleCount || h.sampleCount%(4*hedgeUpdateInterval) == 0) {
		latencies := h.latencies
		sorted := latencies[:min(h.sampleCount, latencySampleCount)]
		slices.Sort(sorted)
		h.delay = max(minHedgeDelay, sorted[len(sorted)*hedgePercentile/100])
	}
}
