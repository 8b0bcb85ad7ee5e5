package admission

import (
	"slices"
	"sync/atomic"
	"time"
)

const (
	// DelayTickInterval is the time between two calls of DelayWindow.AdvanceTick.
	DelayTickInterval = 100 * time.Millisecond
	delaySampleCount  = 10
	// ignoredSampleCount samples at each end are outside a DelayRange.
	ignoredSampleCount = 2
	// minOverloadedDelay is the least DelayRange.Low of an overloaded node.
	minOverloadedDelay = 10 * time.Millisecond
)

// DelayRange bounds the longest queue delay of most ticks in the last second.
type DelayRange struct {
	Low  time.Duration `cbor:"1,keyasint,omitempty"`
	High time.Duration `cbor:"2,keyasint,omitempty"`
}

// IsOverloaded reports whether the node lacks CPU time for its requests. One stall raises only High.
func (r DelayRange) IsOverloaded() bool {
	return r.High >= SaturatedDelay && r.Low >= minOverloadedDelay
}

// DelayWindow summarizes the workers' recent queue delays. Only one task may call AdvanceTick.
type DelayWindow struct {
	maxDelay atomic.Int64
	summary  atomic.Pointer[DelayRange]
	// samples has the newest first.
	samples [delaySampleCount]time.Duration
	// refusalTicks counts down from the last refusal.
	refusalTicks atomic.Int64
}

// ObserveRefusal records that a CallLimit has refused a call. That shortens the queue, so the summary shows an overload for the next second regardless.
func (w *DelayWindow) ObserveRefusal() { w.refusalTicks.Store(delaySampleCount) }

func (w *DelayWindow) observeDelay(delay time.Duration) {
	if int64(delay) > w.maxDelay.Load() {
		w.maxDelay.Store(int64(delay))
	}
}

// AdvanceTick ends a sample. A delay that spans several ticks counts for each, since a worker reports only at its end.
func (w *DelayWindow) AdvanceTick() {
	delay := time.Duration(w.maxDelay.Swap(0))
	copy(w.samples[1:], w.samples[:])
	for index := range min(1+delay/DelayTickInterval, delaySampleCount) {
		w.samples[index] = delay
	}
	sorted := w.samples
	slices.Sort(sorted[:])
	summary := DelayRange{Low: sorted[ignoredSampleCount], High: sorted[delaySampleCount-1-ignoredSampleCount]}
	if w.refusalTicks.Add(-1) >= 0 {
		if summary.High >= SaturatedDelay {
			// Routers then pace their requests, so the overload can last without another refusal.
			w.refusalTicks.Store(delaySampleCount)
		}
		summary = DelayRange{Low: max(summary.Low, minOverloadedDelay), High: max(summary.High, SaturatedDelay)}
	}
	if summary != w.GetRange() {
		w.summary.Store(new(summary))
	}
}

// GetRange returns the summary as of the last tick.
func (w *DelayWindow) GetRange() DelayRange {
	if summary := w.summary.Load(); summary != nil {
		return *summary
	}
	return DelayRange{}
}
