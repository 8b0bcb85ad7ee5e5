package degradation

import "time"

// A window weighs a delay by its share of the time, and caps one pause. A stall that recurs every 20 s stays below
// that share, while the first has extended the peers' suspicion timeout, so later ones would stop the node's ranges in full.
const (
	// minTypicalStall is the shortest stall that can cause a suspicion. minHighStall is lower, so that stalls of
	// similar length on all nodes make none an outlier.
	minTypicalStall Milliseconds = 400
	minHighStall    Milliseconds = 200
	// Delays that are less than minStallGapTicks apart belong to one stall.
	minStallGapTicks = 5
	// maxStallGapTicks exceeds the time for which a stall extends the default suspicion timeout.
	maxStallGapTicks = int(35 * time.Second / tickInterval)
	// reportDelayTicks lets the peers' reports of a common stall arrive before it counts as typical.
	reportDelayTicks = 4
)

// stallDetector finds the long delays of one resource that recur. Its zero value has seen none.
type stallDetector struct {
	typical, high stallSeries
	// recurringTicks counts the consecutive ticks at which typical was recurring.
	recurringTicks int
	summary        Delay
}

// advanceTick takes the longest delay since the previous tick, and updates summary.
func (d *stallDetector) advanceTick(delay time.Duration) {
	sample := toMilliseconds(delay)
	d.summary = Delay{Typical: d.typical.advanceTick(sample, minTypicalStall), High: d.high.advanceTick(sample, minHighStall)}
	d.summary.High = max(d.summary.High, d.summary.Typical)
	if d.recurringTicks++; d.summary.Typical == 0 {
		d.recurringTicks = 0
	} else if d.recurringTicks <= reportDelayTicks {
		d.summary.Typical = 0
	}
}

// raiseDelay returns delay, raised to the length of the recurring stalls.
func (d *stallDetector) raiseDelay(delay Delay) Delay {
	return Delay{Typical: max(delay.Typical, d.summary.Typical), High: max(delay.High, d.summary.High)}
}

// stallSeries holds the last two stalls.
type stallSeries struct {
	previous, latest Milliseconds
	// gapTicks separated the two, and quietTicks have followed the latest.
	gapTicks, quietTicks int
}

// advanceTick returns the shorter of the last two stalls of at least minStall, until the next is overdue by their gap.
func (s *stallSeries) advanceTick(delay, minStall Milliseconds) Milliseconds {
	switch {
	case delay < minStall:
		if s.quietTicks++; s.quietTicks > maxStallGapTicks {
			s.latest = 0
		}
	case s.quietTicks < minStallGapTicks:
		s.latest, s.quietTicks = max(s.latest, delay), 0
	default:
		*s = stallSeries{previous: s.latest, latest: delay, gapTicks: s.quietTicks}
	}
	if s.quietTicks > 2*s.gapTicks {
		return 0
	}
	return min(s.previous, s.latest)
}
