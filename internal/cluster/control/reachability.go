package control

import (
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/cluster/placement"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// minWitnessCount tells a blocked address from one cut link, for which either end could be to blame.
const minWitnessCount = 2

// isLinkCut requires the mutex. The reports of both ends must agree, because a node that has died reports nothing.
func (c *coordinator) isLinkCut(a, b keyspace.NodeID) bool {
	return c.isUnreachableFrom(a, b) && c.isUnreachableFrom(b, a)
}

func (c *coordinator) isUnreachableFrom(source, target keyspace.NodeID) bool {
	record := c.nodes[source]
	return record != nil && slices.Contains(record.load.UnreachablePeers, target)
}

// probeBlockedNodes requires the mutex. Reports prove only that a node's outgoing connections work,
// so it calls the address of each reporting node that most of its peers cannot reach, until that answers.
func (c *coordinator) probeBlockedNodes(cluster *placement.Cluster, state *system.State) {
	witnessCounts := map[keyspace.NodeID]int{}
	for _, node := range cluster.Nodes {
		if node.IsLive {
			for _, id := range c.nodes[node.ID].load.UnreachablePeers {
				witnessCounts[id]++
			}
		}
	}
	for _, node := range state.Nodes {
		record, witnessCount := c.nodes[node.ID], witnessCounts[node.ID]
		if record.isProbing || !node.HasAddress() || cluster.Now.Sub(record.reportedAt) >= getDownTimeout(state) {
			continue
		}
		if !record.blockedAt.IsZero() || witnessCount >= minWitnessCount && 2*witnessCount > countLivePeers(cluster, node.ID) {
			record.isProbing = true
			processID := record.processID
			c.Scheduler.Go(func() { c.probeAddress(node, record, processID) })
		}
	}
}

func countLivePeers(cluster *placement.Cluster, id keyspace.NodeID) (peerCount int) {
	isPeer := map[keyspace.NodeID]bool{}
	for i := range cluster.Ranges {
		descriptor := &cluster.Ranges[i].Descriptor
		if _, isMember := descriptor.FindReplicaOnNode(id); isMember {
			for _, member := range descriptor.Replicas {
				isPeer[member.NodeID] = member.NodeID != id
			}
		}
	}
	for _, node := range cluster.Nodes {
		if node.IsLive && isPeer[node.ID] {
			peerCount++
		}
	}
	return peerCount
}

func (c *coordinator) probeAddress(node system.Node, record *nodeRecord, processID uint64) {
	_, err := router.CallAddress(c.Router, nodeapi.IdentifyProcess, node.Address, c.Address, c.Scheduler.Now().Add(addressProbeTimeout))
	probedAt := c.Scheduler.Now()
	// A later report of the same process shows that it was running.
	c.Scheduler.Sleep(2 * getReportInterval(c.Host.GetSystemState()))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	record.isProbing = false
	switch {
	case err == nil && !record.blockedAt.IsZero():
		record.blockedAt, record.returnedAt = time.Time{}, probedAt
	case err != nil && record.blockedAt.IsZero() && record.reportedAt.After(probedAt) && record.processID == processID:
		record.blockedAt = probedAt
	}
}

// recordUnreachableReceivers requires the mutex. A leader reports a node as unreachable only while they share a range,
// so the range remembers it beyond the failed move.
func (c *coordinator) recordUnreachableReceivers(record *rangeRecord, leader keyspace.NodeID) {
	if leader != record.leader {
		record.unreachableNodes = nil
	}
	for _, id := range record.targetNodes {
		if c.isUnreachableFrom(leader, id) && !slices.Contains(record.unreachableNodes, id) {
			record.unreachableNodes = append(record.unreachableNodes, id)
			if !slices.Contains(record.failedLeaders, leader) {
				record.failedLeaders = append(record.failedLeaders, leader)
			}
		}
	}
}
