package multiraft

import (
	"cmp"
	"maps"
	"slices"

	"github.com/curlew-grid/tierkv/internal/bytepool"
	"github.com/curlew-grid/tierkv/internal/diskbudget"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/nodeapi"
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
	isListed := func(s *slot) bool { return includesFollowers || s.needsScan(scanNonFollower) }
	addStatus := func(s *slot) {
		if isListed(s) && s.status.State != nil {
			keys = statusSortKeys.Append(keys, statusSortKey{s.rangeID, len(unsorted)})
			unsorted = nodeapi.StatusPool.Append(unsorted, s.status)
		}
	}
	m.visitSelectedSlots(func(s *slot) bool {
		if !s.needsScan(scanStatus) {
			addStatus(s)
		}
		return s.needsScan(scanStatus) && isListed(s)
	}, func(s *slot) {
		s.status = s.measureStatus()
		s.setScanFlag(scanStatus, false)
		s.setScanFlag(scanNonFollower, s.status.State == nil || !s.replica.IsFollowing())
		addStatus(s)
	})
	slices.SortFunc(keys, func(a, b statusSortKey) int { return cmp.Compare(a.rangeID, b.rangeID) })
	statuses, pressuredNodes := nodeapi.StatusPool.Take(len(keys))[:len(keys)], m.listPressuredNodes()
	for i, key := range keys {
		statuses[i] = unsorted[key.index]
		statuses[i].HasLargeDeletionMap = m.exceedsRewriteThreshold(statuses[i].State.Manifest.Deletions)
		statuses[i].HasDiskPressure = hasDiskPressure(&statuses[i], pressuredNodes)
	}
	statusSortKeys.Recycle(keys)
	nodeapi.StatusPool.ClearAndRecycle(unsorted)
	return statuses
}

// measureStatus leaves out HasDiskPressure and HasLargeDeletionMap, which change without an event of the replica.
func (s *slot) measureStatus() nodeapi.ReplicaStatus {
	r := s.replica
	if r.GetState() == nil {
		return nodeapi.ReplicaStatus{}
	}
	usage := r.GetUsage()
	status := nodeapi.ReplicaStatus{
		State: r.GetState(), Leader: r.GetLeaderNode(), Term: r.GetTerm(), AppliedIndex: r.GetApplied().Index, IsLeader: r.IsLeader(),
		HotBytes: usage.HotBytes, OpenBytes: usage.OpenBytes, SealedBytes: usage.SealedBytes, OldestWriteAt: usage.OldestWriteAt, OperationCount: usage.OperationCount,
	}
	status.TombstoneSpan = s.tombstoneSpan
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

func hasDiskPressure(status *nodeapi.ReplicaStatus, pressuredNodes []keyspace.NodeID) bool {
	return status.IsLeader && len(pressuredNodes) > 0 &&
		slices.ContainsFunc(status.State.Descriptor.Replicas, func(member keyspace.Replica) bool { return slices.Contains(pressuredNodes, member.NodeID) })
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
	m.visitSelectedSlots(func(s *slot) bool {
		switch {
		case !s.needsScan(scanNonFollower):
			addReplica(true, false)
		case !s.needsScan(scanStatus):
			addReplica(s.status.State != nil, s.status.IsLeader)
		default:
			return true
		}
		return false
	}, func(s *slot) { addReplica(s.replica.GetState() != nil, s.replica.IsLeader()) })
	m.replicaCount.Store(int64(replicaCount))
	m.leaderCount.Store(int64(leaderCount))
	return replicaCount, leaderCount
}
