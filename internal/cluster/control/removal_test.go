package control_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

func moveFirstRange(c *nodetest.Cluster, nodeIDs ...keyspace.NodeID) error {
	request := nodeapi.ChangeReplicasRequest{RangeID: keyspace.FirstUserRangeID, Nodes: nodeIDs}
	_, err := router.CallRange(c.Router, nodeapi.ChangeReplicas, "key", request, c.GetDeadline())
	return err
}

func describeFirstRange(c *nodetest.Cluster) kv.Route {
	route, err := router.CallRange(c.Router, nodeapi.DescribeRange, "key", kv.Empty{}, c.GetDeadline())
	c.RequireNoError(err)
	return route
}

// runWithEmptyNodes passes the nodes of the only user range, its leader first, and two nodes without a replica.
// The system leader is none of them, so it learns of a change only from reports.
func runWithEmptyNodes(t *testing.T, delay time.Duration, test func(c *nodetest.Cluster, holderIDs, emptyIDs []keyspace.NodeID)) {
	nodetest.Run(t, nodetest.Options{NodeCount: 8, Settings: []string{"auto_balance=false"}}, func(c *nodetest.Cluster) {
		c.Sleep(10 * time.Second)
		systemIDs := c.GetStatus().SystemVoters
		var holderIDs, emptyIDs []keyspace.NodeID
		for _, member := range c.Nodes {
			member.IsStopAllowed = true
			if id := member.GetNodeID(); !slices.Contains(systemIDs, id) {
				emptyIDs = append(emptyIDs, id)
			} else if member != c.FindSystemLeader() && len(holderIDs) < 3 {
				holderIDs = append(holderIDs, id)
			}
		}
		c.RequireNoError(moveFirstRange(c, holderIDs...))
		c.Sleep(10*time.Second + delay)
		index := slices.Index(holderIDs, describeFirstRange(c).Leader)
		holderIDs[0], holderIDs[index] = holderIDs[index], holderIDs[0]
		test(c, holderIDs, emptyIDs[:2])
	})
}

func TestDecommissionWaitsForUnreportedReplicas(t *testing.T) {
	// The delays cover one report interval.
	for delay := time.Duration(0); delay < 500*time.Millisecond; delay += 125 * time.Millisecond {
		runWithEmptyNodes(t, delay, func(c *nodetest.Cluster, holderIDs, emptyIDs []keyspace.NodeID) {
			c.RequireNoError(moveFirstRange(c, holderIDs[0], emptyIDs[0], emptyIDs[1]))
			c.RequireNoError(admin.DecommissionNodes(c.Router, emptyIDs, nil, c.GetDeadline()))
			route := describeFirstRange(c)
			if nodeIDs := route.Descriptor.ListNodes(); slices.Contains(nodeIDs, emptyIDs[0]) || slices.Contains(nodeIDs, emptyIDs[1]) {
				t.Errorf("with delay %s, the range is on nodes %v after the decommission of nodes %v", delay, nodeIDs, emptyIDs)
			}
		})
	}
}

func TestMoveGivesNoVoteToDecommissioningNode(t *testing.T) {
	runWithEmptyNodes(t, 0, func(c *nodetest.Cluster, holderIDs, emptyIDs []keyspace.NodeID) {
		// The second range keeps the node from being removed.
		c.SplitAt("m")
		c.RequireNoError(moveFirstRange(c, holderIDs[0], holderIDs[1], emptyIDs[0]))
		c.StopRanges(c.ListRanges()[1].Descriptor.ID)
		c.RequireNoError(admin.SetNodeState(c.Router, holderIDs[2:], system.NodeDecommissioning, c.GetDeadline()))
		if err := moveFirstRange(c, holderIDs...); err == nil || !strings.Contains(err.Error(), "is leaving the cluster") {
			t.Errorf("the move to the decommissioning node %d returned %v, expected a refusal", holderIDs[2], err)
		}
		c.StopRanges()
		c.RequireNoError(admin.DecommissionNodes(c.Router, holderIDs[2:], nil, c.GetDeadline()))
	})
}

func TestDrainWaitsForUnreportedLeadership(t *testing.T) {
	for delay := time.Duration(0); delay < 500*time.Millisecond; delay += 125 * time.Millisecond {
		runWithEmptyNodes(t, delay, func(c *nodetest.Cluster, holderIDs, _ []keyspace.NodeID) {
			_, err := router.CallRange(c.Router, nodeapi.TransferLeadership, "key", nodeapi.TransferRequest{NodeID: holderIDs[1]}, c.GetDeadline())
			c.RequireNoError(err)
			c.RequireNoError(admin.DrainNodes(c.Router, holderIDs[1:2], nil, c.GetDeadline()))
			if describeFirstRange(c).Leader == holderIDs[1] {
				t.Errorf("with delay %s, node %d leads the range after its drain", delay, holderIDs[1])
			}
		})
	}
}
