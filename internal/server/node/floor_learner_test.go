package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
)

// The dead voter never answers, so the learner's floor is unknown until the other voters have held an election.
func TestRebootOfLearnerBlocksNoReplacementOfDeadVoter(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for _, replicaCount := range []int{3, 5} {
		for _, isDeadLeader := range []bool{false, true} {
			t.Run(fmt.Sprintf("replicas=%d,isDeadLeader=%t", replicaCount, isDeadLeader), func(t *testing.T) {
				settings := []string{"auto_balance=false", fmt.Sprint("replicas=", replicaCount)}
				nodetest.Run(t, nodetest.Options{NodeCount: replicaCount, Settings: settings}, func(c *nodetest.Cluster) {
					rebootLearnerDuringReplacement(t, c, isDeadLeader)
				})
			})
		}
	}
}

func rebootLearnerDuringReplacement(t *testing.T, c *nodetest.Cluster, isDeadLeader bool) {
	c.PutValue("before", "key")
	c.Sleep(5 * time.Second)
	dead, survivors := splitByLeadership(c)
	if !isDeadLeader {
		dead, survivors[0] = survivors[0], dead
	}
	rangeID, deadID, learner := c.ListRanges()[0].Descriptor.ID, dead.GetNodeID(), c.AddNode()
	c.Sleep(5 * time.Second)
	c.KillNode(dead)
	c.PutValue("during", "key")

	// Without its acknowledgements, the learner is not promoted.
	removeFilter := c.AddFilter(func(message nodetest.RaftMessage) bool { return message.From == learner })
	var moveError error
	isMoveFinished := false
	c.Go(func() {
		moveError = admin.MoveReplica(c.Router, rangeID, deadID, learner.GetNodeID(), c.GetDeadline())
		isMoveFinished = true
	})
	isLearner := func(member keyspace.Replica) bool { return member.Role == keyspace.RoleLearner }
	c.WaitUntil("the range has a learner", func() bool { return slices.ContainsFunc(c.ListRanges()[0].Descriptor.Replicas, isLearner) })
	c.Sleep(time.Second)
	c.CutPower(learner)
	removeFilter()
	c.StartNode(learner)
	c.WaitUntil("the move has finished", func() bool { return isMoveFinished })
	c.RequireNoError(moveError)
	c.PutValue("after", "key")

	// Each of these majorities needs the former learner, and one of them needs its vote.
	for range 2 {
		c.Sleep(5 * time.Second)
		victims := survivors[:len(survivors)/2]
		for _, member := range victims {
			c.KillNode(member)
		}
		if value := readValue(c); value != "after" {
			t.Fatalf("a majority with the former learner returns %q, expected %q", value, "after")
		}
		for _, member := range victims {
			c.StartNode(member)
		}
		slices.Reverse(survivors)
	}
}
