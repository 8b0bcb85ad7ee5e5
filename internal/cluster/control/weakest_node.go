package control

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/cluster/placement"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
)

// minLagDuration spans three reports. One can catch a healthy follower before its first answer to a new leader or range.
const minLagDuration = 3 * monitorInterval / 2

// nodeDeficit is why a node that is up could not stand in for a peer that stops.
type nodeDeficit struct {
	cutLinkCount, diskLimitRangeCount, laggingRangeCount int
}

func (d nodeDeficit) compareSeverity(other nodeDeficit) int {
	return cmp.Or(cmp.Compare(d.cutLinkCount, other.cutLinkCount), cmp.Compare(d.diskLimitRangeCount, other.diskLimitRangeCount),
		cmp.Compare(d.laggingRangeCount, other.laggingRangeCount))
}

// findWeakestNode requires the mutex. It returns the voting node with the worst deficit, and a description, or zero.
// One failing probe halts a rolling restart, whereas more could empty a load balancer under overload.
func (c *coordinator) findWeakestNode(cluster *placement.Cluster, isVoting map[keyspace.NodeID]bool) (weakestID keyspace.NodeID, blockingReason string) {
	// An earlier report of the witness may describe the node's start, which its own probe covers.
	isWitness := func(witnessID, id keyspace.NodeID) bool {
		return isVoting[witnessID] && isVoting[id] && c.nodes[witnessID].lastReport > c.nodes[id].firstVotingReport
	}
	laggingCounts, diskLimitCounts := map[keyspace.NodeID]int{}, map[keyspace.NodeID]int{}
	for i := range cluster.Ranges {
		r := &cluster.Ranges[i]
		for _, id := range c.listFullMinority(&r.Descriptor, isVoting) {
			diskLimitCounts[id]++
		}
		// A leader that finds most members behind is itself impaired.
		if 2*len(r.Stats.LaggingNodes) > len(r.Descriptor.Replicas) || c.isLagAwaitingRestart(r, isVoting) {
			continue
		}
		for index, id := range r.Stats.LaggingNodes {
			member, isMember := r.Descriptor.FindReplicaOnNode(id)
			if isMember && member.Role != keyspace.RoleLearner && isWitness(r.Leader, id) && c.isLagConfirmed(r, index) {
				laggingCounts[id]++
			}
		}
	}
	var worst nodeDeficit
	for _, node := range cluster.Nodes {
		deficit := nodeDeficit{diskLimitRangeCount: diskLimitCounts[node.ID], laggingRangeCount: laggingCounts[node.ID]}
		for _, peerID := range c.nodes[node.ID].load.UnreachablePeers {
			if isWitness(peerID, node.ID) && c.isLinkCut(node.ID, peerID) {
				deficit.cutLinkCount++
			}
		}
		if deficit.compareSeverity(worst) > 0 {
			weakestID, worst = node.ID, deficit
		}
	}
	switch {
	case worst.cutLinkCount > 0:
		blockingReason = fmt.Sprintf("the node cannot reach %d running nodes that share its ranges", worst.cutLinkCount)
	case worst.diskLimitRangeCount > 0:
		blockingReason = fmt.Sprintf("the node is at its disk limit, and cannot store the writes of %d ranges", worst.diskLimitRangeCount)
	case worst.laggingRangeCount > 0:
		blockingReason = fmt.Sprintf("the node is behind in %d ranges", worst.laggingRangeCount)
	}
	return weakestID, blockingReason
}

// updateLagStartTimes must precede the replacement of stats by a report with laggingNodes.
func (r *rangeRecord) updateLagStartTimes(laggingNodes []keyspace.NodeID, now time.Time) {
	startTimes := slices.Repeat([]time.Time{now}, len(laggingNodes))
	for index, id := range laggingNodes {
		if previousIndex := slices.Index(r.stats.LaggingNodes, id); previousIndex >= 0 {
			startTimes[index] = r.lagStartTimes[previousIndex]
		}
	}
	r.lagStartTimes = startTimes
}

// isLagConfirmed requires the mutex. It reports whether r.Stats.LaggingNodes[index] has been behind for minLagDuration.
// Any lag keeps a failing probe from passing, since a new coordinator knows no start times.
func (c *coordinator) isLagConfirmed(r *placement.Range, index int) bool {
	return c.nodes[r.Stats.LaggingNodes[index]].hasNodeBlockingReason ||
		c.nodes[r.Leader].reportedAt.Sub(c.ranges[r.Descriptor.ID].lagStartTimes[index]).Abs() >= minLagDuration
}

// listFullMinority requires the mutex. It returns the voters that are at their disk limit, if the others form a majority.
// Otherwise the range already refuses writes, and a restart may be the remedy. So it is if the bucket rejects a member, whose
// failed uploads keep the disks full until it restarts with other settings.
func (c *coordinator) listFullMinority(descriptor *keyspace.Descriptor, isVoting map[keyspace.NodeID]bool) (ids []keyspace.NodeID) {
	for _, member := range descriptor.Replicas {
		if member.Role == keyspace.RoleLearner || !isVoting[member.NodeID] {
			continue
		}
		if load := &c.nodes[member.NodeID].load; load.IsBucketMisconfigured {
			return nil
		} else if load.IsAtDiskLimit {
			ids = append(ids, member.NodeID)
		}
	}
	if len(ids) > 0 && descriptor.HasQuorum(func(member keyspace.Replica) bool { return !slices.Contains(ids, member.NodeID) }) {
		return ids
	}
	return nil
}

// IsLagAwaitingRestart reports whether only a restart can end the lag in a range: its lagging voters are a full minority, and
// the bucket rejects the settings of a voter. getLoad returns nil for a node that is down.
func IsLagAwaitingRestart(descriptor *keyspace.Descriptor, laggingNodes []keyspace.NodeID, getLoad func(keyspace.NodeID) *nodeapi.NodeLoad) bool {
	if len(laggingNodes) == 0 {
		return false
	}
	isCurrent := func(member keyspace.Replica) bool { return !slices.Contains(laggingNodes, member.NodeID) }
	hasRejectedVoter := false
	for _, member := range descriptor.Replicas {
		if member.Role == keyspace.RoleLearner {
			continue
		}
		load := getLoad(member.NodeID)
		if load == nil || !isCurrent(member) && !load.IsAtDiskLimit {
			return false
		}
		hasRejectedVoter = hasRejectedVoter || load.IsBucketMisconfigured
	}
	return hasRejectedVoter && descriptor.HasQuorum(isCurrent)
}

// isLagAwaitingRestart requires the mutex.
func (c *coordinator) isLagAwaitingRestart(r *placement.Range, isVoting map[keyspace.NodeID]bool) bool {
	return IsLagAwaitingRestart(&r.Descriptor, r.Stats.LaggingNodes, func(id keyspace.NodeID) *nodeapi.NodeLoad {
		if !isVoting[id] {
			return nil
		}
		return &c.nodes[id].load
	})
}

// isVerdictConclusive reports whether the last verdict may end a node's blocking reason. It must rest on reports made since the node
// can vote, and the probe of another weakest node must already fail, or all probes would pass for a moment.
func (c *coordinator) isVerdictConclusive(id keyspace.NodeID, verdict *redundancy) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	node := c.nodes[id]
	return verdict != nil && canVote(&node.load) && verdict.oldestReport >= node.firstVotingReport &&
		(verdict.WeakestNode == 0 || c.nodes[verdict.WeakestNode].hasNodeBlockingReason)
}
