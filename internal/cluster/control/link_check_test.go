package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

func TestFallbackRepairLastsWhileLinksAreCut(t *testing.T) {
	options := nodetest.Options{NodeCount: 6, ZoneCount: 3, Settings: []string{"auto_balance=false", "repair_delay=5s"}}
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		c.Sleep(10 * time.Second)
		// A receiver without a link to the system leader would count as down. Nodes three apart share a zone.
		leaderIndex := slices.Index(c.Nodes, c.FindSystemLeader())
		members := slices.Concat(c.Nodes[leaderIndex:], c.Nodes[:leaderIndex])
		lost, survivors, receiver := members[2], members[3:5], members[5]
		lostID := lost.GetNodeID()
		// Further ranges make the fallback receiver the fuller node of its zone, so it is the member to be replaced.
		for _, key := range []keyspace.Key{"x", "y", "z"} {
			c.SplitAt(key)
			route, err := router.CallRange(c.Router, nodeapi.DescribeRange, key, kv.Empty{}, c.GetDeadline())
			c.RequireNoError(err)
			request := nodeapi.ChangeReplicasRequest{RangeID: route.Descriptor.ID, Nodes: []keyspace.NodeID{members[0].GetNodeID(), members[1].GetNodeID(), receiver.GetNodeID()}}
			_, err = router.CallRange(c.Router, nodeapi.ChangeReplicas, key, request, c.GetDeadline())
			c.RequireNoError(err)
		}
		c.RequireNoError(moveFirstRange(c, survivors[0].GetNodeID(), survivors[1].GetNodeID(), lostID))
		c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, receiver, survivors...)
		c.KillNode(lost)
		c.WaitUntil("the replica is replaced", func() bool {
			route := describeFirstRange(c)
			return !slices.Contains(route.Descriptor.ListNodes(), lostID)
		})
		hasReceiver := func() bool {
			route := describeFirstRange(c)
			return slices.Contains(route.Descriptor.ListNodes(), receiver.GetNodeID())
		}
		for startTime := c.Now(); c.Now().Sub(startTime) < 2*time.Minute; c.Sleep(time.Second) {
			route := describeFirstRange(c)
			if nodeIDs := route.Descriptor.ListNodes(); slices.Contains(nodeIDs, receiver.GetNodeID()) {
				if member, _ := route.Descriptor.FindReplicaOnNode(receiver.GetNodeID()); member.Role != keyspace.RoleLearner {
					t.Fatalf("the range is on nodes %v, although no other member reaches node %d", nodeIDs, receiver.GetNodeID())
				}
			}
		}
		// The failure of one member must leave a majority.
		c.KillNode(survivors[0])
		c.PutValue("value", "key")
		c.StartNode(survivors[0])
		c.SetLinkFaults(nodetest.LinkFaults{}, receiver, survivors...)
		c.WaitUntil("the range is in three zones again", hasReceiver)
	})
}

func TestDecommissionAvoidsReceiversThatFollowerCannotReach(t *testing.T) {
	for sparedIndex := range 2 {
		runWithEmptyNodes(t, 0, func(c *nodetest.Cluster, holderIDs, emptyIDs []keyspace.NodeID) {
			var otherIDs []keyspace.NodeID
			for _, member := range c.Nodes {
				if id := member.GetNodeID(); !slices.Contains(holderIDs, id) && !slices.Contains(emptyIDs[:2], id) {
					otherIDs = append(otherIDs, id)
				}
			}
			c.RequireNoError(admin.DrainNodes(c.Router, otherIDs, nil, c.GetDeadline()))
			c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, findMember(c, holderIDs[1]), findMember(c, emptyIDs[1-sparedIndex]))
			c.RequireNoError(admin.DecommissionNodes(c.Router, holderIDs[2:], nil, c.GetDeadline()))
			if route := describeFirstRange(c); !slices.Contains(route.Descriptor.ListNodes(), emptyIDs[sparedIndex]) {
				t.Errorf("the range is on nodes %v, expected node %d among them", route.Descriptor.ListNodes(), emptyIDs[sparedIndex])
			}
		})
	}
}
