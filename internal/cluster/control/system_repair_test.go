package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

func listSystemNodes(c *nodetest.Cluster) []keyspace.NodeID {
	for _, replica := range c.FindSystemLeader().GetHost().ListReplicas() {
		if replica.State.Descriptor.ID == keyspace.SystemRangeID {
			return replica.State.Descriptor.ListNodes()
		}
	}
	return nil
}

// A cut receiver cannot report, so it counts as down, and with the lost member so does most of their zone.
func TestSystemRepairAvoidsCutReceiverAfterZoneRepairDelay(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	t.Run("cut", func(t *testing.T) { testSystemRepair(t, true) })
	t.Run("connected", func(t *testing.T) { testSystemRepair(t, false) })
}

func testSystemRepair(t *testing.T, isCut bool) {
	settings := []string{"auto_balance=false", "repair_delay=5s", "zone_repair_delay=1m"}
	nodetest.Run(t, nodetest.Options{NodeCount: 7, ZoneCount: 3, Settings: settings}, func(c *nodetest.Cluster) {
		c.Sleep(10 * time.Second)
		memberIDs, leader := listSystemNodes(c), c.FindSystemLeader()
		isFree := func(member *nodetest.Member) bool { return !slices.Contains(memberIDs, member.GetNodeID()) }
		members := slices.DeleteFunc(slices.Clone(c.Nodes), isFree)
		var lost, receiver *nodetest.Member
		for _, member := range members {
			for _, other := range c.Nodes {
				if (member != leader || lost == nil) && member.Zone == other.Zone && isFree(other) {
					lost, receiver = member, other
				}
			}
		}
		if lost == leader {
			successor := members[slices.IndexFunc(members, func(member *nodetest.Member) bool { return member != lost })]
			_, err := router.CallRange(c.Router, nodeapi.TransferLeadership, keyspace.SystemKey, nodeapi.TransferRequest{NodeID: successor.GetNodeID()}, c.GetDeadline())
			c.RequireNoError(err)
			c.Sleep(10 * time.Second)
		}
		lostID, receiverID := lost.GetNodeID(), receiver.GetNodeID()
		if !isCut {
			// The other free node is an equally good receiver if its zone has as few members.
			other := c.Nodes[slices.IndexFunc(c.Nodes, func(member *nodetest.Member) bool { return isFree(member) && member != receiver })]
			c.RequireNoError(admin.DrainNodes(c.Router, []keyspace.NodeID{other.GetNodeID()}, nil, c.GetDeadline()))
		}
		c.SetLinkFaults(nodetest.LinkFaults{IsCut: isCut}, receiver, members...)
		c.KillNode(lost)
		c.Sleep(50 * time.Second)
		if isWaiting := slices.Contains(listSystemNodes(c), lostID); isWaiting != isCut {
			t.Errorf("before zone_repair_delay, the membership of lost node %d is %t, expected %t", lostID, isWaiting, isCut)
		}
		c.Sleep(30 * time.Second)
		nodeIDs := listSystemNodes(c)
		if slices.Contains(nodeIDs, lostID) || len(nodeIDs) != len(memberIDs) {
			t.Errorf("the system range is on nodes %v, expected %d nodes without node %d", nodeIDs, len(memberIDs), lostID)
		}
		if isChosen := slices.Contains(nodeIDs, receiverID); isChosen == isCut {
			t.Errorf("the system range is on nodes %v: the membership of receiver %d is %t, expected %t", nodeIDs, receiverID, isChosen, !isCut)
		}
	})
}
