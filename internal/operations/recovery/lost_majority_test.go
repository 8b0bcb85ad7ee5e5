package recovery_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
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

func TestAbortedMergeEndsAfterRecoveryOfItsRightRange(t *testing.T) {
	nodetest.Run(t, newRangeOptions(5), func(c *nodetest.Cluster) {
		survivors, lost := c.Nodes[:3], c.Nodes[3:]
		c.SplitAt("m")
		c.PutValue("value", "a", "m")
		moveRange(c, keyspace.SystemKey, survivors...)
		leftID, host := moveRange(c, "a", survivors...), survivors[0].GetHost()
		right, _ := host.GetReplica(moveRange(c, "m", survivors...))
		// The right range moves between the left leader's description of it and PrepareMerge.
		moveRange(c, "m", c.Nodes[2:]...)
		killNodes(c, lost...)
		left, _ := host.GetReplica(leftID)
		descriptor := left.State.Descriptor
		_, err := host.Propose(leftID, &rangestate.Command{PrepareMerge: &rangestate.PrepareMerge{
			Epoch: descriptor.Epoch, ConfigVersion: descriptor.ConfigVersion, Right: right.State.Descriptor,
		}}).Wait(c.GetDeadline())
		c.RequireNoError(err)
		c.RequireNoError(newClient(c).RecoverRanges(nil))
		c.WaitUntil("the left range has ended its merge", func() bool {
			left, _ = host.GetReplica(leftID)
			return !left.State.HasMerge()
		})
		c.RequireContents()
	})
}

func TestReplacementsMayJoinTheSystemRangeDuringItsRecovery(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
		c.PutValue("value", "a")
		publishAll(c)
		killNodes(c, c.Nodes[1:]...)
		for _, member := range c.Nodes[1:] {
			member.Disk = vfs.NewMemory(c.Process)
			c.StartNode(member)
		}
		// The replacements become voters while the command stores its fence.
		c.Bucket.SetFaults(objstore.Faults{LatencyP50: time.Second, LatencyP99: time.Second})
		c.RequireNoError(newClient(c).RecoverRanges(nil))
		c.Bucket.SetFaults(objstore.Faults{})
		c.RequireContents()
	})
}
