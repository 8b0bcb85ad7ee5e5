// Package leaderbalance moves leaderships from a busy node to the less busy nodes with which it shares ranges.
//
// Placement evens out counts and request rates, as if machines were equal, and takes seconds. Here each node compares
// its measured queue delay with those in its peers' heartbeats, and needs no system leader. It then limits the
// leaderships that placement may give it, so that the two do not undo each other's transfers.
package leaderbalance

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/degradation"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/peer"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/storage/diskbudget"
)

const (
	// roundTicks lets the previous round's transfers lower the Low delay before the next round.
	roundTicks = 5
	// measurementTicks is the time before a round in which the ranges' requests are counted.
	measurementTicks = 2
	// overloadRounds bridges the gaps between the rounds in which a slow machine is busier than its peers.
	// The limit on its leaderships stays for that long.
	overloadRounds = 20
	// fewLeadersShare leaves a node half of its usual leaderships.
	fewLeadersShare = 5.0 / 6
	// A step has shown its effect once at most 1/stragglerDivisor of its transfers are running.
	stragglerDivisor = 8
	// A round that finds nothing to transfer is followed by up to maxSkippedRounds without a listing.
	maxSkippedRounds = 3
	transferTimeout  = 3 * time.Second
)

// Peers is what a Balancer needs of the node's peer connections.
type Peers interface {
	ListLivePeers() []keyspace.NodeID
	GetHealth(keyspace.NodeID) peer.Health
}

// Balancer runs on one node.
type Balancer struct {
	*nodeapi.Services
	peers         Peers
	transferCount prometheus.Counter
	// A step runs until the node leads at most stepLeaderCount ranges, or until stepDeadline.
	stepLeaderCount int
	stepDeadline    time.Time
	// shedShare holds the bits of a float32.
	shedShare               atomic.Uint32
	remainingOverloadRounds atomic.Int32
	// lowDelays has the Low delay of each tick of the last round, the newest first.
	lowDelays [roundTicks]time.Duration
}

// Start runs a node's balancer until its scheduler stops.
func Start(services *nodeapi.Services, peers Peers) *Balancer {
	factory := promauto.With(services.Metrics)
	b := &Balancer{Services: services, peers: peers, transferCount: factory.NewCounter(prometheus.CounterOpts{
		Name: "tierkv_leaders_balanced_total", Help: "Leaderships that this node gave to less busy peers.",
	})}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tierkv_queue_delay_seconds", Help: "Wait for a Raft worker that 8 of the last 10 intervals of 100 ms reached.",
	}, func() float64 { return b.Admission.Delays.GetRange().Low.Seconds() })
	b.Scheduler.Go(b.runLoop)
	return b
}

// GetShedShare returns this node's placement.Node.ShedShare.
func (b *Balancer) GetShedShare() float32 {
	if b.remainingOverloadRounds.Load() > 0 && b.loadShedShare() >= fewLeadersShare {
		return 1
	}
	return b.loadShedShare()
}

func (b *Balancer) loadShedShare() float32 { return math.Float32frombits(b.shedShare.Load()) }

func (b *Balancer) setShedShare(share float32) { b.shedShare.Store(math.Float32bits(max(share, 0))) }

func (b *Balancer) runLoop() {
	var planIndex int
	var counts map[keyspace.RangeID]uint64
	var startTime time.Time
	for roundIndex := 0; ; roundIndex++ {
		b.sleepTicks(roundTicks - measurementTicks)
		// Listing thousands of leaders takes milliseconds, so only an imbalance causes it.
		isImbalanced := len(listReceivers(b.describeNodes())) > 0 && b.Host.GetSystemState().Settings.AutoBalance
		// An overloaded worker takes requests in batches that can outlast measurementTicks, so its measurement continues.
		if roundIndex == 0 || b.Admission.Delays.GetRange().High < backlogDelay {
			counts = nil
		}
		if isImbalanced && roundIndex >= planIndex && counts == nil {
			counts, startTime = b.countOperations(), b.Scheduler.Now()
		}
		b.sleepTicks(measurementTicks)
		self, peers := b.describeNodes()
		if b.peers.GetHealth(b.NodeID).Report.Verdict.State != degradation.StateHealthy {
			// The monitor transfers all leaderships, and paces their return. A second limit would only delay that.
			b.setShedShare(0)
		} else if receivers := listReceivers(self, peers); isImbalanced && len(receivers) > 0 {
			if b.isStepRunning() {
				// The imbalance lasts, but the last step has not shown its effect yet.
				roundIndex--
			} else if counts != nil && roundIndex >= planIndex {
				elapsed := max(b.Scheduler.Now().Sub(startTime), admission.DelayTickInterval)
				transfers := planTransfers(self, b.measureRanges(counts, elapsed), receivers, roundIndex)
				if len(transfers) == 0 {
					planIndex = roundIndex + 1 + min(roundIndex, maxSkippedRounds)
				}
				b.startTransfers(transfers)
			}
			b.remainingOverloadRounds.Store(overloadRounds)
			continue
		}
		b.remainingOverloadRounds.Store(max(b.remainingOverloadRounds.Load()-1, 0))
		// While a backlog lasts, the next step keeps its size.
		if roundIndex--; self.delay.High < backlogDelay {
			roundIndex, planIndex = -1, 0
		}
		if b.remainingOverloadRounds.Load() == 0 && canAcceptLeaders(self, peers) {
			b.setShedShare(b.loadShedShare() - recoveryStep)
		}
	}
}

func (b *Balancer) sleepTicks(count int) {
	for range count {
		sched.SleepUntilTick(b.Scheduler, admission.DelayTickInterval)
		b.Admission.Delays.AdvanceTick()
		copy(b.lowDelays[1:], b.lowDelays[:])
		b.lowDelays[0] = b.Admission.Delays.GetRange().Low
	}
}

// describeNodes leaves out the peers that placement or their own monitor would relieve of leaderships.
func (b *Balancer) describeNodes() (self nodeLoad, peers []nodeLoad) {
	newLoad := func(id keyspace.NodeID, health peer.Health) nodeLoad {
		return nodeLoad{
			id: id, delay: health.QueueDelay, cpuPercent: health.Report.CPUPercent, rate: float64(health.Report.RequestRate),
		}
	}
	state := b.Host.GetSystemState()
	for _, id := range b.peers.ListLivePeers() {
		health := b.peers.GetHealth(id)
		if node, isMember := state.FindNode(id); isMember && node.State == system.NodeActive && !health.IsLeaving &&
			health.Disk < diskbudget.AtLimit && health.Report.Verdict.WithheldShare == 0 {
			peers = append(peers, newLoad(id, health))
		}
	}
	if self = newLoad(b.NodeID, b.peers.GetHealth(b.NodeID)); self.delay.IsOverloaded() {
		// A worker reports a delay only after its batch, so Low drops during a long one.
		self.delay.Low = max(self.delay.Low, slices.Max(b.lowDelays[:]))
	}
	return self, peers
}

func (b *Balancer) visitLeaders(visit func(*nodeapi.ReplicaStatus)) {
	replicas := b.Host.ListNonFollowers()
	defer nodeapi.StatusPool.ClearAndRecycle(replicas)
	for i := range replicas {
		if state := replicas[i].State; replicas[i].IsLeader && state.System == nil && state.Descriptor.HasOnlyVoters() &&
			!state.HasMerge() && !state.IsFrozen() {
			visit(&replicas[i])
		}
	}
}

func (b *Balancer) countOperations() map[keyspace.RangeID]uint64 {
	counts := map[keyspace.RangeID]uint64{}
	b.visitLeaders(func(leader *nodeapi.ReplicaStatus) { counts[leader.State.Descriptor.ID] = leader.OperationCount })
	return counts
}

// measureRanges takes the result of countOperations and the time since that call.
func (b *Balancer) measureRanges(counts map[keyspace.RangeID]uint64, elapsed time.Duration) (ranges []rangeLoad) {
	b.visitLeaders(func(leader *nodeapi.ReplicaStatus) {
		descriptor := &leader.State.Descriptor
		isExcluded := func(id keyspace.NodeID) bool {
			return id == b.NodeID || slices.Contains(leader.LaggingNodes, id) || slices.Contains(leader.ColdNodes, id)
		}
		// A split resets the count.
		if count, isKnown := counts[descriptor.ID]; isKnown && count <= leader.OperationCount {
			ranges = append(ranges, rangeLoad{
				id: descriptor.ID, rate: float64(leader.OperationCount-count) / elapsed.Seconds(),
				followers: slices.DeleteFunc(descriptor.ListNodes(), isExcluded),
			})
		}
	})
	return ranges
}

func (b *Balancer) startTransfers(transfers []transfer) {
	if len(transfers) == 0 {
		return
	}
	load := b.Host.GetNodeLoad()
	// The half keeps rounding from admitting one more.
	b.setShedShare(min(1-(float32(load.LeaderCount-len(transfers))-0.5)/float32(max(load.ReplicaCount, 1)), 1-recoveryStep))
	receivers := make(map[keyspace.RangeID]keyspace.NodeID, len(transfers))
	for _, t := range transfers {
		receivers[t.rangeID] = t.receiver
	}
	// A call for each range would wait in the worker's queue, and then poll under its mutex.
	startedCount := b.Host.StartOptionalTransfers(receivers)
	b.transferCount.Add(float64(startedCount))
	b.stepLeaderCount, b.stepDeadline = load.LeaderCount-startedCount+startedCount/stragglerDivisor, b.Scheduler.Now().Add(transferTimeout)
}

func (b *Balancer) isStepRunning() bool {
	remainingTime := b.stepDeadline.Sub(b.Scheduler.Now())
	return remainingTime > 0 && remainingTime <= transferTimeout && b.Host.GetNodeLoad().LeaderCount > b.stepLeaderCount
}
