package gc_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/server/retirement"
	"github.com/curlew-grid/tierkv/internal/tiering/gc"
)

func TestSilentNodeKeepsPointsOnlyIfItHasReportedLostWrites(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Settings: []string{"recovery_points=10"}}, func(c *nodetest.Cluster) {
		member := c.Nodes[2]
		requirePointCount := func(expected int) {
			t.Helper()
			c.Sleep(5 * time.Second)
			_, err := gc.PublishPoint(c.Router, 0, c.GetDeadline())
			if c.RequireNoError(err); expected != 0 && len(c.ReadSystemState().Recovery.Points) != expected {
				t.Fatalf("the cluster keeps %d points, expected %d", len(c.ReadSystemState().Recovery.Points), expected)
			}
		}
		for range 4 {
			requirePointCount(0)
		}
		c.KillNode(member)
		c.SetSetting("recovery_points", "2")
		requirePointCount(2)

		c.RequireNoError(vfs.ReplaceFile(member.Disk, retirement.RollbackFileName, []byte("proof")))
		c.StartNode(member)
		requirePointCount(3)
		c.KillNode(member)
		requirePointCount(4)

		c.RequireNoError(member.Disk.Remove(retirement.RollbackFileName))
		c.StartNode(member)
		requirePointCount(2)

		// The marker is cleared.
		c.SetSetting("recovery_points", "10")
		requirePointCount(3)
		c.KillNode(member)
		c.SetSetting("recovery_points", "2")
		requirePointCount(2)
	})
}
