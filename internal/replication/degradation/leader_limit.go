package degradation

import "time"

const (
	// usualLeaderShare is the part of its replicas to which Verdict.WithheldShare refers.
	usualLeaderShare = 1.0 / 3
	// minSevereDelay is the sync latency or round trip from which even a few leaderships cost more than their peers' extra load.
	minSevereDelay Milliseconds = 100
	// The return of leaderships slows down as the node's wait for a processor nears maxRampDelay, or rampDelayFactor
	// times its peers' delay if that is more. Both are below the thresholds of a finding, as hysteresis.
	maxRampDelay    = minCPUDelay * 3 / 5
	rampDelayFactor = 2
	// That bound is at least baseDelayFactor times a wait that the leaderships do not explain: the node's wait without
	// them, or its mean over about usualDelayTicks while it had no limit.
	baseDelayFactor = 1.5
	usualDelayTicks = float32(10 * time.Second / tickInterval)
	// maxLimitHoldTicks is shorter than maxHoldTicks, since the return after it is gradual.
	maxLimitHoldTicks = int(time.Minute / tickInterval)
)

// isPartial reports whether a node with this finding may be fit for a part of its leaderships.
func (f Finding) isPartial() bool {
	return f.Cause == CauseCPU || (f.Cause == CauseDisk || f.Cause == CauseNetwork) && f.Delay < minSevereDelay
}

// leaderLimit finds the leaderships that a node can carry after a partial finding (journal/bugs/starved-node-leads-all-or-nothing.md).
// Its zero value is no limit.
type leaderLimit struct {
	finding Finding
	// withheldShare stays at heldShare or above until quietTicks, which count from the last finding, exceed holdTicks
	// or maxLimitHoldTicks.
	withheldShare, heldShare float32
	quietTicks, holdTicks    int
	// These are the waits of baseDelayFactor, in milliseconds.
	leaderlessDelay, usualDelay float32
}

// halveLimit takes the part of its replicas that the node leads at the start of a finding.
func (l *leaderLimit) halveLimit(finding Finding, leaderShare float32) {
	// A finding early in a return may have another cause than the few leaderships, so a quarter of the previous bound remains.
	l.heldShare = min(max(1-leaderShare/usualLeaderShare/2, (1+l.withheldShare)/2), (3+l.heldShare)/4)
	l.finding, l.withheldShare = finding, 1
	l.quietTicks, l.holdTicks = 0, computeHoldTicks(l.holdTicks, l.quietTicks)
}

// advanceTick takes the node's state, its Typical wait for a processor and the result of computePeerCPUDelay.
func (l *leaderLimit) advanceTick(state State, delay, peerDelay Milliseconds) {
	l.quietTicks++
	switch {
	case l.withheldShare == 0:
		l.heldShare = 0
		l.usualDelay += (float32(min(delay, minCPUDelay)) - l.usualDelay) / usualDelayTicks
	case state == StateDegraded:
		l.withheldShare, l.quietTicks = 1, 0
	case state == StateHeld:
		l.leaderlessDelay = float32(min(delay, minCPUDelay))
	default:
		var minShare float32
		if l.quietTicks <= min(l.holdTicks, maxLimitHoldTicks) && peerDelay <= max(delay, minCPUDelay) {
			minShare = min(l.heldShare, l.withheldShare)
		}
		headroom := max(1-float32(delay)/l.computeMaxDelay(peerDelay), 0)
		l.withheldShare = max(l.withheldShare-headroom/float32(rampTicks), minShare)
	}
}

// computeMaxDelay returns the wait for a processor, in milliseconds, at which the return of leaderships stops.
func (l *leaderLimit) computeMaxDelay(peerDelay Milliseconds) float32 {
	maxDelay := max(float32(maxRampDelay), rampDelayFactor*float32(peerDelay))
	// The higher bound can lead to another finding, so above heldShare it waits for the whole hold.
	if l.withheldShare > l.heldShare || l.quietTicks > l.holdTicks {
		return max(maxDelay, baseDelayFactor*max(l.leaderlessDelay, l.usualDelay))
	}
	return maxDelay
}

// limitVerdict returns verdict with at least this limit's share withheld.
func (l *leaderLimit) limitVerdict(verdict Verdict) Verdict {
	if l.withheldShare > verdict.WithheldShare {
		verdict.Finding, verdict.WithheldShare = l.finding, l.withheldShare
	}
	return verdict
}
