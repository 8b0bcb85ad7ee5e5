package upgrade_test

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
	"github.com/curlew-grid/tierkv/internal/operations/upgrade"
)

func newRecoveryClient(c *nodetest.Cluster) recovery.Client {
	return recovery.Client{Router: c.Router, Deadline: c.GetDeadline()}
}

func TestUnfinishedRecoveryExcludesFinalization(t *testing.T) {
	runBeforeFinalization(t, func(c *nodetest.Cluster) {
		c.TierAll()
		pointID, interrupted := c.CollectGarbage().PointID, newRecoveryClient(c)
		interrupted.Router = c.NewFilteredRouter(func(*kv.Request) error {
			return c.FindSystemLeader().GetHost().GetSystemState().CheckNoRestoreOrRecovery()
		})
		if interrupted.RecoverSpan(keyspace.UserSpan, pointID) == nil {
			t.Fatal("the recovery was not interrupted")
		}
		requireError(t, upgrade.FinalizeUpgrade(c.Router, c.GetDeadline()), kv.StatusFailed, "a recovery is unfinished")
		c.RequireNoError(newRecoveryClient(c).RecoverSpan(keyspace.UserSpan, pointID))
		finalizeAndCheck(t, c)
	})
}

func TestRebuiltSystemRangeStaysFinalized(t *testing.T) {
	runBeforeFinalization(t, func(c *nodetest.Cluster) {
		c.CollectGarbage()
		finalizeAndCheck(t, c)
		c.KillNode(c.Nodes[0])
		c.KillNode(c.Nodes[1])
		c.RequireNoError(newRecoveryClient(c).RecoverRanges(nil))
		if actual := c.ReadSystemState().GetClusterVersion(); actual != version.Cluster {
			t.Errorf("the rebuilt system range has cluster version %d, expected %d", actual, version.Cluster)
		}
	})
}

func TestPointOfFinalizedClusterNeedsFinalizedTarget(t *testing.T) {
	runBeforeFinalization(t, func(c *nodetest.Cluster) {
		finalizeAndCheck(t, c)
		c.TierAll()
		c.CollectGarbage()
		sourceID := c.ReadSystemState().ClusterID
		for _, member := range c.Nodes {
			c.KillNode(member)
		}
		target := c.StartEmptyCluster("new-")
		requireError(t, newRecoveryClient(target).RecoverCluster(sourceID, 0), kv.StatusFailed, "tierkv upgrade finalize")
		c.RequireNoError(upgrade.FinalizeUpgrade(target.Router, c.GetDeadline()))
		c.RequireNoError(newRecoveryClient(target).RecoverCluster(sourceID, 0))
		target.RevertExpected(keyspace.UserSpan, c.CopyExpected())
		target.RequireContents()
	})
}
