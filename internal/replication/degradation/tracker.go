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

// advanceTick takes the results of FindDegradation and computePeerDelay.
func (t *tracker) advanceTick(finding Finding, peerDelay Milliseconds) Verdict {
	isWorseThan := func(f Finding, delay Milliseconds) bool { return f.Cause == CauseBucket || f.Delay > delay }
	if t.holdTicks > 0 && t.healthyTicks < t.holdTicks+rampTicks && !isWorseThan(t.lastFinding, peerDelay) {
		*t = tracker{delayAfterShedding: max(t.delayAfterShedding, toMilliseconds(2*time.Duration(t.lastFinding.Delay)*time.Millisecond))}
	} else if t.healthyTicks > recurrenceTicks {
		t.delayAfterShedding = 0
	}
	if isWorseThan(finding, max(peerDelay, t.delayAfterShedding)) {
		switch ticksSinceHold := t.healthyTicks - t.holdTicks; {
		case t.holdTicks == 0 || ticksSinceHold > recurrenceTicks:
			t.holdTicks = minHoldTicks
		case ticksSinceHold > 0:
			// The next hold outlasts a healthy interval like the one that has just ended.
			t.holdTicks = min(2*t.healthyTicks, 4*t.holdTicks, maxHoldTicks)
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
