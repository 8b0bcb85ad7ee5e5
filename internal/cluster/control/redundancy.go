package control

import (
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/cluster/placement"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

// reportNumber orders the reports that one coordinator has received.
type reportNumber uint64

// redundancy is the coordinator's verdict on all ranges. One pass serves every node, whereas a survey by each
// would cost nodes times ranges.
type redundancy struct {
	// UnavailableCount counts the ranges without a majority on nodes that are up and reach its possible leader.
	UnavailableCount int `cbor:"1,keyasint,omitempty"`
	// BlockingReason is empty if any one node may be stopped or lose its disk.
	BlockingReason string `cbor:"2,keyasint,omitempty"`
	// WeakestNode, unless zero, is up but cannot stand in for a peer. WeakestNodeBlockingReason says why.
	WeakestNode               keyspace.NodeID `cbor:"3,keyasint,omitempty"`
	WeakestNodeBlockingReason string          `cbor:"4,keyasint,omitempty"`

	// oldestReport is the earliest of the last reports of the nodes that are up.
	oldestReport reportNumber
}

func canVote(load *nodeapi.NodeLoad) bool {
	return !load.IsLeaving && !load.IsUnconfirmed && !load.IsDiskStalled && !load.IsCatchingUp
}

// assessRedundancy requires the mutex, under which cluster was described.
func (c *coordinator) assessRedundancy(cluster *placement.Cluster) *redundancy {
	result := &redundancy{oldestReport: c.lastReport}
	// isVoting has an entry for each node that is up.
	isVoting, keeperCount := make(map[keyspace.NodeID]bool, len(cluster.Nodes)), 0
	for _, node := range cluster.Nodes {
		if record := c.nodes[node.ID]; node.IsLive && node.State != system.NodeReplaced {
			isVoting[node.ID], result.oldestReport = canVote(&record.load), min(result.oldestReport, record.lastReport)
		}
		if node.State.KeepsReplicas() {
			keeperCount++
		}
	}
	result.WeakestNode, result.WeakestNodeBlockingReason = c.findWeakestNode(cluster, isVoting)
	deficientCount := 0
	for i := range cluster.Ranges {
		current, requiredCount := &cluster.Ranges[i], cluster.Settings.Replicas
		if current.Descriptor.ID == keyspace.SystemRangeID {
			requiredCount = placement.GetSystemReplicaCount(keeperCount)
		}
		if !c.hasConnectedQuorum(&current.Descriptor, isVoting) {
			result.UnavailableCount++
		}
		if c.countCurrentVoters(current, isVoting) < requiredCount || len(c.listFullMinority(&current.Descriptor, isVoting)) > 0 {
			deficientCount++
		}
	}
	if deficientCount > 0 {
		result.BlockingReason = fmt.Sprintf("%d ranges lack a leader or a current replica", deficientCount)
	} else if !cluster.IsComplete() {
		result.BlockingReason = "some ranges have not been reported"
	}
	return result
}

// hasConnectedQuorum reports whether some voter that is up reaches a majority that is up. A node with an unconfirmed disk
// does not count, since its report does not say in which ranges it votes.
func (c *coordinator) hasConnectedQuorum(descriptor *keyspace.Descriptor, isVoting map[keyspace.NodeID]bool) bool {
	isUp := func(member keyspace.Replica) bool {
		_, isUp := isVoting[member.NodeID]
		return isUp && !c.nodes[member.NodeID].load.IsUnconfirmed
	}
	return slices.ContainsFunc(descriptor.Replicas, func(candidate keyspace.Replica) bool {
		return candidate.Role != keyspace.RoleLearner && isUp(candidate) && descriptor.HasQuorum(func(member keyspace.Replica) bool {
			return isUp(member) && (member.NodeID == candidate.NodeID || !c.isLinkCut(candidate.NodeID, member.NodeID))
		})
	})
}

// countCurrentVoters returns how many voters are up and as caught up as they can be, on the worse side of a joint configuration.
func (c *coordinator) countCurrentVoters(r *placement.Range, isVoting map[keyspace.NodeID]bool) int {
	if !isVoting[r.Leader] {
		return 0
	}
	oldCount, newCount, isLagExcused := 0, 0, c.isLagAwaitingRestart(r, isVoting)
	for _, member := range r.Descriptor.Replicas {
		if member.Role == keyspace.RoleLearner || !isVoting[member.NodeID] ||
			!isLagExcused && slices.Contains(r.Stats.LaggingNodes, member.NodeID) {
			continue
		}
		if member.Role != keyspace.RoleIncoming {
			oldCount++
		}
		if member.Role != keyspace.RoleOutgoing {
			newCount++
		}
	}
	return min(oldCount, newCount)
}

// getRedundancy returns nil unless the last verdict rests only on reports that followed the node's start.
// An older one may count the node's previous process, or a node that stopped with it.
func (c *coordinator) getRedundancy(id keyspace.NodeID) *redundancy {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if node := c.nodes[id]; node == nil || c.redundancy == nil || c.redundancy.oldestReport < node.firstReport {
		return nil
	}
	return c.redundancy
}
