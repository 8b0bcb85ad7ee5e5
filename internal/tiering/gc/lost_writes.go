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
	// nodeStatusTimeout delays each cycle that would drop a point while a node is down.
	nodeStatusTimeout = 2 * time.Second
	// maxKeptPointCount bounds the size of the system state, as the maximum of the setting recovery_points does.
	maxKeptPointCount = 1000
)

// computeKeptPointCount returns system.AddRecoveryPoint.KeptCount, which drops no point while a node reports writes_lost.
// A replica that loses a conflict exports only its hot data, so the points may be the last references to its evicted data (I15).
func (c *collector) computeKeptPointCount(state *system.State) int {
	pointCount, configuredCount := len(state.Recovery.Points), state.Settings.GetRecoveryPoints()
	if pointCount < configuredCount {
		return 0
	}
	var hasLostWrites, hasSilentNode atomic.Bool
	deadline := c.Scheduler.Now().Add(nodeStatusTimeout)
	_ = sched.RunParallel(c.Scheduler, len(state.Nodes), len(state.Nodes), func(index int) error {
		nodeID := state.Nodes[index].ID
		if state.IsRemoved(nodeID) {
			return nil
		}
		if status, err := router.CallNode(c.Router, nodeapi.GetNodeStatus, nodeID, kv.Empty{}, deadline); err != nil {
			hasSilentNode.Store(true)
		} else if status.Load.HasServedAfterRollback {
			hasLostWrites.Store(true)
		}
		return nil
	})
	// A silent node may be the one for which an earlier cycle kept additional points.
	if hasLostWrites.Load() || hasSilentNode.Load() && pointCount > configuredCount {
		return min(pointCount+1, maxKeptPointCount)
	}
	return 0
}
