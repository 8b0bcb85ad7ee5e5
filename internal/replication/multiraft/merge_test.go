package multiraft_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
)

// mergeWithoutFollower splits and merges. One node's left replica hears nothing from the CommitMerge on, until restore is called.
func (c testCluster) mergeWithoutFollower() (follower *nodetest.Member, rightID keyspace.RangeID, restore func()) {
	c.SplitAt(boundary)
	c.PutValue("before the merge", leftKey, rightKey)
	follower, rightID = c.findFollower(), c.describeRange(rightKey).Descriptor.ID
	restore = c.cutReplicaAt(follower, isCommitMerge)
	c.MergeAt(boundary)
	c.PutValue("after the merge", leftKey, rightKey)
	return follower, rightID, restore
}

func (c testCluster) requireFrozen(member *nodetest.Member, rangeID keyspace.RangeID) {
	c.t.Helper()
	if state := getLocalState(member, rangeID); state == nil || !state.IsFrozen() {
		c.t.Fatalf("range %d on %s has state %+v, expected a frozen one", rangeID, member.Address, state)
	}
}

func TestMergeAbortsAndThawsWhenOneRightReplicaCannotFreeze(t *testing.T) {
	runCluster(t, nodetest.Options{}, func(c testCluster) {
		c.SplitAt(boundary)
		restore := c.cutReplicaAt(c.findFollower(), isFreeze)
		c.tryMerge(time.Second)
		c.PutValue("after the abort", leftKey, rightKey)
		c.requireBoundary(true)
		if abortCount := c.SumMetric("tierkv_merge_aborts_total"); abortCount != 1 {
			t.Errorf("%v merges were aborted, expected 1", abortCount)
		}
		restore()
		c.MergeAt(boundary)
	})
}

func TestRightRangeStaysFrozenWhileTheCommitIsInDoubt(t *testing.T) {
	runCluster(t, nodetest.Options{}, func(c testCluster) {
		c.SplitAt(boundary)
		rightID, isProposed := c.describeRange(rightKey).Descriptor.ID, false
		// Every left replica holds the CommitMerge, and none can learn that it is committed.
		restore := c.AddFilter(func(message nodetest.RaftMessage) bool {
			isProposed = isProposed || carriesCommand(message, isCommitMerge)
			return isProposed && message.RangeID == leftID && message.Message.Kind == consensus.MessageAppendResponse
		})
		waitForMerge := c.startMerge()
		c.WaitUntil("CommitMerge is proposed", func() bool { return isProposed })
		for _, member := range c.Nodes {
			put := kv.Request{Kind: kv.KindPut, Key: []byte(rightKey), Value: []byte("recent")}
			if response := c.Router.Execute(put, c.Now().Add(quietPeriod)); response.Status == kv.StatusOK {
				t.Fatal("the right range accepted a write")
			}
			c.restartNode(member)
			c.Sleep(time.Second)
			c.requireFrozen(member, rightID)
		}
		restore()
		waitForMerge()
	})
}

func TestReplicaFrozenByAnAbortedAttemptDoesNotCountForTheNext(t *testing.T) {
	runCluster(t, nodetest.Options{}, func(c testCluster) {
		c.SplitAt(boundary)
		right := c.describeRange(rightKey)
		var followers []*nodetest.Member
		for _, member := range c.Nodes {
			if member.GetNodeID() != right.Leader {
				followers = append(followers, member)
			}
		}
		// The first follower causes the abort, and the second misses the Unfreeze.
		restoreFirst := c.cutReplicaAt(followers[0], isFreeze)
		c.tryMerge(time.Second)
		restoreSecond := c.cutReplica(followers[1], right.Descriptor.ID)
		c.WaitUntil("the merge is aborted", func() bool { return c.SumMetric("tierkv_merge_aborts_total") > 0 })
		restoreFirst()
		c.PutValue("between the attempts", rightKey)
		c.tryMerge(quietPeriod)
		c.requireFrozen(followers[1], right.Descriptor.ID)
		restoreSecond()
		c.waitUntilSettled()
		c.SplitAt(boundary)
		c.MergeAt(boundary)
	})
}

func TestFrozenReplicaOutlivesItsRangeUntilTheLocalMergeApplies(t *testing.T) {
	runCluster(t, nodetest.Options{}, func(c testCluster) {
		follower, rightID, restore := c.mergeWithoutFollower()
		// The directory shows that the right range is gone, and nothing records the attempt any more.
		for range 2 {
			c.Sleep(quietPeriod)
			c.requireFrozen(follower, rightID)
			c.restartNode(follower)
		}
		restore()
		c.waitUntilSettled()
		if absorbedCount := c.SumMetric("tierkv_replicas_absorbed_total"); absorbedCount != 0 {
			t.Errorf("snapshots absorbed %v replicas, but the merge must come from the log", absorbedCount)
		}
	})
}

func TestFrozenReplicaIsCollectedOnceItsLeftReplicaIsRemoved(t *testing.T) {
	runCluster(t, nodetest.Options{NodeCount: 4}, func(c testCluster) {
		follower, rightID, _ := c.mergeWithoutFollower()
		c.RequireNoError(c.changeReplicas(leftKey, c.planMove(leftKey, follower.GetNodeID(), c.listSpareNodes(leftKey)[0])))
		c.WaitUntil("both replicas are collected", func() bool { return getLocalState(follower, leftID) == nil && getLocalState(follower, rightID) == nil })
	})
}

func TestSnapshotAbsorbsAMergedReplicaAfterASplitAtTheSameKey(t *testing.T) {
	runCluster(t, nodetest.Options{Tuning: shortLog}, func(c testCluster) {
		follower, rightID, restore := c.mergeWithoutFollower()
		// The left bounds are the same as before the merge, and a new range has the frozen replica's.
		c.SplitAt(boundary)
		c.PutValue("in the new range", rightKey)
		c.Sleep(quietPeriod)
		c.requireFrozen(follower, rightID)
		restore()
	})
}

func TestMergeWaitsForALeftReplicaWithoutData(t *testing.T) {
	runCluster(t, nodetest.Options{Tuning: shortLog}, func(c testCluster) {
		// The follower misses both splits, and then gets snapshots of every range except the left one.
		follower, isParentCut := c.findFollower(), true
		var middleID keyspace.RangeID
		restore := c.AddFilter(func(message nodetest.RaftMessage) bool {
			return message.To == follower && message.RangeID != keyspace.SystemRangeID && (isParentCut || message.RangeID == middleID)
		})
		c.SplitAt("c", boundary)
		rightID := c.describeRange(rightKey).Descriptor.ID
		c.Sleep(time.Second)
		middleID, isParentCut = c.describeRange("c").Descriptor.ID, false
		c.WaitUntil("the follower has the right range", func() bool { return getLocalState(follower, rightID) != nil })
		c.tryMerge(quietPeriod)
		if state := getLocalState(follower, middleID); state != nil || c.SumMetric("tierkv_merge_aborts_total") == 0 {
			t.Fatalf("no merge was aborted, or the left replica has state %+v", state)
		}
		restore()
	})
}

func TestCommandsFromBeforeAMergeAndASplitAtTheSameKeyChangeNothing(t *testing.T) {
	runCluster(t, nodetest.Options{}, func(c testCluster) {
		c.SplitAt(boundary)
		left, right := c.describeRange(leftKey).Descriptor, c.describeRange(rightKey).Descriptor
		c.MergeAt(boundary)
		c.SplitAt(boundary)
		c.waitUntilSettled()
		current := c.describeRange(leftKey)
		host := c.findMember(current.Leader).GetHost()
		for _, command := range []rangestate.Command{
			{Split: &rangestate.Split{Epoch: left.Epoch, Key: "c", ChildID: 1000}},
			{PrepareMerge: &rangestate.PrepareMerge{Epoch: left.Epoch, ConfigVersion: left.ConfigVersion, Right: right}},
		} {
			if _, err := host.Propose(leftID, &command).Wait(c.GetDeadline()); err == nil {
				t.Errorf("the stale command %+v was accepted", command)
			}
		}
		// Only the right side of this attempt is stale, so the left log accepts it and must then abort it.
		right = c.describeRange(rightKey).Descriptor
		c.SplitAt("t")
		c.MergeAt("t")
		prepare := &rangestate.PrepareMerge{Epoch: current.Descriptor.Epoch, ConfigVersion: current.Descriptor.ConfigVersion, Right: right}
		_, err := host.Propose(leftID, &rangestate.Command{PrepareMerge: prepare}).Wait(c.GetDeadline())
		c.RequireNoError(err)
		c.waitUntilSettled()
		c.requireBoundary(true)
	})
}
