package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
)

func TestRepairAcceptsWorseZoneSpreadIfNoLeaderReachesTheReceiver(t *testing.T) {
	nodetest.Run(t, nodetest.Options{NodeCount: 6, ZoneCount: 3, Settings: []string{"auto_balance=false", "repair_delay=5s"}}, func(c *nodetest.Cluster) {
		c.Sleep(10 * time.Second)
		// A receiver without a link to the system leader would count as down. Nodes three apart share a zone.
		leaderIndex := slices.Index(c.Nodes, c.FindSystemLeader())
		members := slices.Concat(c.Nodes[leaderIndex:], c.Nodes[:leaderIndex])
		lost, survivors, receiver := members[2], members[3:5], members[5]
		lostID := lost.GetNodeID()
		c.RequireNoError(moveFirstRange(c, survivors[0].GetNodeID(), survivors[1].GetNodeID(), lostID))
		c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, receiver, survivors...)
		c.KillNode(lost)
		c.WaitUntil("the replica is replaced", func() bool {
			route := describeFirstRange(c)
			return !slices.Contains(route.Descriptor.ListNodes(), lostID)
		})
		c.SetLinkFaults(nodetest.LinkFaults{}, receiver, survivors...)
		c.WaitUntil("the range is in three zones again", func() bool {
			route := describeFirstRange(c)
			return slices.Contains(route.Descriptor.ListNodes(), receiver.GetNodeID())
		})
	})
}
