package degradation

import "time"

const (
	// throughputFactor is how many times the node's requests per leadership its peers must serve.
	throughputFactor = 2
	// The node's wait for a processor must be throughputDelayFactor times theirs.
	throughputDelayFactor = 1.25
	// It must use at most unsaturatedCPUShare of their CPU time, or its requests may only be more expensive than theirs.
	unsaturatedCPUShare = 0.9
	// maxReceiverDelay is the timeout of a transfer. Transfers to a peer that waits longer end writes as unknown.
	maxReceiverDelay Milliseconds = 500
	// minShortfallTicks outlasts a garbage collection.
	minShortfallTicks = int(time.Second / tickInterval)
)

// throughputSensor finds a slow processor in an overload. A backlog then gives all nodes long waits, so FindDegradation
// finds no outlier, but each node serves as many requests as it can (journal/bugs/overloaded-peers-relieve-no-slow-node.md).
type throughputSensor struct {
	shortfallTicks int
	// leaderRatio is the part of its usual leaderships that the node had at the last measurement, and minLeaderRatio
	// the lower of the last two.
	leaderRatio, minLeaderRatio float64
}

// advanceTick calls getLeaderShare, which visits every replica, only after each minShortfallTicks of a shortfall.
func (s *throughputSensor) advanceTick(self *Report, peers []Report, getLeaderShare func() float32) Finding {
	if findShortfall(self, peers, 1).Cause == CauseNone {
		*s = throughputSensor{}
		return Finding{}
	}
	if s.shortfallTicks++; s.shortfallTicks < minShortfallTicks {
		return Finding{}
	}
	if s.shortfallTicks%minShortfallTicks == 0 {
		leaderRatio := min(float64(getLeaderShare())/usualLeaderShare, 1)
		if s.minLeaderRatio = leaderRatio; s.shortfallTicks > minShortfallTicks {
			// RequestRate is smoothed, so it lags behind new leaderships.
			s.minLeaderRatio = min(leaderRatio, s.leaderRatio)
		}
		s.leaderRatio = leaderRatio
	}
	return findShortfall(self, peers, s.minLeaderRatio)
}

// findShortfall takes the part of its usual leaderships that the node has.
func findShortfall(self *Report, peers []Report, leaderRatio float64) Finding {
	if !self.isOverloaded || len(peers) < minPeerCount {
		return Finding{}
	}
	maxCPUShare := unsaturatedCPUShare
	if self.isStarting {
		// A catch-up overloads a healthy node too.
		maxCPUShare = starvedCPUShare
	}
	finding, fasterCount := Finding{Cause: CauseCPU, Delay: self.CPU.Typical}, 0
	for i := range peers {
		if peer := &peers[i]; peer.Verdict.State == StateHealthy && peer.CPU.Typical < maxReceiverDelay &&
			leaderRatio*float64(peer.RequestRate) > max(throughputFactor*float64(self.RequestRate), leaderRatio*minLoadRate) &&
			float64(self.CPU.Typical) >= max(throughputDelayFactor*float64(peer.CPU.Typical), float64(minCPUDelay)) &&
			float64(self.CPUPercent) <= maxCPUShare*float64(peer.CPUPercent) {
			finding.PeerDelay = max(finding.PeerDelay, peer.CPU.Typical)
			fasterCount++
		}
	}
	if 2*fasterCount <= len(peers) {
		return Finding{}
	}
	return finding
}
