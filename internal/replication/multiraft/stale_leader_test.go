package multiraft_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
)

// Of the members that the old leader knows, one has no replica any more and one is down, so neither reports the term.
func TestLeaderThatMissedAMoveVotesForTheNewMember(t *testing.T) {
	runCluster(t, nodetest.Options{NodeCount: 5}, func(c testCluster) {
		route := c.describeRange(leftKey)
		oldLeader, follower := c.findMember(route.Leader), c.findFollower()
		restore := c.cutReplica(oldLeader, leftID)
		c.PauseNode(oldLeader)
		c.Sleep(5 * time.Second)
		status, _ := follower.GetHost().GetReplica(leftID)
		route.Leader, route.Term = status.Leader, status.Term
		c.Router.GetDirectory().Update(route)
		for _, nodeID := range route.Descriptor.ListNodes() {
			if nodeID != route.Leader && nodeID != oldLeader.GetNodeID() {
				c.RequireNoError(c.changeReplicas(leftKey, c.planMove(leftKey, nodeID, c.listSpareNodes(leftKey)[0])))
			}
		}
		c.Sleep(quietPeriod)
		newLeader := c.findMember(route.Leader)
		c.KillNode(newLeader)
		c.ResumeNode(oldLeader)
		restore()
		c.PutValue("with the old leader and the new member", leftKey)
		c.StartNode(newLeader)
	})
}
