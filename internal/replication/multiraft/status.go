package multiraft

import (
	"cmp"
	"maps"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/storage/diskbudget"
)

// ListReplicas implements nodeapi.Host.
func (m *Manager) ListReplicas() []nodeapi.ReplicaStatus { return m.listStatuses(true) }

// ListNonFollowers implements nodeapi.Host.
func (m *Manager) ListNonFollowers() []nodeapi.ReplicaStatus { return m.listStatuses(false) }

// statusSortKey is sorted instead of a status, whose range ID is a cache miss away.
type statusSortKey struct {
	rangeID keyspace.RangeID
	index   int
}

var statusSortKeys bytepool.Sized[statusSortKey]

func (m *Manager) listStatuses(includesFollowers bool) []nodeapi.ReplicaStatus {
	var keys []statusSortKey
	var unsorted []nodeapi.ReplicaStatus
	isListed := func(s *hostedReplica) bool { return includesFollowers || s.needsScan(scanNonFollower) }
	addStatus := func(s *hostedReplica) {
		if isListed(s) && s.status.State != nil {
			keys = statusSortKeys.Append(keys, statusSortKey{s.rangeID, len(unsorted)})
			unsorted = nodeapi.StatusPool.Append(unsorted, s.status)
		}
	}
	m.visitPrefetchedReplicas(prefetchUsage, func(s *hostedReplica) bool {
		if !s.needsScan(scanStatus) {
			addStatus(s)
		}
		return s.needsScan(scanStatus) && isListed(s)
	}, func(s *hostedReplica) {
		s.status = s.measureStatus()
		s.setScanFlag(scanStatus, false)
		s.setScanFlag(scanNonFollower, s.status.State == nil || !s.replica.IsFollowing())
		addStatus(s)
	})
	slices.SortFunc(keys, func(a, b statusSortKey) int { return cmp.Compare(a.rangeID, b.rangeID) })
	statuses, pressuredNodes := nodeapi.StatusPool.Take(len(keys))[:len(keys)], m.listPressuredNodes()
	hasColdPeers, goneNodes := m.hasColdPeers(), m.listGoneNodes()
	yielder := m.Scheduler.NewYielder()
	for i, key := range keys {
		if i%chunkLength == 0 {
			yielder.YieldIfDue()
		}
		statuses[i] = unsorted[key.index]
		statuses[i].HasLargeDeletionMap = m.exceedsRewriteThreshold(statuses[i].State.Manifest.Deletions)
		statuses[i].HasDiskPressure = leadsWithMemberOn(&statuses[i], pressuredNodes)
		statuses[i].LacksMember = leadsWithMemberOn(&statuses[i], goneNodes)
		if hasColdPeers && statuses[i].IsLeader {
			statuses[i].ColdNodes = m.listColdNodes(&statuses[i].State.Descriptor)
		}
	}
	statusSortKeys.Recycle(keys)
	nodeapi.StatusPool.ClearAndRecycle(unsorted)
	return statuses
}

// measureStatus leaves out HasDiskPressure and HasLargeDeletionMap, which change without an event of the replica.
func (s *hostedReplica) measureStatus() nodeapi.ReplicaStatus {
	r := s.replica
	if r.GetState() == nil {
		return nodeapi.ReplicaStatus{}
	}
	usage := r.GetUsage()
	status := nodeapi.ReplicaStatus{
		State: r.GetState(), Leader: r.GetLeaderNode(), Term: r.GetTerm(), AppliedIndex: r.GetApplied().Index, IsLeader: r.IsLeader(),
		HotBytes: usage.HotBytes, OpenBytes: usage.OpenBytes, SealedBytes: usage.SealedBytes, OldestWriteAt: usage.OldestWriteAt, OperationCount: usage.OperationCount,
		HasEstimatedBytes: usage.HasEstimatedBytes,
	}
	status.TombstoneSpan, status.HasBlockedDeletion = s.tombstoneSpan, r.HasBlockedDeletion()
	status.HasDenseTombstones = s.tombstoneGeneration != 0 &&
		!status.State.IsUploaded(s.tombstoneGeneration, status.State.Descriptor.Span)
	for _, member := range status.State.Descriptor.Replicas {
		if status.IsLeader && !r.IsCaughtUp(member) {
			status.LaggingNodes = append(status.LaggingNodes, member.NodeID)
		}
	}
	return status
}

// listPressuredNodes returns the live nodes, among this one and its peers, that need uploads in order to free disk space.
func (m *Manager) listPressuredNodes() []keyspace.NodeID {
	m.mutex.Lock()
	nodeIDs := slices.AppendSeq([]keyspace.NodeID{m.NodeID}, maps.Keys(m.peerCounts))
	m.mutex.Unlock()
	return slices.DeleteFunc(nodeIDs, func(nodeID keyspace.NodeID) bool {
		return !m.IsNodeAlive(nodeID) || m.getNodeHealth(nodeID).Disk == diskbudget.Normal
	})
}

// listGoneNodes returns the peers that are down and whose replicas placement is rebuilding.
func (m *Manager) listGoneNodes() []keyspace.NodeID {
	return slices.DeleteFunc(m.listPeerIDs(), func(nodeID keyspace.NodeID) bool {
		if m.IsNodeAlive(nodeID) {
			return true
		}
		node, isKnown := m.System.GetSystemState().FindNode(nodeID)
		return !isKnown || node.State.KeepsReplicas()
	})
}

func leadsWithMemberOn(status *nodeapi.ReplicaStatus, nodeIDs []keyspace.NodeID) bool {
	return status.IsLeader && len(nodeIDs) > 0 &&
		slices.ContainsFunc(status.State.Descriptor.Replicas, func(member keyspace.Replica) bool { return slices.Contains(nodeIDs, member.NodeID) })
}

// countReplicas returns the number of replicas that have data, and of those that lead.
func (m *Manager) countReplicas() (replicaCount, leaderCount int) {
	if m.CountSkippableScans() > 0 {
		return int(m.replicaCount.Load()), int(m.leaderCount.Load())
	}
	addReplica := func(hasData, isLeader bool) {
		if hasData {
			replicaCount++
		}
		if isLeader {
			leaderCount++
		}
	}
	m.visitPrefetchedReplicas(prefetchLogs, func(s *hostedReplica) bool {
		switch {
		case !s.needsScan(scanNonFollower):
			addReplica(true, false)
		case !s.needsScan(scanStatus):
			addReplica(s.status.State != nil, s.status.IsLeader)
		default:
			return true
		}
		return false
	}, func(s *hostedReplica) { addReplica(s.replica.GetState() != nil, s.replica.IsLeader()) })
	m.replicaCount.Store(int64(replicaCount))
	m.leaderCount.Store(int64(leaderCount))
	return replicaCount, leaderCount
}
