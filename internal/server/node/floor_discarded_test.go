package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// Two of five voters answer the restored node before they know of the move onto it. The other two need its vote later.
func TestErasedReplicaRequestsDiscardedAnswersAgain(t *testing.T) {
	nodetest.Run(t, nodetest.Options{NodeCount: 8, Settings: []string{"auto_balance=false", "replicas=5"}}, func(c *nodetest.Cluster) {
		c.PutValue("value", "key")
		c.Sleep(10 * time.Second)
		var systemVoters, others []*nodetest.Member
		systemIDs := c.GetStatus().SystemVoters
		for _, member := range c.Nodes {
			if !slices.Contains(systemIDs, member.GetNodeID()) {
				others = append(others, member)
			} else if member != c.FindSystemLeader() {
				systemVoters = append(systemVoters, member)
			}
		}
		restored, lagging, holders, removed := systemVoters[0], systemVoters[1:3], others[:2], others[2]
		var keptIDs []keyspace.NodeID
		for _, member := range slices.Concat(lagging, holders) {
			keptIDs = append(keptIDs, member.GetNodeID())
		}
		moveRange := func(fifth *nodetest.Member) {
			nodeIDs := append(slices.Clone(keptIDs), fifth.GetNodeID())
			c.RequireNoError(admin.ExecuteMove(c.Router, admin.Move{Range: c.ListRanges()[0], Nodes: nodeIDs}, nil, c.GetDeadline()))
		}
		moveRange(removed)
		c.Sleep(10 * time.Second)
		for _, member := range lagging {
			c.KillNode(member)
			c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, member, holders...)
		}
		c.Sleep(3 * time.Second)
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		snapshot := restored.TakeSnapshot()
		moveRange(restored)
		for _, member := range c.Nodes {
			c.KillNode(member)
		}
		c.Bucket.SetFaults(objstore.Faults{})
		restored.RestoreSnapshot(snapshot, false)
		for _, member := range c.Nodes {
			if !slices.Contains(others, member) {
				c.StartNode(member)
			}
		}
		c.Sleep(5 * time.Second)
		// The next process inherits the list of the nodes that have answered, but not their answers.
		c.KillNode(restored)
		c.StartNode(restored)
		c.Sleep(3 * time.Second)
		for _, member := range holders {
			c.StartNode(member)
		}
		if value := readValue(c); value != "value" {
			t.Fatalf("a get returns %q although all four other voters answer the restored node, expected %q", value, "value")
		}
	})
}
