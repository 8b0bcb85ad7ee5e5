package batching

import (
	"slices"
	"testing"
	"time"
)

func TestLimiterPausesOnlyAboveItsRate(t *testing.T) {
	const interval = 4 * time.Millisecond
	for gap, expected := range map[time.Duration][]time.Duration{
		interval:   {0, 0, 0, 0, 0, 0},
		0:          {0, 0, 0, interval, interval, interval},
		-time.Hour: {0, interval, interval, interval, interval, interval},
	} {
		var limiter Limiter
		var pauses []time.Duration
		for now := time.Unix(1e9, 0); len(pauses) < len(expected); now = now.Add(gap) {
			pauses = append(pauses, limiter.RecordBatch(now, interval))
		}
		if !slices.Equal(pauses, expected) {
			t.Errorf("batches %v apart have pauses %v, expected %v", gap, pauses, expected)
		}
	}
}

func TestIntervalsFollowOnlyLastingRoundTrips(t *testing.T) {
	var filter RoundTripFilter
	for _, step := range []struct {
		roundTrip   time.Duration
		sampleCount int
		expected    Intervals
	}{
		{time.Millisecond, 7, Intervals{}},
		{time.Second, 3, Intervals{}},
		{time.Second, 1, Intervals{PeerWrite: maxInterval, Sync: maxInterval}},
		{6 * time.Millisecond, 4, Intervals{PeerWrite: 3 * time.Millisecond, Sync: 6 * time.Millisecond}},
		{-time.Second, 4, Intervals{}},
	} {
		for range step.sampleCount {
			filter.AddSample(step.roundTrip)
		}
		if actual := ComputeIntervals(filter.GetMedian()); actual != step.expected {
			t.Errorf("after round trips of %v, the intervals are %+v, expected %+v", step.roundTrip, actual, step.expected)
		}
	}
}
