package degradation

import (
	"testing"
	"time"
)

// The node waits 15 ms without leaders, and has a finding whenever it leads over 20% of its usual share.
func TestRelapsesAboveSteadyDelayBecomeRare(t *testing.T) {
	const hourTicks = int(time.Hour / tickInterval)
	var limit leaderLimit
	var verdicts tracker
	relapseCount := 0
	for tick := range 2 * hourTicks {
		var finding Finding
		if limit.withheldShare < 0.8 {
			finding = Finding{Cause: CauseCPU, Delay: 200}
			limit.halveLimit(finding, (1-limit.withheldShare)*usualLeaderShare)
			relapseCount += tick / hourTicks
		}
		limit.advanceTick(verdicts.advanceTick(finding, 0).State, 15, 0)
	}
	if maxCount := hourTicks / maxHoldTicks; relapseCount == 0 || relapseCount > maxCount {
		t.Errorf("the second hour had %d relapses, expected 1 to %d", relapseCount, maxCount)
	}
}
