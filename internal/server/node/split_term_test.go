package node_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// A node that applies a split as the parent's next leader lacks the writes of the child's first leader.
func TestLaterLeaderOfParentDoesNotInheritChild(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Settings: []string{"auto_balance=false"}}, func(c *nodetest.Cluster) {
		leader, successor, follower := c.Nodes[0], c.Nodes[1], c.Nodes[2]
		request := nodeapi.TransferRequest{NodeID: leader.GetNodeID()}
		_, err := router.CallRange(c.Router, nodeapi.TransferLeadership, "a", request, c.GetDeadline())
		c.RequireNoError(err)
		c.Sleep(time.Second)
		parent, _ := leader.GetHost().GetReplica(keyspace.FirstUserRangeID)
		splitIndex := parent.AppliedIndex + 1
		// Both other logs end at the split. Only the follower learns of its commit, and it cannot campaign.
		removeFilter := c.AddFilter(func(m nodetest.RaftMessage) bool {
			switch {
			case m.RangeID == keyspace.SystemRangeID:
				return false
			case m.From != leader:
				return m.From == follower && m.Message.Kind == consensus.MessagePreVote
			case m.RangeID != keyspace.FirstUserRangeID:
				return m.To == successor
			}
			lastIndex := m.Message.Index + keyspace.LogIndex(len(m.Message.Entries))
			return m.To == successor && m.Message.Commit >= splitIndex || lastIndex > splitIndex
		})
		c.SplitAt("m")
		c.PutValue("value", "z")
		childID := c.Router.GetDirectory().Find([]byte("z")).Descriptor.ID
		c.KillNode(leader)
		for range 3000 {
			c.Sleep(time.Millisecond)
			if child, _ := successor.GetHost().GetReplica(childID); child.Leader == successor.GetNodeID() {
				t.Fatal("a replica that lacks an acknowledged write leads the child")
			}
		}
		if parent, _ = successor.GetHost().GetReplica(keyspace.FirstUserRangeID); !parent.IsLeader {
			t.Fatal("the successor does not lead the parent")
		}
		removeFilter()
		c.RequireContents()
	})
}
