package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

const (
	// A node takes part in a bounded number of moves at once. Small ranges are
	// bounded by count, and large ones by the time that snapshot_rate needs for them.
	maxIncomingMoveCount = 32
	maxOutgoingMoveCount = 64
	maxCopySeconds       = 4
	// repairCountFactor raises both counts for repairs. A move of a small range mostly waits for its five commits.
	repairCountFactor = 8

	// catchUpFraction is the share of its replicas that must lag for a node to count as catching up.
	catchUpFraction = 0.05
	// returnDuration is how long after its return a node's lag counts as the result of its absence, and not of a fault.
	returnDuration = 5 * time.Minute
	// diskRecoveryTime keeps thousands of leaderships from following a disk in and out of its limit.
	diskRecoveryTime = 30 * time.Second
)

// model is the working copy of a Cluster for one plan. It counts each running or planned operation as finished.
type model struct {
	*Cluster
	nodes     []*nodeModel
	nodesByID map[keyspace.NodeID]*nodeModel
	zones     []*zoneModel
	ranges    []rangeModel
	// copysets holds the node sets of the user ranges, in order of first use. Some may have become empty.
	copysets      []*copyset
	copysetsByKey map[string]*copyset
	scales        [dimensionCount]scale
	// keeperCount counts the nodes that may keep replicas, up or down.
	keeperCount   int
	transferCount int
	// countFactor multiplies the limits on the number of moves.
	countFactor int
	operations  []Operation
}

type zoneModel struct {
	// outageCount counts the nodes that are down or stalled, or came back within repair_delay.
	nodeCount, outageCount int
	receiverCount          int
	meanUtilization        [dimensionCount]float64
}

type nodeModel struct {
	Node
	zone *zoneModel
	// mustEvacuate is set if the node's replicas must be rebuilt elsewhere.
	mustEvacuate bool
	// isReceiver caches CanReceive.
	isReceiver bool
	// wasDiskImpaired and wasNearlyFull cover diskRecoveryTime, and hasReturned returnDuration.
	wasDiskImpaired, wasNearlyFull, hasReturned bool

	laggingCount int
	mergeCount   int
	usage        [dimensionCount]float64
	copysets     []*copyset
	peers        nodeSet
	// movePeers holds the nodes that share a range with this one during running and planned moves.
	movePeers          nodeSet
	hasLastingOverload bool
	incoming, outgoing copyTraffic
}

// copyTraffic totals the snapshots that a node is sending or receiving.
type copyTraffic struct {
	count int
	bytes int64
}

type rangeModel struct {
	*Range
	index   int
	copyset *copyset
	// leader is nil if it is unknown or about to lose its replica.
	leader *nodeModel
	isBusy bool
}

var (
	rangeModelPool   bytepool.Sized[rangeModel]
	copysetRangePool bytepool.Sized[*rangeModel]
)

func newModel(cluster *Cluster) *model {
	m := &model{
		Cluster:       cluster,
		countFactor:   1,
		nodesByID:     make(map[keyspace.NodeID]*nodeModel, len(cluster.Nodes)),
		ranges:        rangeModelPool.Take(len(cluster.Ranges))[:len(cluster.Ranges)],
		copysetsByKey: map[string]*copyset{},
	}
	m.addNodes()
	for i := range cluster.Ranges {
		m.addRange(i)
	}
	m.computeScales()
	return m
}

// recycleMemory ends the use of the model. Calling it is optional.
func (m *model) recycleMemory() {
	rangeModelPool.ClearAndRecycle(m.ranges)
	for _, set := range m.copysets {
		copysetRangePool.ClearAndRecycle(set.ranges)
	}
}

func (m *model) addNodes() {
	zonesByName := map[string]*zoneModel{}
	for _, node := range m.Nodes {
		zone := zonesByName[node.Zone]
		if zone == nil {
			zone = &zoneModel{}
			zonesByName[node.Zone] = zone
			m.zones = append(m.zones, zone)
		}
		n := &nodeModel{
			Node: node, zone: zone, isReceiver: node.CanReceive(), hasReturned: m.Now.Sub(node.LivenessChangedAt) < returnDuration,
			wasDiskImpaired: m.Now.Sub(node.DiskImpairedAt) < diskRecoveryTime, wasNearlyFull: m.Now.Sub(node.NearlyFullAt) < diskRecoveryTime,
		}
		m.nodes = append(m.nodes, n)
		m.nodesByID[n.ID] = n
		if n.isReceiver {
			zone.receiverCount++
		}
		if n.State.KeepsReplicas() {
			m.keeperCount++
			zone.nodeCount++
			if !n.IsLive || !n.StalledSince.IsZero() || m.Now.Sub(n.LivenessChangedAt) < m.Settings.RepairDelay {
				zone.outageCount++
			}
		}
	}
	for _, n := range m.nodes {
		delay := m.getRepairDelay(n.zone)
		n.mustEvacuate = !n.State.KeepsReplicas() || !n.IsLive && m.Now.Sub(n.LivenessChangedAt) >= delay ||
			!n.StalledSince.IsZero() && m.Now.Sub(n.StalledSince) >= delay
	}
}

// getRepairDelay returns how long a node of the zone may be down. Nodes that fail together probably return together,
// and copying a whole zone costs far more than waiting. Counting the nodes that have just returned covers a staggered recovery.
func (m *model) getRepairDelay(zone *zoneModel) time.Duration {
	if zone.outageCount >= 2 && zone.outageCount*2 > zone.nodeCount {
		return max(m.Settings.RepairDelay, m.Settings.ZoneRepairDelay)
	}
	return m.Settings.RepairDelay
}

// getNode returns a node's model. A range may still name a node that the cluster has removed.
func (m *model) getNode(id keyspace.NodeID) *nodeModel {
	n := m.nodesByID[id]
	if n == nil {
		n = &nodeModel{Node: Node{ID: id, State: system.NodeReplaced}, zone: &zoneModel{}, mustEvacuate: true}
		m.nodesByID[id] = n
	}
	return n
}

func (m *model) addRange(index int) {
	r := &m.ranges[index]
	*r = rangeModel{Range: &m.Ranges[index], index: index}
	r.isBusy = r.IsBusy || r.Stats.IsMerging
	r.leader = m.nodesByID[cmp.Or(r.TargetLeader, r.Leader)]
	var buffer [8]*nodeModel
	members := nodeSet(buffer[:0])
	for _, replica := range r.Descriptor.Replicas {
		if replica.Role == keyspace.RoleVoter || replica.Role == keyspace.RoleIncoming {
			members = append(members, m.getNode(replica.NodeID))
		}
	}
	if r.TargetNodes != nil {
		var target nodeSet
		for _, id := range r.TargetNodes {
			target = append(target, m.getNode(id))
		}
		r.addCopyTraffic(target.subtractSet(members))
		recordMovePeers(members, target)
		members = target
	}
	members.sortByID()
	m.attachRange(r, members)
	for _, id := range r.Stats.LaggingNodes {
		if n := m.nodesByID[id]; members.containsNode(n) {
			n.laggingCount++
		}
	}
}

func (r *rangeModel) isSystem() bool { return r.Descriptor.ID == keyspace.SystemRangeID }

// attachRange places r on the sorted members. The system range has its own replica count, so it is in no shared copyset and adds no usage.
func (m *model) attachRange(r *rangeModel, members nodeSet) {
	if !members.containsNode(r.leader) {
		r.leader = nil
	}
	if r.isSystem() {
		r.copyset = &copyset{members: slices.Clone(members), ranges: []*rangeModel{r}}
		return
	}
	r.copyset = m.joinCopyset(r, members)
	r.addUsage(1)
}

func (m *model) detachRange(r *rangeModel) {
	if !r.isSystem() {
		r.addUsage(-1)
		m.leaveCopyset(r.copyset)
	}
}

func (r *rangeModel) addCopyTraffic(receivers nodeSet) {
	for _, n := range receivers {
		n.incoming.count++
		n.incoming.bytes += r.estimateCopyBytes()
	}
	if r.leader != nil && len(receivers) > 0 {
		r.leader.outgoing.count++
		r.leader.outgoing.bytes += r.estimateCopyBytes() * int64(len(receivers))
	}
}

// estimateCopyBytes expects a snapshot without the uploaded tables, unless a member is cold already. The floor keeps
// the moves within their timeouts if the snapshots are complete after all, as while the bucket is down.
func (r *rangeModel) estimateCopyBytes() int64 {
	const hotBytesDivisor = 6
	if len(r.Stats.ColdNodes) > 0 {
		return r.Stats.HotBytes
	}
	return max(r.Stats.PendingBytes, r.Stats.HotBytes/hotBytesDivisor)
}

func (m *model) canReceiveCopy(n *nodeModel) bool {
	return n.isReceiver && n.incoming.count < m.countFactor*maxIncomingMoveCount && n.incoming.bytes/maxCopySeconds < m.Settings.SnapshotRate
}

func (m *model) canReceiveCopies(nodes nodeSet) bool {
	return !slices.ContainsFunc(nodes, func(n *nodeModel) bool { return !m.canReceiveCopy(n) })
}

func (m *model) canSendCopy(n *nodeModel) bool {
	return n.outgoing.count < m.countFactor*maxOutgoingMoveCount && n.outgoing.bytes/maxCopySeconds < m.Settings.SnapshotRate
}

// isReady reports whether an operation may start on r.
func (r *rangeModel) isReady() bool { return !r.isBusy && r.leader != nil && r.leader.IsLive }

// isHealthy reports whether r is ready and fully replicated, which optional moves and merges require.
func (r *rangeModel) isHealthy() bool {
	return r.isReady() && len(r.Stats.LaggingNodes)+len(r.Stats.ColdNodes) == 0 && r.Descriptor.HasOnlyVoters() && r.copyset.isStable
}

// canRebalance reports whether r may move only to improve balance.
func (m *model) canRebalance(r *rangeModel) bool {
	return !r.IsHeld && r.isHealthy() && m.canSendCopy(r.leader)
}

// relocateRange records in the model that r is moving to target.
func (m *model) relocateRange(r *rangeModel, target nodeSet) {
	r.addCopyTraffic(target.subtractSet(r.copyset.members))
	recordMovePeers(r.copyset.members, target)
	r.isBusy = true
	m.detachRange(r)
	m.attachRange(r, target)
}

func (m *model) planMove(r *rangeModel, target nodeSet, reason Reason) {
	m.relocateRange(r, target)
	m.operations = append(m.operations, Operation{Kind: OperationMove, Reason: reason, Range: r.Descriptor, Nodes: target.listIDs()})
}
