package expiry

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestTimelineNeverOverstatesAnAge(t *testing.T) {
	type write struct{ date, trueTime int64 }
	for seed := range uint64(50) {
		random, hasOnlyFewForwardJumps := rand.New(rand.NewPCG(seed, 0)), seed%2 == 0
		timeline, trueTime := Timeline{Time: 1e9}, int64(0)
		var writes []write
		for stepIndex := range 4 * maxGapCount {
			writes = append(writes, write{timeline.Time, trueTime})
			elapsed, jump := 1+random.Int64N(100), random.Int64N(1000)-300
			if hasOnlyFewForwardJumps && (jump < 0 || stepIndex >= maxGapCount) {
				jump = 0
			}
			timeline, trueTime = timeline.MoveTo(timeline.Time+elapsed+jump, timeline.Time+elapsed), trueTime+elapsed
			duration := 1 + random.Int64N(trueTime)
			cutoff := timeline.findCutoff(Duration(duration), time.Unix(0, timeline.Time)).UnixNano()
			for _, w := range writes {
				isExpired, isDue := w.date <= cutoff, trueTime-w.trueTime >= duration
				if isExpired && !isDue || hasOnlyFewForwardJumps && isExpired != isDue || len(timeline.Gaps) > maxGapCount {
					t.Fatalf("seed %d, step %d: isExpired is %t and isDue %t, with %d gaps", seed, stepIndex, isExpired, isDue, len(timeline.Gaps))
				}
			}
		}
	}
}

func TestConfirmationKeepsLaterGaps(t *testing.T) {
	timeline := Timeline{Time: 100, Gaps: []Gap{{10, 20}, {40, 60}}}
	for confirmedTime, expected := range map[int64]time.Duration{0: 30, 30: 20, 50: 10, 200: 0} {
		if delay := timeline.ConfirmUntil(confirmedTime).GetDelay(70, time.Unix(0, 100)); delay != expected {
			t.Errorf("the delay is %s after a confirmation until %d, expected %s", delay, confirmedTime, expected)
		}
	}
}
