package admin

import (
	"cmp"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/cluster/control"
	"github.com/curlew-grid/tierkv/internal/cluster/placement"
	"github.com/curlew-grid/tierkv/internal/replication/degradation"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// Status summarizes a cluster from the answers of the nodes that are up.
type Status struct {
	// State is the newest system state that any of them has.
	State *system.State
	// Time is when the survey ended.
	Time time.Time
	// Nodes lists the members in ID order, without the decommissioned ones.
	Nodes             []NodeInfo
	IsSystemAvailable bool
	// SystemVoters is nil if no replica of the system range answered.
	SystemVoters []keyspace.NodeID
	// Ranges lists the user ranges in key order.
	Ranges []RangeInfo
	// IsComplete is false if some keys have no replica on any node that answered.
	IsComplete bool
	// RangeCount and the sizes cover the user ranges, counting one replica of each.
	RangeCount                        int
	HotBytes, PendingBytes, ColdBytes int64
	Load                              float64
	// UnknownLoadCount counts the ranges that Load omits: those without a leader, and those whose leader or bounds are new.
	UnknownLoadCount int
	// UnavailableRanges lists the user ranges without a leader.
	UnavailableRanges []keyspace.RangeID
	// ReadOnlyRanges lists those with a leader, but with too few voters or too little disk space for writes.
	ReadOnlyRanges []keyspace.RangeID
	// UnderReplicatedCount counts the ranges, the system range included, that would survive fewer failures than with all their replicas.
	UnderReplicatedCount int
	// LaggingCount counts the ranges with a voter that is suspected or far behind, unless only a restart can end that.
	LaggingCount int
	// OutOfSpaceCount counts the ranges with a replica that is behind on a node at its disk limit. It may be unable to help form a majority.
	OutOfSpaceCount int
	// HotSpots lists the ranges that are above split_load and that no split would relieve.
	HotSpots    []RangeInfo
	Divergences []nodeapi.Divergence

	// systemRange is nil if none of its replicas answered.
	systemRange *RangeInfo
	// writableNodes has the live nodes that are below their disk limit and have intact checkpoints.
	writableNodes map[keyspace.NodeID]bool
	// hasUnreadableKeys is set if a leader that cannot use the bucket needs it for some keys.
	hasUnreadableKeys bool
	// announcedExpiration is that of any live node.
	announcedExpiration string
}

// ListAllRanges returns the system range and the user ranges, and false if no replica of some range answered.
func (s *Status) ListAllRanges() ([]RangeInfo, bool) {
	if s.systemRange == nil {
		return s.Ranges, false
	}
	return append([]RangeInfo{*s.systemRange}, s.Ranges...), s.IsComplete
}

// NodeInfo describes one member. Only Node is set unless it is live.
type NodeInfo struct {
	system.Node
	IsLive bool
	Load   nodeapi.NodeLoad
	// BacklogGrowth is the recent change of the upload backlog, in bytes per second.
	BacklogGrowth float64
	// IsObjectStoreThrottled is set while the bucket keeps refusing some of the node's requests for their rate.
	IsObjectStoreThrottled bool
	// ObjectStoreFailure is the latest error while the node's requests to the bucket keep failing.
	ObjectStoreFailure      string
	ReadinessBlockingReason string
	// LeaseFailure is set while the node refuses requests for lack of a lease.
	LeaseFailure string
	// ClusterVersion is active on the node, and NewestClusterVersion is the newest that its binary supports.
	ClusterVersion, NewestClusterVersion int
	// IsOutdated is set if the node does not support the ClusterVersion of another node.
	IsOutdated bool
}

// GetStatus asks every node. It answers as long as one member does.
func GetStatus(r *router.Router, deadline time.Time) (*Status, error) {
	s, err := surveyRanges(r, keyspace.Span{}, deadline, nil)
	if err != nil {
		return nil, err
	}
	status, keeperCount := &Status{State: s.state, Time: r.GetScheduler().Now(), writableNodes: map[keyspace.NodeID]bool{}}, 0
	for _, node := range s.state.Nodes {
		info := NodeInfo{Node: node}
		if description := s.descriptions[node.ID]; description != nil {
			info.IsLive, info.Load, info.BacklogGrowth = true, description.Load, description.BacklogGrowth
			info.IsObjectStoreThrottled = description.IsObjectStoreThrottled
			info.ObjectStoreFailure = description.ObjectStoreFailure
			info.ClusterVersion, info.ReadinessBlockingReason = description.ClusterVersion, description.ReadinessBlockingReason
			info.LeaseFailure, info.NewestClusterVersion = description.LeaseFailure, max(description.NewestClusterVersion, description.ClusterVersion)
			status.writableNodes[node.ID] = !description.Load.IsAtDiskLimit && !description.Load.HasErasedCheckpoints
			status.hasUnreadableKeys = status.hasUnreadableKeys || description.HasUnreadableKeys
			status.announcedExpiration = cmp.Or(status.announcedExpiration, description.AnnouncedExpiration)
			status.Divergences = append(status.Divergences, description.Divergences...)
		}
		if node.State != system.NodeDecommissioned {
			status.Nodes = append(status.Nodes, info)
		}
		if node.State.KeepsReplicas() {
			keeperCount++
		}
	}
	status.markOutdatedNodes()
	_, hasGap := findGap(s.listRanges(keyspace.UserSpan), keyspace.UserSpan)
	status.IsComplete = !hasGap
	for _, info := range s.listRanges(keyspace.Span{}) {
		replicaCount := s.state.Settings.Replicas
		if info.Descriptor.ID == keyspace.SystemRangeID {
			status.IsSystemAvailable, replicaCount = info.Leader != 0, placement.GetSystemReplicaCount(keeperCount)
			status.SystemVoters, status.systemRange = info.ListVoters(), &info
		} else {
			status.addUserRange(info)
		}
		isOutOfSpace := func(id keyspace.NodeID) bool {
			return s.descriptions[id] != nil && s.descriptions[id].Load.IsAtDiskLimit
		}
		if slices.ContainsFunc(info.Stats.LaggingNodes, isOutOfSpace) {
			status.OutOfSpaceCount++
		}
		if info.hasLaggingVoter() && !control.IsLagAwaitingRestart(&info.Descriptor, info.Stats.LaggingNodes, s.getNodeLoad) {
			status.LaggingCount++
		}
		if info.isUnderReplicated(replicaCount, s.countLiveNodes) {
			status.UnderReplicatedCount++
		}
	}
	return status, nil
}

// getNodeLoad returns nil for a node that has not answered.
func (s *survey) getNodeLoad(id keyspace.NodeID) *nodeapi.NodeLoad {
	if description := s.descriptions[id]; description != nil {
		return &description.Load
	}
	return nil
}

func (s *survey) countLiveNodes(nodeIDs []keyspace.NodeID) int {
	count := 0
	for _, id := range nodeIDs {
		if s.descriptions[id] != nil {
			count++
		}
	}
	return count
}

func (s *Status) addUserRange(info RangeInfo) {
	s.RangeCount++
	s.Ranges = append(s.Ranges, info)
	s.HotBytes += info.Stats.HotBytes
	s.PendingBytes += info.Stats.PendingBytes
	s.ColdBytes += info.Stats.ColdBytes
	s.Load += info.Stats.Load
	if !info.Stats.HasLoad {
		s.UnknownLoadCount++
	}
	if info.Leader == 0 {
		s.UnavailableRanges = append(s.UnavailableRanges, info.Descriptor.ID)
	} else if !s.acceptsWrites(&info) {
		s.ReadOnlyRanges = append(s.ReadOnlyRanges, info.Descriptor.ID)
	}
	if info.Stats.HotSpot.Key != "" {
		s.HotSpots = append(s.HotSpots, info)
	}
}

func (s *Status) acceptsWrites(info *RangeInfo) bool {
	hasSpace := func(member keyspace.Replica) bool { return s.writableNodes[member.NodeID] }
	return len(info.ListVoters()) >= s.State.Settings.GetRequiredVoterCount() && info.Descriptor.HasQuorum(hasSpace)
}

// Health is a one-word summary of a Status.
type Health string

// A degraded cluster serves every key, but has a node down or impaired, a cut link, a range short of replicas, or no system leader.
const (
	HealthOK          Health = "ok"
	HealthDegraded    Health = "degraded"
	HealthUnavailable Health = "unavailable"
)

// GetHealth returns HealthUnavailable if any user range has no leader or refuses requests, if cold keys cannot be read, and during a restore.
func (s *Status) GetHealth() Health {
	isImpaired := func(node NodeInfo) bool { return node.GetHealth().IsImpaired() }
	switch {
	case s.hasRefusingRanges() || s.hasFailingColdReads():
		return HealthUnavailable
	case !s.IsSystemAvailable || s.UnderReplicatedCount > 0 || len(s.Divergences) > 0 ||
		slices.ContainsFunc(s.Nodes, isImpaired) || len(s.listCutLinks()) > 0:
		return HealthDegraded
	default:
		return HealthOK
	}
}

// DescribeHealth is GetHealth for people. It distinguishes a fault of the bucket from ranges that refuse requests.
func (s *Status) DescribeHealth() string {
	if s.hasFailingColdReads() && !s.hasRefusingRanges() {
		return string(HealthUnavailable) + " for cold reads only"
	}
	return string(s.GetHealth())
}

func (s *Status) hasRefusingRanges() bool {
	return !s.IsComplete || len(s.UnavailableRanges)+len(s.ReadOnlyRanges) > 0 || s.State.Restore.IsActive() || s.hasLeaderWithoutLease()
}

func (s *Status) hasFailingColdReads() bool {
	return s.hasUnreadableKeys || s.State.BucketFindings.LostObjectCount > 0
}

func (s *Status) listNodesWithoutLease() []keyspace.NodeID {
	return s.selectNodes(func(node *NodeInfo) bool { return node.LeaseFailure != "" })
}

func (s *Status) hasLeaderWithoutLease() bool {
	nodeIDs := s.listNodesWithoutLease()
	return slices.ContainsFunc(s.Ranges, func(info RangeInfo) bool { return slices.Contains(nodeIDs, info.Leader) })
}

// NodeHealth is a one-word summary of a NodeInfo.
type NodeHealth string

// A node has the first of these that applies. Before NodeStopping comes the name of a degradation.Cause.
const (
	NodeDown              NodeHealth = "down"
	NodeOutdated          NodeHealth = "outdated"
	NodeWithoutLease      NodeHealth = "no-lease"
	NodeRolledBack        NodeHealth = "rolled-back"
	NodeCheckpointsErased NodeHealth = "checkpoints-erased"
	NodeDiskStalled       NodeHealth = "disk-stalled"
	NodeAtDiskLimit       NodeHealth = "at-disk-limit"
	NodeBucketFailing     NodeHealth = "bucket-failing"
	NodeStopping          NodeHealth = "stopping"
	NodeUp                NodeHealth = "up"
)

// IsImpaired reports whether the node degrades the cluster.
func (h NodeHealth) IsImpaired() bool { return h != NodeUp && h != NodeStopping }

// GetHealth summarizes the node.
func (n *NodeInfo) GetHealth() NodeHealth {
	switch {
	case !n.IsLive:
		return NodeDown
	case n.IsOutdated:
		return NodeOutdated
	case n.LeaseFailure != "":
		return NodeWithoutLease
	case n.Load.IsRolledBack:
		return NodeRolledBack
	case n.Load.HasErasedCheckpoints:
		return NodeCheckpointsErased
	case n.Load.IsDiskStalled:
		return NodeDiskStalled
	case n.Load.IsAtDiskLimit:
		return NodeAtDiskLimit
	case n.ObjectStoreFailure != "":
		return NodeBucketFailing
	case n.Load.Degradation.State == degradation.StateDegraded:
		return NodeHealth(n.Load.Degradation.Finding.Cause.String())
	case n.Load.IsLeaving:
		return NodeStopping
	default:
		return NodeUp
	}
}

// CountLiveNodes returns the number of members that answered.
func (s *Status) CountLiveNodes() int {
	count := 0
	for _, node := range s.Nodes {
		if node.IsLive {
			count++
		}
	}
	return count
}

// isUnderReplicated also checks the incoming voters, since a joint configuration needs a majority of each side.
// A surplus voter raises the majority, so three live voters of four survive no failure.
func (i *RangeInfo) isUnderReplicated(replicaCount int, countLiveNodes func([]keyspace.NodeID) int) bool {
	voters := i.ListVoters()
	requiredCount := replicaCount + max(len(voters)/2-replicaCount/2, 0)
	return countLiveNodes(voters) < requiredCount || slices.ContainsFunc(i.Descriptor.Replicas, func(member keyspace.Replica) bool {
		return member.Role == keyspace.RoleIncoming && countLiveNodes([]keyspace.NodeID{member.NodeID}) == 0
	})
}
