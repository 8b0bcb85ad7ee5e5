package statesync_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
)

func TestRelaysPassOnTheStateAndItsAge(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		isStale := func(member *nodetest.Member) bool {
			age, isKnown := member.GetSystemStateAge()
			return !isKnown || age > 2*time.Second
		}
		isClusterCurrent := func() bool { return !slices.ContainsFunc(c.Nodes, isStale) }
		_, err := admin.ChangeUser(c.Router, access.Change{Name: "alice", IsCreate: true}, c.GetDeadline())
		c.RequireNoError(err)
		c.WaitUntil("every node has a confirmation", isClusterCurrent)

		absent, absentID := c.Nodes[2], c.Nodes[2].GetNodeID()
		c.KillNode(absent)
		deletion := access.Change{Name: "alice", IsDelete: true}
		_, laggingIDs, err := admin.DistributeUserChange(c.Router, deletion, c.GetDeadline())
		if c.RequireNoError(err); !slices.Equal(laggingIDs, []keyspace.NodeID{absentID}) {
			t.Errorf("nodes %v did not acknowledge the deletion, expected only %d", laggingIDs, absentID)
		}
		endOutage := c.AddFilter(func(message nodetest.RaftMessage) bool { return message.RangeID == keyspace.SystemRangeID })
		outageTime := c.Now()
		c.StartNode(absent)
		if _, isKnown := absent.GetSystemStateAge(); isKnown {
			t.Error("the restarted node trusts its stored state")
		}
		c.Sleep(time.Second)
		if users, _ := absent.GetUsers(); len(users) != 0 || isStale(absent) {
			t.Errorf("without the system range, the restarted node has the users %v, or no confirmation", users)
		}

		c.Sleep(time.Minute)
		for _, member := range c.Nodes {
			if age, _ := member.GetSystemStateAge(); age < c.Now().Sub(outageTime) {
				t.Errorf("%s reports an age of %s after an outage of %s", member.Address, age, c.Now().Sub(outageTime))
			}
		}
		endOutage()
		c.WaitUntil("every node has a confirmation again", isClusterCurrent)
	})
}
