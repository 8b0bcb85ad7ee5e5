package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/nodetest"
)

func TestRepairAcceptsWorseZoneSpreadIfNoLeaderReachesTheReceiver(t *testing.T) {
	nodetest.Run(t, nodetest.Options{NodeCount: 6, ZoneCount: 3, Settings: []string{"auto_balance=false", "repair_delay=5s"}}, func(c *nodetest.Cluster) {
		c.Sleep(10 * time.Second)
		lost, receiver := c.Nodes[2], c.Nodes[5]
		lostID := lost.GetNodeID()
		c.RequireNoError(moveFirstRange(c, c.Nodes[0].GetNodeID(), c.Nodes[1].GetNodeID(), lostID))
		c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, receiver, c.Nodes[:2]...)
		c.KillNode(lost)
		c.WaitUntil("the replica is replaced", func() bool {
			route := describeFirstRange(c)
			return !slices.Contains(route.Descriptor.ListNodes(), lostID)
		})
		c.SetLinkFaults(nodetest.LinkFaults{}, receiver, c.Nodes[:2]...)
		c.WaitUntil("the range is in three zones again", func() bool {
			route := describeFirstRange(c)
			return slices.Contains(route.Descriptor.ListNodes(), receiver.GetNodeID())
		})
	})
}
