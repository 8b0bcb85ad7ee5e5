package recovery_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/admin"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/nodetest"
	"github.com/curlew-grid/tierkv/internal/vfs"
)

// The lost nodes send the survivor no heartbeat, so the ownership token is their first evidence of the recovery.
func TestLostNodesThatShareNoRangeWithTheSurvivorRetire(t *testing.T) {
	nodetest.Run(t, newRangeOptions(4), func(c *nodetest.Cluster) {
		lost, survivor := c.Nodes[:3], c.Nodes[3]
		moveRange(c, keyspace.SystemKey, lost...)
		moveRange(c, "a", lost...)
		c.PutValue("old", "a", "b")
		publishAll(c)
		// With a new node ID, the survivor is in no saved peer record.
		c.KillNode(survivor)
		survivor.Disk = vfs.NewMemory(c.Process)
		c.StartNode(survivor)
		c.Sleep(5 * time.Second)
		killNodes(c, lost...)
		c.RequireNoError(newClient(c).RecoverRanges(nil))

		// Until the lost nodes have a system leader, their search for one could reach the survivor.
		reconnect := c.DisconnectNode(survivor)
		c.PauseNode(survivor)
		for _, member := range lost {
			member.IsStopAllowed = true
			c.StartNode(member)
		}
		for _, member := range lost {
			c.WaitUntil("the lost node has Ownership.IsForked", func() bool {
				return member.Node != nil && member.GetHost() != nil && member.GetHost().GetSystemState().Ownership.IsForked
			})
		}
		c.Sleep(2 * time.Second)
		reconnect()
		c.ResumeNode(survivor)
		requireRetired(t, c, lost)
		c.RequireNoError(admin.WaitUntilReady(c.Router, len(c.Nodes), c.GetDeadline()))
		c.RequireIntact()
	})
}
