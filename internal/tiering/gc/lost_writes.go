package gc

import (
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	// nodeStatusTimeout delays each cycle that would drop a point or an object while a node is down.
	nodeStatusTimeout = 2 * time.Second
	// maxKeptPointCount bounds the size of the system state, as the maximum of the setting recovery_points does.
	maxKeptPointCount = 1000
)

// computeKeptPointCount returns system.AddRecoveryPoint.KeptCount, which drops no point while a node reports writes_lost.
// The points may be the last references to lost writes that no export has (I15).
func (c *collector) computeKeptPointCount(state *system.State) int {
	pointCount, configuredCount := len(state.Recovery.Points), state.Settings.GetRecoveryPoints()
	if pointCount < configuredCount {
		return 0
	}
	hasLostWrites, hasSilentNode := c.pollNodes(state, func(load nodeapi.NodeLoad) bool { return load.HasServedAfterRollback })
	// A silent node may be the one for which an earlier cycle kept additional points.
	if hasLostWrites || hasSilentNode && pointCount > configuredCount {
		return min(pointCount+1, maxKeptPointCount)
	}
	return 0
}

// keepObjectsOfExports precedes selectGarbage. The objects of lost uploads may be the last copies of their writes (I15).
func (c *collector) keepObjectsOfExports(state *system.State, found *findings) {
	if len(found.unreferenced) == 0 {
		return
	}
	if isPending, _ := c.pollNodes(state, func(load nodeapi.NodeLoad) bool { return load.HasPendingExport }); isPending {
		c.Logger.Warn("keeping all data objects until an export of lost writes is complete")
		for _, object := range found.unreferenced {
			found.report.RetainedObjects++
			found.report.RetainedBytes += object.size
		}
		found.unreferenced = nil
	}
}

// pollNodes reports whether isSelected holds for the load of any member, and whether one does not answer.
func (c *collector) pollNodes(state *system.State, isSelected func(nodeapi.NodeLoad) bool) (hasSelectedNode, hasSilentNode bool) {
	var isFound, isSilent atomic.Bool
	deadline := c.Scheduler.Now().Add(nodeStatusTimeout)
	_ = sched.RunParallel(c.Scheduler, len(state.Nodes), len(state.Nodes), func(index int) error {
		nodeID := state.Nodes[index].ID
		if state.IsRemoved(nodeID) {
			return nil
		}
		if status, err := router.CallNode(c.Router, nodeapi.GetNodeStatus, nodeID, kv.Empty{}, deadline); err != nil {
			isSilent.Store(true)
		} else if isSelected(status.Load) {
			isFound.Store(true)
		}
		return nil
	})
	return isFound.Load(), isSilent.Load()
}
