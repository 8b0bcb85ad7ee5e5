package sim

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/operations/upgrade"
)

// finalizeUpgrade begins at a random time of the fault phase, and repeats the command until it succeeds or the phase ends.
// The short timeouts interrupt it at any step.
func (c *cluster) finalizeUpgrade(operator *client) {
	c.process.Sleep(time.Duration(c.random.Int64N(int64(c.scenario.FaultPhaseDuration))))
	c.checkPreviousSchema()
	for ; !c.isQuiescing; c.process.Sleep(drawDuration(c.random, pollInterval, 2*time.Second)) {
		err := upgrade.FinalizeUpgrade(operator.router, operator.getDeadline(drawDuration(c.random, 20*time.Millisecond, 10*time.Second)))
		if err == nil {
			c.logger.Info("admin: finalized the upgrade")
			return
		}
		c.logger.Info("admin: finalization failed", "error", err)
	}
}

// checkPreviousSchema fails the run if apply has set a field that the previous release cannot read (I18).
func (c *cluster) checkPreviousSchema() {
	for _, m := range c.machines {
		if m.node == nil || m.node.GetHost() == nil {
			continue
		}
		for _, replica := range m.node.GetHost().ListReplicas() {
			if err := version.CheckFields(replica.State, version.PreviousCluster); err != nil {
				c.failRun("range %d on %s: %w (I18)", replica.State.Descriptor.ID, m.address, err)
			}
		}
	}
}
