package control

import (
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/cluster/placement"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

var errUninformed = kv.NewError(kv.StatusRetry, "the new system leader is waiting for the nodes' reports")

var rangePool bytepool.Sized[placement.Range]

// describeCluster returns the planner's input, and whether a new coordinator has heard from every node that is up.
// It also updates redundancy.
func (c *coordinator) describeCluster() (*placement.Cluster, bool) {
	state, now := c.Host.GetSystemState(), c.Scheduler.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cluster := &placement.Cluster{Now: now, Settings: state.Settings, Nodes: make([]placement.Node, len(state.Nodes))}
	cluster.IsBalancingPaused = now.Before(c.balancingPausedUntil)
	c.routeBuffer = c.Directory.AppendAll(c.routeBuffer[:0])
	cluster.Ranges = rangePool.Take(len(c.routeBuffer))
	for _, route := range c.routeBuffer {
		record := c.ensureRangeRecord(route.Descriptor.ID)
		if route.Leader != record.leader && route.Leader != record.targetLeader && c.nodes[record.leader] != nil {
			c.nodes[record.leader].hasLostLeader = true
		}
		c.recordUnreachableReceivers(record, route.Leader)
		cluster.Ranges = append(cluster.Ranges, record.describeRange(route, now))
	}
	isInformed, downTimeout := true, getDownTimeout(state)
	for i, node := range state.Nodes {
		cluster.Nodes[i] = c.describeMember(node, now, downTimeout)
		if node.HasAddress() && c.nodes[node.ID].reportedAt.Before(c.startedAt) && now.Sub(c.startedAt) < downTimeout {
			isInformed = false
		}
	}
	c.markOverloadedNodes(cluster.Nodes)
	c.pauseDuringMassRestart(cluster, downTimeout)
	c.probeBlockedNodes(cluster, state)
	if len(c.ranges) > len(cluster.Ranges) {
		for id, record := range c.ranges {
			// A new coordinator knows the stored holds before their ranges.
			if !record.seenAt.Equal(now) && !record.isRunning && !now.Before(record.heldUntil) {
				delete(c.ranges, id)
			}
		}
	}
	if c.redundancy = nil; isInformed {
		c.redundancy = c.assessRedundancy(cluster)
	}
	return cluster, isInformed
}

// markOverloadedNodes spares the leaders thousands of requests for transfers that they would refuse.
func (c *coordinator) markOverloadedNodes(nodes []placement.Node) {
	isOverloaded := map[keyspace.NodeID]bool{}
	for _, node := range nodes {
		for _, id := range c.nodes[node.ID].load.OverloadedPeers {
			isOverloaded[id] = isOverloaded[id] || node.IsLive
		}
	}
	for i := range nodes {
		nodes[i].IsOverloaded = isOverloaded[nodes[i].ID]
	}
}

// pauseDuringMassRestart leaves leaders where they were elected while many nodes start. The first nodes win most
// elections, and thousands of transfers would compete with the remaining ones for a view that is about to change.
func (c *coordinator) pauseDuringMassRestart(cluster *placement.Cluster, downTimeout time.Duration) {
	const minRestartCount, minRestartDivisor = 8, 10
	restartCount := 0
	for _, node := range cluster.Nodes {
		if cluster.Now.Sub(c.nodes[node.ID].restartedAt).Abs() < 2*downTimeout {
			restartCount++
		}
	}
	if restartCount < max(minRestartCount, len(cluster.Nodes)/minRestartDivisor) {
		return
	}
	cluster.IsBalancingPaused = true
	for i, node := range cluster.Nodes {
		load := c.nodes[node.ID].load
		load.IsUnconfirmed = false
		cluster.Nodes[i].IsImpaired = isImpaired(load)
	}
}

func (c *coordinator) describeMember(node system.Node, now time.Time, downTimeout time.Duration) placement.Node {
	record := c.ensureNodeRecord(node.ID, now)
	member := placement.Node{
		ID: node.ID, Zone: node.Zone, State: node.State, DiskLimit: record.load.DiskLimit, IsImpaired: isImpaired(record.load),
		IsLive: now.Sub(record.reportedAt) < downTimeout, LivenessChangedAt: record.returnedAt, DiskImpairedAt: record.diskImpairedAt,
		WithheldShare: float64(record.load.Degradation.WithheldShare), ShedShare: float64(record.load.ShedShare),
		IsReportOutdated: record.hasLostLeader, Derating: record.capacity.GetDerating(), StalledSince: record.stalledSince,
		IsAtDiskLimit: record.load.IsAtDiskLimit, NearlyFullAt: record.nearlyFullAt,
	}
	if !member.IsLive {
		// The repair delay runs from the moment at which the node counts as down, so it is never shorter than downTimeout.
		member.LivenessChangedAt = c.getSilenceStart(record).Add(downTimeout)
	}
	if !record.blockedAt.IsZero() {
		member.IsLive, member.LivenessChangedAt = false, record.blockedAt
	}
	return member
}

func (r *rangeRecord) describeRange(route *kv.Route, now time.Time) placement.Range {
	descriptor := &route.Descriptor
	if r.epoch != descriptor.Epoch || r.configVersion != descriptor.ConfigVersion {
		r.epoch, r.configVersion = descriptor.Epoch, descriptor.ConfigVersion
		r.extendHold(now.Add(changeHoldTime))
	}
	if !r.isRunning && r.targetLeader != 0 && (route.Leader == r.targetLeader || !now.Before(r.busyUntil)) {
		r.targetLeader, r.busyUntil = 0, time.Time{}
	}
	r.seenAt, r.leader = now, route.Leader
	described := placement.Range{
		Descriptor: *descriptor, Leader: route.Leader, TargetLeader: r.targetLeader, TargetNodes: r.targetNodes,
		IsBusy: r.isRunning || now.Before(r.busyUntil), IsHeld: now.Before(r.heldUntil), LastError: r.lastError,
		UnreachableNodes: r.unreachableNodes, FailedLeaders: r.failedLeaders, CutReceivers: r.cutReceivers,
	}
	if r.statsEpoch == descriptor.Epoch && r.statsTerm != 0 {
		described.Stats = r.stats
	} else {
		// Without a size, a move would escape the limit on bytes in flight.
		described.IsBusy = true
	}
	return described
}

func (c *coordinator) describePlacement(nodeIDs []keyspace.NodeID) (PlacementStatus, error) {
	cluster, isInformed := c.describeCluster()
	if !isInformed {
		return PlacementStatus{}, errUninformed
	}
	status := PlacementStatus{IsComplete: cluster.IsComplete(), Nodes: placement.ComputeProgress(cluster, nodeIDs), RangeCount: len(cluster.Ranges)}
	state := c.Host.GetSystemState()
	status.LastCopyHolders, status.SystemVersion = listLastCopyHolders(state, cluster, nodeIDs), state.Version
	c.mutex.Lock()
	status.RunningCount = c.runningCount
	c.mutex.Unlock()
	isChanging := slices.ContainsFunc(cluster.Ranges, func(r placement.Range) bool {
		return r.IsBusy || r.Leader == 0 || r.Stats.IsMerging || !r.Descriptor.HasOnlyVoters()
	})
	if status.IsComplete && !isChanging && !cluster.IsBalancingPaused {
		for i := range cluster.Ranges {
			cluster.Ranges[i].IsHeld, cluster.Ranges[i].Stats.LaggingNodes = false, nil
		}
		for i := range cluster.Nodes {
			cluster.Nodes[i].IsReportOutdated, cluster.Nodes[i].IsOverloaded = false, false
		}
		status.IsSettled = len(new(placement.Planner).PlanOperations(cluster)) == 0
	}
	return status, nil
}

func (c *coordinator) planStripes(request StripeRequest) ([][]keyspace.NodeID, error) {
	if request.RangeCount < 1 {
		return nil, kv.NewError(kv.StatusInvalid, "range count %d is not positive", request.RangeCount)
	}
	cluster, isInformed := c.describeCluster()
	if !isInformed {
		return nil, errUninformed
	}
	index := slices.IndexFunc(cluster.Ranges, func(r placement.Range) bool { return r.Descriptor.Span.ContainsKey(request.First) })
	if index >= 0 && !cluster.Ranges[index].Descriptor.Span.ContainsKey(request.Last) {
		return nil, nil
	}
	if index < 0 || cluster.Ranges[index].IsBusy {
		return nil, kv.NewError(kv.StatusRetry, "the range of key %q is changing, or has not been reported", request.First)
	}
	return placement.PlanStripes(cluster, cluster.Ranges[index].Descriptor.ID, request.RangeCount), nil
}
