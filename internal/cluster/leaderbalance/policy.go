package leaderbalance

import (
	"cmp"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
)

const (
	// minDelay is the queue delay below which a transfer would delay requests more than it saves.
	minDelay = 3 * time.Millisecond
	// delayFactor is how many times a receiver's High delay the donor's Low delay must be. It is the hysteresis.
	delayFactor = 1.5
	// maxReceiverCPUPercent keeps a node that is itself near saturation from getting more load.
	maxReceiverCPUPercent = 80
	// From overloadDelay on, a node misses its latency target, so relief costs its requests less than they lose already.
	// Its steps then grow with its number of ranges, and a peer with 1/overloadDelayFactor of its delay is a receiver at any CPU use.
	overloadDelay       = 20 * time.Millisecond
	overloadDelayFactor = 8
	// minRate is the number of requests per second and node below which load explains no delay.
	minRate = 500
	// One round moves between these shares of a node's load. Less would not change its delay.
	minStepShare, maxStepShare = 0.025, 0.2
	// From backlogDelay on, a queue is growing and every further round would wait in it, so steps are larger.
	backlogDelay, backlogStepShare = 50 * time.Millisecond, 0.6
	// The limit on the transfers of one round doubles while an imbalance lasts. A node with thousands of small ranges
	// therefore reaches minStepShare only after seconds, which a flush or a garbage collection does not last.
	initialTransferCount, maxDoublingCount = 4, 4
	// In an overload, that limit starts at 1/overloadCountDivisor of the ranges, and doubles once more.
	overloadCountDivisor = 256
	// It starts headStartRounds further if the receivers have spare CPU time, or at most spareRateShare of the node's requests.
	// Equal nodes near saturation wait for that, since they fall behind in turn.
	headStartRounds, spareRateShare = 3, 0.75
	// Beside such receivers, the steps of a node with a backlog grow to half of its ranges.
	maxBacklogDoublingCount = 7
	// Below overloadDelay, a node keeps minKeptRateShare of its receivers' request rate. The delay that remains then has
	// another cause than its leaderships, as on a machine that shares its cores, and would drain them all.
	minKeptRateShare = 1.0 / 3
	// recoveryStep is the part of its replicas that a node may lead again after each round in which it can accept more.
	recoveryStep = 0.005
)

// nodeLoad describes this node, or a peer that may lead.
type nodeLoad struct {
	id         keyspace.NodeID
	delay      admission.DelayRange
	cpuPercent uint8
	rate       float64
}

// rangeLoad describes a range that this node leads.
type rangeLoad struct {
	id   keyspace.RangeID
	rate float64
	// followers are the other voters that are caught up.
	followers []keyspace.NodeID
}

type transfer struct {
	rangeID  keyspace.RangeID
	receiver keyspace.NodeID
}

// listReceivers returns the peers that are clearly less busy than self, the least busy first.
func listReceivers(self nodeLoad, peers []nodeLoad) (receivers []nodeLoad) {
	if self.delay.Low < minDelay || max(self.rate, computeMeanRate(peers)) < minRate {
		return nil
	}
	for _, peer := range peers {
		hasCapacity := peer.cpuPercent < maxReceiverCPUPercent || self.delay.Low >= max(overloadDelay, overloadDelayFactor*peer.delay.High)
		if float64(self.delay.Low) >= delayFactor*float64(peer.delay.High) && hasCapacity {
			receivers = append(receivers, peer)
		}
	}
	// One idle peer of many is placement's concern: all its partners would overload it together.
	if 3*len(receivers) <= len(peers) {
		return nil
	}
	slices.SortStableFunc(receivers, func(a, b nodeLoad) int { return cmp.Compare(a.delay.High, b.delay.High) })
	return receivers
}

// canAcceptLeaders reports whether self is less busy than most of its peers, or not busy at all.
func canAcceptLeaders(self nodeLoad, peers []nodeLoad) bool {
	busierCount := 0
	for _, peer := range peers {
		if peer.delay.High >= self.delay.High {
			busierCount++
		}
	}
	return self.delay.High < minDelay || max(self.rate, computeMeanRate(peers)) < minRate || 2*busierCount >= len(peers)
}

func computeMeanRate(nodes []nodeLoad) (mean float64) {
	for _, node := range nodes {
		mean += node.rate / float64(len(nodes))
	}
	return mean
}

// planTransfers selects the busiest ranges that fit in one step. A range above a step stays, since it would only
// take the overload to its receiver. roundIndex counts the preceding rounds of this imbalance. It reorders ranges.
func planTransfers(self nodeLoad, ranges []rangeLoad, receivers []nodeLoad, roundIndex int) (transfers []transfer) {
	stepShare := maxStepShare
	if self.delay.Low >= backlogDelay && len(receivers) > 0 && receivers[len(receivers)/2].delay.High < backlogDelay/2 {
		stepShare, roundIndex = backlogStepShare, roundIndex+2
	}
	maxCount := initialTransferCount << min(roundIndex, maxDoublingCount)
	if self.delay.Low >= overloadDelay {
		isBusy := func(receiver nodeLoad) bool {
			return receiver.cpuPercent >= maxReceiverCPUPercent && receiver.rate > spareRateShare*self.rate
		}
		doublingCount := maxDoublingCount + 1
		if !slices.ContainsFunc(receivers, isBusy) {
			if roundIndex += headStartRounds; stepShare == backlogStepShare {
				doublingCount = maxBacklogDoublingCount
			}
		}
		maxCount = max(maxCount, len(ranges)<<min(roundIndex, doublingCount)/overloadCountDivisor)
	}
	var ownRate, movedRate float64
	for _, r := range ranges {
		ownRate += r.rate
	}
	referenceRate := max(ownRate, computeMeanRate(receivers))
	// An overloaded node may serve far fewer requests than it is offered.
	minMovedRate, maxMovedRate := minStepShare*ownRate, stepShare*referenceRate
	if self.delay.Low < overloadDelay {
		minMovedRate = minStepShare * referenceRate
		maxMovedRate = min(maxMovedRate, ownRate-minKeptRateShare*computeMeanRate(receivers))
	}
	addedRates := make([]float64, len(receivers))
	slices.SortStableFunc(ranges, func(a, b rangeLoad) int { return cmp.Compare(b.rate, a.rate) })
	for _, r := range ranges {
		if r.rate == 0 || len(transfers) == maxCount {
			break
		}
		best := -1
		for index, receiver := range receivers {
			if slices.Contains(r.followers, receiver.id) && (best < 0 || addedRates[index] < addedRates[best]) {
				best = index
			}
		}
		if best >= 0 && movedRate+r.rate <= maxMovedRate && addedRates[best] < stepShare/2*referenceRate {
			transfers = append(transfers, transfer{rangeID: r.id, receiver: receivers[best].id})
			movedRate, addedRates[best] = movedRate+r.rate, addedRates[best]+r.rate
		}
	}
	if movedRate < minMovedRate {
		return nil
	}
	return transfers
}
