package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// splitByLeadership returns the leader of the last range, and the other nodes.
func splitByLeadership(c *nodetest.Cluster) (leader *nodetest.Member, followers []*nodetest.Member) {
	ranges := c.ListRanges()
	index := slices.IndexFunc(c.Nodes, func(member *nodetest.Member) bool { return member.GetNodeID() == ranges[len(ranges)-1].Leader })
	return c.Nodes[index], slices.Delete(slices.Clone(c.Nodes), index, index+1)
}

// A paused leader holds the acknowledgement of a follower's earlier boot, and completes its majority with a witness of the next boot.
func TestAcknowledgementOfRolledBackBootCommitsNoLostWrite(t *testing.T) {
	nodetest.Run(t, fiveReplicaOptions, func(c *nodetest.Cluster) {
		c.SetSetting("auto_balance", "false")
		c.PutValue("stale", "key")
		c.Sleep(5 * time.Second)
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		leader, followers := splitByLeadership(c)
		restored, late := followers[0], followers[1]
		cut, writer := nodetest.LinkFaults{IsCut: true}, c.NewRouter()
		writer.Execute(kv.Request{Kind: kv.KindGet, Key: []byte("key")}, c.GetDeadline())
		snapshot := restored.TakeSnapshot()
		c.SetLinkFaults(cut, leader, followers[1:]...)
		c.SetLinkFaults(cut, restored, followers[1:]...)
		isAcknowledged := false
		c.Go(func() {
			request := kv.Request{Kind: kv.KindPut, Key: []byte("key"), Value: []byte("current")}
			isAcknowledged = writer.Execute(request, c.Now().Add(time.Minute)).Status == kv.StatusOK
		})
		c.Sleep(50 * time.Millisecond)
		c.PauseNode(leader)
		c.CutPower(restored)
		restored.RestoreSnapshot(snapshot, false)
		restored.IsStopAllowed = true
		removeFilter := c.AddFilter(func(message nodetest.RaftMessage) bool {
			return message.From == late && message.To != leader || message.To == late && message.From != leader
		})
		c.SetLinkFaults(cut, restored, leader)
		c.SetLinkFaults(nodetest.LinkFaults{}, restored, followers[1:]...)
		c.StartNode(restored)
		c.Sleep(5 * time.Second)
		c.SetLinkFaults(nodetest.LinkFaults{}, leader, late)
		c.ResumeNode(leader)
		c.Sleep(2 * time.Second)
		removeFilter()
		c.SetLinkFaults(nodetest.LinkFaults{}, leader, followers...)
		c.Sleep(5 * time.Second)
		if value := readValue(c); value == "" || isAcknowledged && value != "current" {
			t.Fatalf("a get returns %q, and isAcknowledged is %t", value, isAcknowledged)
		}
		// The router repeats a write whose response is late, which can hide its loss.
		if problem := findProblem(c, "writes_lost"); problem.Code != "" {
			t.Fatalf("two leaders have committed different entries: %+v", problem)
		}
	})
}

// The rebooted replica gets no message from the idle leader, and the fifth voter never answers.
func TestRebootedVoterOfIdleRangeVotesAgainWithoutFifthVoter(t *testing.T) {
	nodetest.Run(t, fiveReplicaOptions, func(c *nodetest.Cluster) {
		c.SetSetting("auto_balance", "false")
		c.PutValue("value", "key")
		leader, followers := splitByLeadership(c)
		c.KillNode(followers[0])
		c.Sleep(10 * time.Second)
		c.CutPower(followers[1])
		c.StartNode(followers[1])
		c.Sleep(10 * time.Second)
		c.KillNode(leader)
		c.PutValue("later", "key")
	})
}

// The leader commits with the follower's earlier boot after the holder's answer, and is rolled back before its own answer.
func TestRollbackOfLeaderAfterLateCommitLosesNoWrite(t *testing.T) {
	nodetest.Run(t, fiveReplicaOptions, func(c *nodetest.Cluster) {
		c.SetSetting("auto_balance", "false")
		c.PutValue("stale", "key")
		c.Sleep(5 * time.Second)
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		leader, followers := splitByLeadership(c)
		restored, holder := followers[0], followers[1]
		cut, writer := nodetest.LinkFaults{IsCut: true}, c.NewRouter()
		writer.Execute(kv.Request{Kind: kv.KindGet, Key: []byte("key")}, c.GetDeadline())
		c.SetLinkFaults(cut, leader, followers[1:]...)
		c.SetLinkFaults(cut, restored, followers[1:]...)
		leaderSnapshot, followerSnapshot := leader.TakeSnapshot(), restored.TakeSnapshot()
		isAcknowledged := false
		c.Go(func() {
			request := kv.Request{Kind: kv.KindPut, Key: []byte("key"), Value: []byte("current")}
			isAcknowledged = writer.Execute(request, c.Now().Add(time.Minute)).Status == kv.StatusOK
		})
		c.Sleep(50 * time.Millisecond)
		c.PauseNode(leader)
		c.CutPower(restored)
		restored.RestoreSnapshot(followerSnapshot, false)
		removeFilter := c.AddFilter(func(m nodetest.RaftMessage) bool { return m.From != leader && m.To != leader })
		c.SetLinkFaults(cut, restored, leader)
		c.SetLinkFaults(nodetest.LinkFaults{}, restored, followers[1:]...)
		c.StartNode(restored)
		c.Sleep(4 * time.Second)

		c.SetLinkFaults(nodetest.LinkFaults{}, leader, holder)
		c.ResumeNode(leader)
		c.WaitUntil("the put is acknowledged", func() bool { return isAcknowledged })
		c.KillNode(holder)
		c.CutPower(leader)
		leader.RestoreSnapshot(leaderSnapshot, false)
		leader.IsStopAllowed = true
		c.SetLinkFaults(nodetest.LinkFaults{}, leader, followers...)
		removeFilter()
		c.StartNode(leader)
		if value := readValue(c); value != "" {
			t.Fatalf("a get returns %q without the holder of the acknowledged put", value)
		}
		c.StartNode(holder)
		if value := readValue(c); value != "current" {
			t.Fatalf("a get returns %q, expected the acknowledged put", value)
		}
	})
}

// Every witness is incomplete, so each node requests the answers again, from one witness only after a failed call.
func TestFiveVotersRecoverFromPowerLossOfAll(t *testing.T) {
	for _, lastStartDelay := range []time.Duration{0, 5 * time.Second} {
		nodetest.Run(t, fiveReplicaOptions, func(c *nodetest.Cluster) {
			c.PutValue("value", "key")
			c.Sleep(5 * time.Second)
			for _, member := range c.Nodes {
				c.CutPower(member)
			}
			for _, member := range c.Nodes[:4] {
				c.StartNode(member)
			}
			if c.Sleep(lastStartDelay); lastStartDelay > 0 {
				c.KillNode(c.Nodes[0])
				c.StartNode(c.Nodes[4])
				c.Sleep(lastStartDelay)
				c.StartNode(c.Nodes[0])
			} else {
				c.StartNode(c.Nodes[4])
			}
			startTime := c.Now()
			if value, duration := readValue(c), c.Now().Sub(startTime); value != "value" || duration > 3*time.Second {
				t.Fatalf("a get returns %q after %v with lastStartDelay %v, expected the value within 3 s", value, duration, lastStartDelay)
			}
		})
	}
}
