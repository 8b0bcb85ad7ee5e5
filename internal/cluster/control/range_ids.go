package control

import (
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

// maxRangeIDGap leaves half of one command's limit to the requested IDs.
const maxRangeIDGap = system.MaxRangeIDCount / 2

// allocateRangeIDs skips a random gap while a node is down. If another one was rolled back, only that node may know the IDs of the
// lost splits, even after the system range has left it, and two ranges with one ID would form one Raft group (I11).
func (s *service) allocateRangeIDs(_ nodeapi.RangeTarget, count int) (keyspace.RangeID, error) {
	gap := 0
	if count > 0 && count <= system.MaxRangeIDCount-maxRangeIDGap && s.isAnyNodeDown() {
		gap = 1 + s.Scheduler.Random().IntN(maxRangeIDGap)
	}
	_, result, err := s.proposeCommand(system.Command{AllocateRangeIDs: &system.AllocateRangeIDs{Count: gap + count}})
	return result.FirstRangeID + keyspace.RangeID(gap), err
}

// isAnyNodeDown uses the reports too, since only the nodes that share a range exchange heartbeats.
func (s *service) isAnyNodeDown() bool {
	c, state := s.ensureCoordinator(), s.Host.GetSystemState()
	return slices.ContainsFunc(state.Nodes, func(node system.Node) bool {
		return node.State != system.NodeDecommissioned && (!s.Host.IsNodeAlive(node.ID) || c != nil && c.isNodeSilent(node.ID, getDownTimeout(state)))
	})
}

func (c *coordinator) isNodeSilent(nodeID keyspace.NodeID, timeout time.Duration) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.Scheduler.Now()
	return now.Sub(c.getSilenceStart(c.ensureNodeRecord(nodeID, now))) >= timeout
}
