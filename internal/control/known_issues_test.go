package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/nodeapi"
	"github.com/curlew-grid/tierkv/internal/nodetest"
	"github.com/curlew-grid/tierkv/internal/router"
)

func TestKnownIssueFallbackRepairIsUndone(t *testing.T) {
	options := nodetest.Options{NodeCount: 6, ZoneCount: 3, Settings: []string{"auto_balance=false", "repair_delay=5s"}}
	nodetest.RunKnownIssue(t, options, "a replica moves to a node that neither other member reaches, so one failure stops the range", func(c *nodetest.Cluster, hasTrigger bool) bool {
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
		c.SetLinkFaults(nodetest.LinkFaults{IsCut: hasTrigger}, receiver, survivors...)
		c.KillNode(lost)
		c.WaitUntil("the replica is replaced", func() bool {
			route := describeFirstRange(c)
			return !slices.Contains(route.Descriptor.ListNodes(), lostID)
		})
		cutIDs := []keyspace.NodeID{survivors[0].GetNodeID(), survivors[1].GetNodeID(), receiver.GetNodeID()}
		slices.Sort(cutIDs)
		for startTime := c.Now(); c.Now().Sub(startTime) < 2*time.Minute; c.Sleep(time.Second) {
			route := describeFirstRange(c)
			if slices.Equal(slices.Sorted(slices.Values(route.Descriptor.ListNodes())), cutIDs) {
				// The failure of one member must leave a majority.
				c.KillNode(survivors[0])
				c.Sleep(time.Second)
				_, err := router.CallRange(c.Router, nodeapi.DescribeRange, "key", kv.Empty{}, c.Now().Add(20*time.Second))
				return err != nil
			}
		}
		return false
	})
}
