package multiraft_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// slowSyncLatencies are below the stall timeout of 3 s.
var slowSyncLatencies = []time.Duration{600 * time.Millisecond, 1600 * time.Millisecond, 2800 * time.Millisecond}

func runForSyncLatencies(t *testing.T, nodeCount int, test func(c testCluster, latency time.Duration)) {
	t.Helper()
	t.Parallel()
	for _, latency := range slowSyncLatencies {
		t.Run(latency.String(), func(t *testing.T) {
			options := nodetest.Options{NodeCount: nodeCount, Settings: []string{"auto_merge=false"}}
			runCluster(t, options, func(c testCluster) {
				c.SplitAt(boundary)
				c.waitUntilSettled()
				test(c, latency)
			})
		})
	}
}

// slowDownSyncs also writes to both ranges, so that a sync is usually in progress and the next one waits for it.
func (c testCluster) slowDownSyncs(latency time.Duration, members ...*nodetest.Member) (restore func()) {
	for _, member := range members {
		c.SetSyncLatency(member, latency)
	}
	isDone, writer := false, c.NewRouter()
	c.Go(func() {
		for !isDone {
			for _, key := range []keyspace.Key{leftKey, rightKey} {
				request := kv.Request{Kind: kv.KindDelete, Key: []byte(key + "/absent")}
				c.Go(func() { writer.Execute(request, c.Now().Add(time.Second)) })
			}
			c.Sleep(200 * time.Millisecond)
		}
	})
	c.Sleep(3 * latency)
	return func() {
		isDone = true
		for _, member := range members {
			c.SetSyncLatency(member, 0)
		}
	}
}

// requireWithin fails the test unless isDone becomes true within timeout.
func (c testCluster) requireWithin(timeout time.Duration, description string, isDone func() bool) {
	c.t.Helper()
	for deadline := c.Now().Add(timeout); !isDone(); c.Sleep(50 * time.Millisecond) {
		if c.Now().After(deadline) {
			c.t.Fatalf("expected within %v: %s", timeout, description)
		}
	}
}

func (c testCluster) isLeftRangeReadable() bool {
	return c.Router.Execute(kv.Request{Kind: kv.KindGet, Key: []byte(leftKey)}, c.Now().Add(time.Second)).Status == kv.StatusOK
}

func (c testCluster) requestTransfer(key keyspace.Key, to *nodetest.Member) error {
	_, err := router.CallRange(c.Router, nodeapi.TransferLeadership, key, nodeapi.TransferRequest{NodeID: to.GetNodeID()}, c.GetDeadline())
	return err
}

func TestFailoverWithSlowSyncsTakesOneTerm(t *testing.T) {
	t.Parallel()
	for _, isEveryDiskSlow := range []bool{true, false} {
		t.Run(fmt.Sprint("isEveryDiskSlow=", isEveryDiskSlow), func(t *testing.T) {
			runForSyncLatencies(t, 3, func(c testCluster, latency time.Duration) {
				slowMembers := c.Nodes
				if !isEveryDiskSlow {
					slowMembers = []*nodetest.Member{c.findFollower()}
				}
				restore := c.slowDownSyncs(latency, slowMembers...)
				before := c.describeRange(leftKey)
				leader := c.findMember(before.Leader)
				// A degraded winner hands the range over, in a vote with a Context.
				removeFilter := c.AddFilter(func(message nodetest.RaftMessage) bool {
					vote := message.Message
					if message.RangeID == leftID && vote.Kind == consensus.MessageVote && vote.Context == 0 && vote.Term != before.Term+1 {
						c.t.Errorf("replica %d requests votes in term %d, expected %d", vote.From, vote.Term, before.Term+1)
					}
					return false
				})
				c.KillNode(leader)
				c.requireWithin(2*time.Second+12*latency, "a get succeeds", c.isLeftRangeReadable)
				removeFilter()
				restore()
				c.StartNode(leader)
			})
		})
	}
}

func TestElectionWaitsForSlowVoterIfFastOneIsSilent(t *testing.T) {
	runForSyncLatencies(t, 3, func(c testCluster, latency time.Duration) {
		defer c.slowDownSyncs(latency, c.findFollower())()
		leader := c.findMember(c.describeRange(leftKey).Leader)
		defer c.cutReplica(leader, leftID)()
		c.KillNode(leader)
		c.StartNode(leader)
		c.requireWithin(5*time.Second+12*latency, "a get succeeds", c.isLeftRangeReadable)
	})
}

func TestSplitGetsRangeIDWithSlowSyncs(t *testing.T) {
	runCluster(t, nodetest.Options{NodeCount: 3}, func(c testCluster) {
		// The first leader may have unused IDs.
		c.RequireNoError(c.requestTransfer(leftKey, c.findFollower()))
		defer c.slowDownSyncs(2800*time.Millisecond, c.Nodes...)()
		_, err := router.CallRange(c.Router, nodeapi.SplitRange, boundary, nodeapi.SplitRequest{IsManual: true}, c.Now().Add(2*time.Minute))
		c.RequireNoError(err)
	})
}

func TestRebootedNodeGetsEvidenceFromSlowWitnesses(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	runForSyncLatencies(t, 3, func(c testCluster, latency time.Duration) {
		defer c.slowDownSyncs(latency, c.Nodes...)()
		rebooted := c.findFollower()
		c.CutPower(rebooted)
		c.StartNode(rebooted)
		c.Sleep(5*time.Second + 20*latency)
		// The election needs the vote of the rebooted node.
		leader := c.findMember(c.describeRange(leftKey).Leader)
		c.KillNode(leader)
		c.requireWithin(2*time.Second+12*latency, "a get succeeds", c.isLeftRangeReadable)
		c.StartNode(leader)
	})
}

func TestRepairCompletesWithSlowVoter(t *testing.T) {
	runForSyncLatencies(t, 4, func(c testCluster, latency time.Duration) {
		route, failed, spareID := c.describeRange(leftKey), c.findFollower(), c.listSpareNodes(leftKey)[0]
		nodeIDs := c.planMove(leftKey, failed.GetNodeID(), spareID)
		var slowMembers []*nodetest.Member
		for _, nodeID := range nodeIDs {
			if nodeID != route.Leader && nodeID != spareID {
				slowMembers = append(slowMembers, c.findMember(nodeID))
			}
		}
		restore := c.slowDownSyncs(latency, slowMembers...)
		c.Sleep(10 * latency)
		c.KillNode(failed)
		c.requireWithin(time.Minute, "the move completes", func() bool { return c.changeReplicas(leftKey, nodeIDs) == nil })
		restore()
		c.StartNode(failed)
	})
}

func TestTransferWaitsForSyncsOfTransferee(t *testing.T) {
	runForSyncLatencies(t, 3, func(c testCluster, latency time.Duration) {
		defer c.slowDownSyncs(latency, c.Nodes...)()
		before, transferee := c.describeRange(leftKey), c.findFollower()
		c.AddFilter(func(message nodetest.RaftMessage) bool {
			if message.RangeID == leftID && message.Message.Kind == consensus.MessagePreVote {
				c.t.Errorf("replica %d campaigns during the transfer", message.Message.From)
			}
			return false
		})
		// The call ends after stepTimeout, while the transfer continues.
		_ = c.requestTransfer(leftKey, transferee)
		c.Sleep(8 * latency)
		if after := c.describeRange(leftKey); after.Leader != transferee.GetNodeID() || after.Term != before.Term+1 {
			c.t.Errorf("node %d leads in term %d, expected node %d in term %d", after.Leader, after.Term, transferee.GetNodeID(), before.Term+1)
		}
	})
}

func TestOptionalTransferIsRefusedWithSlowSyncs(t *testing.T) {
	runCluster(t, nodetest.Options{NodeCount: 3}, func(c testCluster) {
		defer c.slowDownSyncs(time.Second, c.Nodes...)()
		before := c.describeRange(leftKey)
		request := nodeapi.TransferRequest{NodeID: c.findFollower().GetNodeID(), IsOptional: true}
		for range 20 {
			if _, err := router.CallRange(c.Router, nodeapi.TransferLeadership, leftKey, request, c.GetDeadline()); err == nil {
				t.Fatal("the transfer succeeded, expected a refusal")
			}
			c.Sleep(500 * time.Millisecond)
		}
		if after := c.describeRange(leftKey); after.Term != before.Term {
			t.Errorf("the range has term %d, expected %d", after.Term, before.Term)
		}
	})
}

func TestLeaderKeepsTermIfTransfereeNeverGetsWholeLog(t *testing.T) {
	runCluster(t, nodetest.Options{NodeCount: 3}, func(c testCluster) {
		before, transferee := c.describeRange(leftKey), c.findFollower()
		defer c.cutReplica(transferee, leftID)()
		c.PutValue("missing on the transferee", leftKey)
		if err := c.requestTransfer(leftKey, transferee); err == nil {
			t.Fatal("the transfer succeeded, expected a timeout")
		}
		c.PutValue("after the timeout", leftKey)
		if after := c.describeRange(leftKey); after.Term != before.Term {
			t.Errorf("the range has term %d, expected %d", after.Term, before.Term)
		}
	})
}

func TestAbortedMergeFinishesWithSlowSyncs(t *testing.T) {
	runCluster(t, nodetest.Options{NodeCount: 3, Settings: []string{"auto_merge=false"}}, func(c testCluster) {
		c.SplitAt(boundary)
		c.waitUntilSettled()
		defer c.slowDownSyncs(2800*time.Millisecond, c.Nodes...)()
		leader := c.findMember(c.describeRange(leftKey).Leader)
		follower, rightID := c.findFollower(), c.describeRange(rightKey).Descriptor.ID
		c.Go(func() { c.tryMerge(3 * time.Second) })
		c.requireWithin(time.Minute, "the right range is frozen", func() bool { return getLocalState(leader, rightID).IsFrozen() })
		c.PauseNode(follower)
		c.GoAfter(time.Second, func() { c.ResumeNode(follower) })
		c.requireWithin(time.Minute, "the merge aborts", func() bool { return getLocalState(leader, leftID).Merge.IsAborted })
		c.requireWithin(30*time.Second, "the abort finishes", func() bool { return !getLocalState(leader, leftID).HasMerge() })
	})
}

func TestIdleNodeReceivesLeadershipAfterPassingStall(t *testing.T) {
	runCluster(t, nodetest.Options{Settings: []string{"auto_balance=false"}}, func(c testCluster) {
		c.waitUntilSettled()
		// A single stalled node would count as degraded, and probe its disk for that reason.
		for _, member := range c.Nodes {
			c.SetSyncLatency(member, 1200*time.Millisecond)
		}
		c.PutValue("value", string(leftKey))
		for _, member := range c.Nodes {
			c.SetSyncLatency(member, 0)
		}
		c.Sleep(5 * time.Second)
		request := nodeapi.TransferRequest{NodeID: c.findFollower().GetNodeID(), IsOptional: true}
		_, err := router.CallRange(c.Router, nodeapi.TransferLeadership, leftKey, request, c.GetDeadline())
		c.RequireNoError(err)
	})
}
