package placement

import (
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

// Progress is what remains of a node's drain or decommission.
type Progress struct {
	NodeID       keyspace.NodeID  `cbor:"1,keyasint"`
	State        system.NodeState `cbor:"2,keyasint"`
	ReplicaCount int              `cbor:"3,keyasint"`
	LeaderCount  int              `cbor:"4,keyasint"`
	Blockers     []Blocker        `cbor:"5,keyasint"`
	// IsRemoved is set once a replaced node is no member any more.
	IsRemoved bool `cbor:"6,keyasint,omitempty"`
}

// Blocker names a range that cannot leave a node at present.
type Blocker struct {
	RangeID keyspace.RangeID `cbor:"1,keyasint" json:"range_id"`
	Reason  string           `cbor:"2,keyasint" json:"reason"`
}

// ComputeProgress counts what each of the given nodes still holds, the system range included, and names the ranges that are stuck.
func ComputeProgress(cluster *Cluster, nodeIDs []keyspace.NodeID) []Progress {
	m := newModel(cluster)
	progresses := make([]Progress, len(nodeIDs))
	for i, id := range nodeIDs {
		n, progress := m.getNode(id), &progresses[i]
		*progress = Progress{NodeID: id, State: n.State}
		progress.IsRemoved = !slices.Contains(m.nodes, n)
		for j := range m.ranges {
			r := &m.ranges[j]
			if _, isMember := r.Descriptor.FindReplicaOnNode(id); !isMember {
				continue
			}
			progress.ReplicaCount++
			reason := ""
			if r.Leader == id && n.IsLive {
				progress.LeaderCount++
				reason = m.explainLeadership(r, n)
			}
			if !n.State.KeepsReplicas() {
				reason = m.explainReplica(r, n)
			}
			if reason != "" {
				progress.Blockers = append(progress.Blockers, Blocker{RangeID: r.Descriptor.ID, Reason: reason})
			}
		}
	}
	return progresses
}

// explainLeadership returns why n cannot hand over r, or an empty string.
func (m *model) explainLeadership(r *rangeModel, n *nodeModel) string {
	if r.leader != n || !n.mustShedLeaders() {
		return ""
	}
	if r.selectSuccessor() == nil {
		return fmt.Sprintf("no other replica can lead: nodes %v are down, behind, draining or at their disk limit", r.copyset.members.removeNode(n).listIDs())
	}
	return r.explainFailure()
}

// explainReplica returns why r cannot leave n, or an empty string.
func (m *model) explainReplica(r *rangeModel, n *nodeModel) string {
	members := r.copyset.members
	switch {
	case !members.containsNode(n):
		return r.explainFailure()
	case members.getLiveMargin() <= 0:
		return fmt.Sprintf("no quorum: nodes %v of %v are down", members.filterNodes(func(n *nodeModel) bool { return !n.IsLive }).listIDs(), members.listIDs())
	case r.leader == nil || !r.leader.IsLive:
		return "the range has no leader"
	case m.selectRepairTarget(r, nil) == nil:
		return fmt.Sprintf("no node can take the replica: all outside %v are down, not active or at their disk limit", members.listIDs())
	default:
		return r.explainFailure()
	}
}

func (r *rangeModel) explainFailure() string {
	switch {
	case r.LastError != "":
		return "the last attempt failed: " + r.LastError
	case r.Stats.IsMerging:
		return "a merge is in progress"
	default:
		return ""
	}
}

// ListEvacuatedNodes returns the decommissioning and replaced nodes that no range uses or is moving to.
// It returns none unless every range is known.
func ListEvacuatedNodes(cluster *Cluster) []keyspace.NodeID {
	var candidates []keyspace.NodeID
	for _, node := range cluster.Nodes {
		if node.State == system.NodeDecommissioning || node.State == system.NodeReplaced {
			candidates = append(candidates, node.ID)
		}
	}
	if len(candidates) == 0 || !cluster.IsComplete() {
		return nil
	}
	isUsed := map[keyspace.NodeID]bool{}
	for i := range cluster.Ranges {
		for _, replica := range cluster.Ranges[i].Descriptor.Replicas {
			isUsed[replica.NodeID] = true
		}
		for _, id := range cluster.Ranges[i].TargetNodes {
			isUsed[id] = true
		}
	}
	return slices.DeleteFunc(candidates, func(id keyspace.NodeID) bool { return isUsed[id] })
}
