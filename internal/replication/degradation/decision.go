package degradation

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/platform/admission"
)

const (
	// outlierFactor is how many times its peers' High delay a node's Typical delay must be.
	outlierFactor = 3
	// Delays below these are not worth a change of leaders. Zones of one region are a few milliseconds apart.
	minCPUDelay     Milliseconds = 20
	minDiskDelay    Milliseconds = 20
	minNetworkDelay Milliseconds = 40
	// minStartDelay is more than a catch-up or thousands of elections add to a sync or a round trip.
	minStartDelay Milliseconds = 200
	// minBucketSilence spans several probes.
	minBucketSilence Milliseconds = 1400
	// If a peer lacks the capacity for more leaders, outlierFactor rises to extremeFactor times the relative growth of
	// its load: to 10 in a cluster of three, and to 4 in one of six.
	extremeFactor = 20
	// starvedCPUShare is the part of a peer's utilization below which a node's wait for a processor is not its own work.
	starvedCPUShare = 0.75
	// minReference raises the least delay of a finding to 50 ms in a cluster of three, where a shed costs most.
	minReference Milliseconds = 5
	// minExtremeReference keeps a delay that costs less than an overload from counting as extreme.
	minExtremeReference Milliseconds = 8
	// saturatedCPUPercent is the utilization that a peer must stay below with its part of the node's requests.
	saturatedCPUPercent = 80
	// saturatedDelay, in milliseconds, does the same for its projected wait for a processor.
	saturatedDelay = 80
	// maxLoadFactor is how many times its peers' request rate a node may serve and still count as slow, not as
	// overloaded. Load follows the leaderships, so shedding them would only overload the next node.
	maxLoadFactor = 1.5
	// minLoadRate is the request rate below which load explains no delay.
	minLoadRate = 100
	// minPeerCount is the number of peers that can commit without the node.
	minPeerCount = 2
)

// FindDegradation compares a node with its responding peers. It returns a finding if most of them are not degraded and
// are much better in one respect. self.Verdict is the previous one. It is a pure function.
func FindDegradation(self Report, peers []Report) Finding {
	if len(peers) < minPeerCount {
		return Finding{}
	}
	peerRate := 0.0
	for i := range peers {
		peerRate += float64(peers[i].RequestRate)
	}
	loadGrowth := float64(self.RequestRate) / max(peerRate, float64(self.RequestRate), 1)
	for cause := CauseCPU; cause < causeCount; cause++ {
		finding, betterCount := Finding{Cause: cause}, 0
		for peer := range slices.Values(peers) {
			delay, peerDelay, isOutlier := compareReports(cause, &self, &peer)
			if isOutlier && isWorthShedding(Finding{cause, delay, peerDelay}, &self, &peer, loadGrowth) &&
				peer.Verdict.GetActiveCause() != cause {
				finding.Delay, finding.PeerDelay = delay, max(finding.PeerDelay, peerDelay)
				betterCount++
			}
		}
		if 2*betterCount > len(peers) {
			return finding
		}
	}
	return Finding{}
}

// isWorthShedding weighs a finding against the risk of overloading peer, whose load would grow by loadGrowth.
func isWorthShedding(finding Finding, self, peer *Report, loadGrowth float64) bool {
	if peer.CPU.High >= toMilliseconds(admission.SaturatedDelay) {
		// In an overload all delays vary widely, and each transfer interrupts its range for seconds.
		loadGrowth = max(loadGrowth, 1.0/minPeerCount)
	}
	projectDelay := func(delay Milliseconds) float64 { return extremeFactor * loadGrowth * float64(delay) }
	if float64(peer.CPUPercent)*(1+loadGrowth) < saturatedCPUPercent && projectDelay(peer.CPU.High) < saturatedDelay {
		return float64(finding.Delay) >= projectDelay(minReference)
	}
	// Batching keeps the utilization high at half of the peak, so it cannot decide alone.
	if finding.Cause != CauseCPU || self.isPausing {
		return float64(finding.Delay) >= projectDelay(max(finding.PeerDelay, peer.CPU.High, minExtremeReference))
	}
	return float64(self.CPUPercent) < starvedCPUShare*float64(peer.CPUPercent) &&
		float64(finding.Delay) >= projectDelay(max(peer.CPU.Typical, minExtremeReference))
}

func compareReports(cause Cause, self, peer *Report) (delay, peerDelay Milliseconds, isOutlier bool) {
	// A node that waits for a processor also measures long syncs and round trips.
	isIODelay := func(minDelay Milliseconds) bool {
		return delay >= minDelay && isMuchLonger(delay, self.CPU.Typical) && (!self.isStarting || delay >= minStartDelay)
	}
	// Without hysteresis, a fault near the threshold would end and return.
	selectDelay := func(d Delay) Milliseconds {
		if self.Verdict.GetActiveCause() == cause {
			return d.High
		}
		return d.Typical
	}
	switch cause {
	case CauseCPU:
		delay, peerDelay = selectDelay(self.CPU), peer.CPU.High
		isOverloaded := float64(self.RequestRate) > max(maxLoadFactor*float64(peer.RequestRate), minLoadRate)
		isOutlier = delay >= minCPUDelay && !self.isStarting && (!isOverloaded || self.isPausing)
	case CauseDisk:
		delay, peerDelay = selectDelay(self.Disk), peer.Disk.High
		isOutlier = isIODelay(minDiskDelay)
	case CauseNetwork:
		delay, peerDelay = selectDelay(self.Network), peer.Network.High
		isOutlier = isIODelay(minNetworkDelay)
	default:
		return self.BucketSilence, 0, self.BucketSilence >= minBucketSilence && peer.IsBucketResponsive
	}
	return delay, peerDelay, isOutlier && isMuchLonger(delay, peerDelay)
}

// computePeerDelay returns the longest Typical delay, of any kind, that most peers reach.
func computePeerDelay(peers []Report) Milliseconds {
	return computePeerMedian(peers, func(r *Report) Milliseconds { return max(r.CPU.Typical, r.Disk.Typical, r.Network.Typical) })
}

// computePeerCPUDelay returns the Typical wait for a processor that most peers reach.
func computePeerCPUDelay(peers []Report) Milliseconds {
	return computePeerMedian(peers, func(r *Report) Milliseconds { return r.CPU.Typical })
}

func computePeerMedian(peers []Report, getDelay func(*Report) Milliseconds) Milliseconds {
	if len(peers) < minPeerCount {
		return 0
	}
	delays := make([]Delay, 0, 16)
	for i := range peers {
		delays = append(delays, Delay{Typical: getDelay(&peers[i])})
	}
	return selectMedian(delays).Typical
}

func isMuchLonger(delay, reference Milliseconds) bool {
	return int(delay) >= outlierFactor*int(reference)
}
