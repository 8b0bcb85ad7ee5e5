// Package batching limits how often a node syncs its WAL and writes to each peer.
//
// Without a limit, batches form only while the CPU is saturated, so a light load costs nearly as much as a heavy one.
// The limit is one batch per round trip to a peer. A write takes at least one round trip, so a lone caller never
// reaches the limit. A node that lacks CPU has longer round trips, and so larger batches (journal/adaptive-batching.md).
package batching

import (
	"slices"
	"time"
)

const (
	// minRoundTrip is twice the resolution of the runtime's timers.
	minRoundTrip = 2 * time.Millisecond
	// maxInterval keeps elections and leadership transfers well within their timeouts.
	maxInterval = 8 * time.Millisecond
	// burstCount is the number of batches that need no pause after an idle period.
	burstCount = 4
)

// ComputeInterval returns the least mean time between two batches of a node whose nearest peer answers in roundTrip.
// Zero means no limit.
func ComputeInterval(roundTrip time.Duration) time.Duration {
	if roundTrip < minRoundTrip {
		return 0
	}
	return min(roundTrip, maxInterval)
}

// RoundTripFilter is the median of a link's last round trips, which one pause of either process does not change.
// Missing samples count as zero.
type RoundTripFilter struct{ samples [7]time.Duration }

// AddSample replaces the oldest sample.
func (f *RoundTripFilter) AddSample(roundTrip time.Duration) {
	copy(f.samples[1:], f.samples[:])
	f.samples[0] = roundTrip
}

// GetMedian returns the median of the samples.
func (f *RoundTripFilter) GetMedian() time.Duration {
	sorted := f.samples
	slices.Sort(sorted[:])
	return sorted[len(sorted)/2]
}

// Limiter is a token bucket for the batches of one task. Its zero value is full.
type Limiter struct{ nextTime time.Time }

// RecordBatch returns how long after startTime the next batch may start, which is at most interval.
func (l *Limiter) RecordBatch(startTime time.Time, interval time.Duration) time.Duration {
	pause := min(max(l.nextTime.Sub(startTime), -(burstCount-1)*interval), 0) + interval
	l.nextTime = startTime.Add(pause)
	return max(pause, 0)
}
