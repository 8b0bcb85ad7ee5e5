package degradation

import "time"

// Durations count ticks, so that neither a pause nor a clock jump shortens them.
const (
	tickInterval = 100 * time.Millisecond
	minHoldTicks = int(5 * time.Second / tickInterval)
	maxHoldTicks = int(10 * time.Minute / tickInterval)
	rampTicks    = int(10 * time.Second / tickInterval)
	// recurrenceTicks is how long after a hold a finding counts as a recurrence.
	recurrenceTicks = int(10 * time.Minute / tickInterval)
)

// tracker turns the findings of successive ticks into verdicts. Its zero value is a healthy node.
type tracker struct {
	lastFinding Finding
	// healthyTicks counts from lastFinding.
	healthyTicks, holdTicks int
	// delayAfterShedding is set for recurrenceTicks after shedding has only moved a delay to the peers.
	delayAfterShedding Milliseconds
}

func (f Finding) isWorseThan(delay Milliseconds) bool {
	return f.Cause == CauseBucket || f.Delay > delay
}

// acceptsFinding reports whether advanceTick would accept finding.
func (t *tracker) acceptsFinding(finding Finding, peerDelay Milliseconds) bool {
	return finding.isWorseThan(max(peerDelay, t.delayAfterShedding))
}

// advanceTick takes the results of FindDegradation and computePeerDelay.
func (t *tracker) advanceTick(finding Finding, peerDelay Milliseconds) Verdict {
	if t.holdTicks > 0 && t.healthyTicks < t.holdTicks+rampTicks && !t.lastFinding.isWorseThan(peerDelay) {
		*t = tracker{delayAfterShedding: max(t.delayAfterShedding, toMilliseconds(2*time.Duration(t.lastFinding.Delay)*time.Millisecond))}
	} else if t.healthyTicks > recurrenceTicks {
		t.delayAfterShedding = 0
	}
	if t.acceptsFinding(finding, peerDelay) {
		if finding.isPartial() {
			// leaderLimit answers its relapses.
			t.holdTicks = max(t.holdTicks-t.healthyTicks, minHoldTicks)
		} else {
			t.holdTicks = computeHoldTicks(t.holdTicks, t.healthyTicks)
		}
		t.lastFinding, t.healthyTicks = finding, 0
		return Verdict{State: StateDegraded, Finding: finding, WithheldShare: 1}
	}
	t.healthyTicks++
	switch ticksSinceHold := t.healthyTicks - t.holdTicks; {
	case t.holdTicks == 0 || ticksSinceHold >= rampTicks:
		return Verdict{}
	case ticksSinceHold <= 0:
		return Verdict{State: StateHeld, Finding: t.lastFinding, WithheldShare: 1}
	default:
		return Verdict{Finding: t.lastFinding, WithheldShare: 1 - float32(ticksSinceHold)/float32(rampTicks)}
	}
}

// computeHoldTicks returns the hold for a finding that comes healthyTicks after one with holdTicks, which is zero for the first.
func computeHoldTicks(holdTicks, healthyTicks int) int {
	switch ticksSinceHold := healthyTicks - holdTicks; {
	case holdTicks == 0 || ticksSinceHold > recurrenceTicks:
		return minHoldTicks
	case ticksSinceHold > 0:
		// The next hold outlasts a healthy interval like the one that has just ended.
		return min(2*healthyTicks, 4*holdTicks, maxHoldTicks)
	default:
		return holdTicks
	}
}
