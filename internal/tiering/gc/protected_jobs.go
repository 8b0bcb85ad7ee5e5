package gc

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

const (
	protectedJobTimeout      = 10 * time.Minute
	protectedJobPollInterval = 100 * time.Millisecond
	// protectedJobCallTimeout is short, since a node that does not answer at worst repeats a job.
	protectedJobCallTimeout = 500 * time.Millisecond
)

// waitForProtectedJobs lets the retries of fenced uploads and compactions commit before the walk fences them again.
// It follows the issue of state's epoch, so that the jobs that start meanwhile do not prolong it.
func (c *collector) waitForProtectedJobs(state *system.State) {
	_ = sched.RunParallel(c.Scheduler, len(state.Nodes), walkConcurrency, func(index int) error {
		nodeID := state.Nodes[index].ID
		for range protectedJobTimeout / protectedJobPollInterval {
			if state.IsDecommissioned(nodeID) || !c.Host.IsNodeAlive(nodeID) {
				break
			}
			deadline := c.Scheduler.Now().Add(protectedJobCallTimeout)
			if hasJob, _ := router.CallNode(c.Router, tiering.HasProtectedJob, nodeID, state.GCEpoch, deadline); !hasJob {
				break
			}
			c.Scheduler.Sleep(protectedJobPollInterval)
		}
		return nil
	})
}
