package expiry

import (
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

// maxGapCount keeps the system state small.
const maxGapCount = 64

// Gap is an interval of Unix nanoseconds by which the date has advanced although no monotonic clock measured it.
// It is either downtime or an error of the clocks.
type Gap struct {
	Start int64 `cbor:"1,keyasint"`
	End   int64 `cbor:"2,keyasint"`
}

// Timeline is an immutable record of the time that counts toward the age of keys: all before Time, except for Gaps.
type Timeline struct {
	// Time is in Unix nanoseconds, and zero before the first record.
	Time int64 `cbor:"1,keyasint,omitempty"`
	// Gaps is sorted, has no overlaps, and ends by Time.
	Gaps []Gap `cbor:"2,keyasint,omitempty"`
}

// MoveTo returns the timeline at now, to which a monotonic clock has counted up to measuredTime.
// A date that goes back removes the gaps after it, since it must pass those times again.
func (t Timeline) MoveTo(now, measuredTime int64) Timeline {
	var gaps []Gap
	for _, gap := range append(slices.Clone(t.Gaps), Gap{Start: max(measuredTime, t.Time), End: now}) {
		if gap.End = min(gap.End, now); gap.Start < gap.End {
			gaps = append(gaps, gap)
		}
	}
	if len(gaps) > maxGapCount {
		// A later gap of the same length reduces the age of at least the same keys.
		gaps[1].Start -= gaps[0].End - gaps[0].Start
		gaps = gaps[1:]
	}
	return Timeline{Time: now, Gaps: gaps}
}

// ConfirmUntil returns the timeline in which all time before confirmedTime counts.
func (t Timeline) ConfirmUntil(confirmedTime int64) Timeline {
	confirmed := Timeline{Time: max(t.Time, confirmedTime)}
	for _, gap := range t.Gaps {
		if gap.Start = max(gap.Start, confirmedTime); gap.Start < gap.End {
			confirmed.Gaps = append(confirmed.Gaps, gap)
		}
	}
	return confirmed
}

// GetDelay returns by how much a key must be older than duration to expire at now.
func (t Timeline) GetDelay(duration Duration, now time.Time) time.Duration {
	if duration == Forever {
		return 0
	}
	return now.Add(-time.Duration(duration)).Sub(t.findCutoff(duration, now))
}

// findCutoff returns the time since which duration has been measured at now.
func (t Timeline) findCutoff(duration Duration, now time.Time) time.Time {
	cutoff := now.Add(-time.Duration(duration))
	for _, gap := range slices.Backward(t.Gaps) {
		if end := min(gap.End, now.UnixNano()); end > gap.Start && time.Unix(0, end).After(cutoff) {
			cutoff = cutoff.Add(time.Duration(gap.Start - end))
		}
	}
	return cutoff
}

// ListCutoffs returns what has expired in span at now.
func (t Timeline) ListCutoffs(segments Segments, span keyspace.Span, now time.Time) (cutoffs []manifest.Cutoff) {
	for _, segment := range segments.SelectOverlapping(span) {
		cutoffs = append(cutoffs, Segments{segment}.ListCutoffs(span, now.Add(-t.GetDelay(segment.Duration, now)))...)
	}
	return cutoffs
}
