package multiraft

import (
	"maps"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/degradation"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/peer"
	"github.com/curlew-grid/tierkv/internal/storage/diskbudget"
)

// Above largeNodeCount, a node sheds the system range only after systemShedTicks of degradation without a break. That
// leadership is then itself a load, and its successor must first take a connection and a full report from every node.
const largeNodeCount, systemShedTicks = 32, 300

// startHandover begins a transfer to the fittest voter and reports whether there is one. It runs under the worker's
// mutex, on a leader.
func (s *hostedReplica) startHandover() bool {
	return s.startHandoverIf(func(*peer.Health) bool { return true }, map[keyspace.NodeID]int{})
}

// startHandoverIf prefers the node with the lowest of transferCounts, so that placement has little to correct.
func (s *hostedReplica) startHandoverIf(isAcceptable func(*peer.Health) bool, transferCounts map[keyspace.NodeID]int) bool {
	m, members := s.worker.manager, slices.Clone(s.replica.GetState().Descriptor.Replicas)
	m.Scheduler.Random().Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	slices.SortStableFunc(members, func(a, b keyspace.Replica) int {
		return transferCounts[a.NodeID] - transferCounts[b.NodeID]
	})
	// Thousands of leaderships would deepen an overload, or exceed what a recovering node can carry.
	rankLoad := func(member keyspace.Replica) int {
		if health := m.getNodeHealth(member.NodeID); health.QueueDelay.IsOverloaded() || health.Report.Verdict.WithheldShare > 0 {
			return 1
		}
		return 0
	}
	slices.SortStableFunc(members, func(a, b keyspace.Replica) int { return rankLoad(a) - rankLoad(b) })
	// A cold member is the last choice among equally healthy ones.
	if cold := m.listColdNodes(&s.replica.GetState().Descriptor); cold != nil {
		slices.SortStableFunc(members, func(a, b keyspace.Replica) int {
			return slices.Index(cold, a.NodeID) - slices.Index(cold, b.NodeID)
		})
	}
	for state := range degradation.StateDegraded + 1 {
		for _, member := range members {
			health := m.getNodeHealth(member.NodeID)
			if health.Report.Verdict.State == state && !health.IsLeaving && isAcceptable(&health) &&
				s.replica.TransferLeadership(member) {
				transferCounts[member.NodeID]++
				return true
			}
		}
	}
	return false
}

// startHandovers calls startHandoverIf for each leader, and returns the number of transfers, and of new ones.
func (m *Manager) startHandovers(
	keepsSystemRange bool, isAcceptable func(*peer.Health) bool,
) (transferCount, newCount int) {
	transferCounts := map[keyspace.NodeID]int{}
	m.visitReplicas(func(s *hostedReplica) {
		switch {
		case s.replica.GetLeaderNode() != m.NodeID, keepsSystemRange && s.rangeID == keyspace.SystemRangeID:
		case s.replica.IsTransferring():
			transferCount++
		case s.startHandoverIf(isAcceptable, transferCounts):
			transferCount, newCount = transferCount+1, newCount+1
		}
	})
	return transferCount, newCount
}

// StartOptionalTransfers implements nodeapi.Host.
func (m *Manager) StartOptionalTransfers(receivers map[keyspace.RangeID]keyspace.NodeID) (startedCount int) {
	isPermitted := map[keyspace.NodeID]bool{}
	for _, nodeID := range slices.Compact(slices.Sorted(maps.Values(receivers))) {
		isPermitted[nodeID] = m.checkTransfer(nodeapi.TransferRequest{NodeID: nodeID, IsOptional: true}) == nil
	}
	m.visitSelectedReplicas(func(s *hostedReplica) bool { return isPermitted[receivers[s.rangeID]] }, func(s *hostedReplica) {
		if nodeID := receivers[s.rangeID]; !m.isKnownCold(nodeID, s.rangeID) && s.startTransfer(nodeID) {
			startedCount++
		}
	})
	return startedCount
}

// HandOverLeadership stops campaigning and transfers every leadership that another node can take, until deadline.
func (m *Manager) HandOverLeadership(deadline time.Time) {
	m.isLeaving.Store(true)
	// Heartbeats must announce that first. The balancer reacts to the first transfer by sending a leadership back,
	// and a leader that does not know yet would refuse writes for TransferTimeout.
	m.Scheduler.Sleep(4 * m.Tuning.TickInterval)
	m.waitUntil(deadline.Sub(m.Scheduler.Now()), func() bool {
		transferCount, _ := m.startHandovers(false, func(*peer.Health) bool { return true })
		return transferCount == 0
	})
	// The new leaders need this node's votes, and its clients their redirects.
	m.Scheduler.Sleep(2 * m.Tuning.TickInterval)
	m.Logger.Info("handed over leadership", "remaining_leader_count", m.GetNodeLoad().LeaderCount)
}

// ConnectMonitor completes the options of a degradation monitor with what concerns replicas, peers and the WAL.
func (m *Manager) ConnectMonitor(options degradation.Options) degradation.Options {
	takeNodeSample := options.TakeSample
	var links []degradation.Link
	options.TakeSample = func() degradation.Sample {
		sample := takeNodeSample()
		links = m.peers.MeasureLinks(links[:0])
		sample.Links, sample.QueueDelay = links, m.Admission.TakeMaxQueueDelay()
		sample.IsOverloaded = m.Admission.Delays.GetRange().IsOverloaded()
		sample.SyncLatency, sample.HasSynced = m.log.TakeMaxSyncLatency()
		sample.RecentSyncLatency, sample.IsCatchingUp = m.log.GetRecentSyncLatency(), !m.isCaughtUp.Load()
		return sample
	}
	options.ProbeDisk = func() {
		if !m.isOutOfSpace() {
			m.log.Append(nil)
		}
	}
	degradedTicks := 0
	options.PublishReport = func(report degradation.Report) {
		if degradedTicks++; report.Verdict.State != degradation.StateDegraded {
			degradedTicks = 0
		}
		m.report.Store(&report)
	}
	options.ShedLeaders = func() int {
		state := m.getReport().Verdict.State
		keepsSystemRange := len(m.System.GetSystemState().Nodes) > largeNodeCount && degradedTicks < systemShedTicks
		// A successor without headroom would hand the range back.
		_, newCount := m.startHandovers(keepsSystemRange, func(h *peer.Health) bool {
			return h.Report.Verdict.State < state && h.Disk < diskbudget.AtLimit
		})
		return newCount
	}
	options.GetLeaderShare = func() float32 {
		load := m.GetNodeLoad()
		return float32(load.LeaderCount) / float32(max(load.ReplicaCount, 1))
	}
	return options
}

func (m *Manager) getReport() degradation.Report {
	if report := m.report.Load(); report != nil {
		return *report
	}
	return degradation.Report{}
}

func (s *hostedReplica) IsDegraded() bool {
	return s.worker.manager.getReport().Verdict.State == degradation.StateDegraded
}
