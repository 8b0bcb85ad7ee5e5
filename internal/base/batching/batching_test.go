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

func TestIntervalFollowsOnlyLastingRoundTrips(t *testing.T) {
	var filter RoundTripFilter
	for _, step := range []struct {
		roundTrip   time.Duration
		sampleCount int
		expected    time.Duration
	}{
		{time.Millisecond, 7, 0},
		{time.Second, 3, 0},
		{time.Second, 1, maxInterval},
		{6 * time.Millisecond, 4, 6 * time.Millisecond},
		{-time.Second, 4, 0},
	} {
		for range step.sampleCount {
			filter.AddSample(step.roundTrip)
		}
		if actual := ComputeInterval(filter.GetMedian()); actual != step.expected {
			t.Errorf("after round trips of %v, the interval is %v, expected %v", step.roundTrip, actual, step.expected)
		}
	}
}
