package multiraft_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/server/node"
)

func TestChildSnapshotWaitsUntilTheLocalParentIsNarrow(t *testing.T) {
	for name, tuning := range map[string]node.Tuning{"the parent applies the split": {}, "the parent skips the split by a snapshot": shortLog} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, nodetest.Options{Tuning: tuning}, func(c testCluster) {
				follower := c.findFollower()
				restore := c.cutReplica(follower, leftID)
				c.SplitAt(boundary)
				c.PutValue("in the child", rightKey)
				c.Sleep(quietPeriod)
				state, offeredBytes := getLocalState(follower, c.describeRange(rightKey).Descriptor.ID), c.SumMetric("tierkv_snapshot_sent_bytes_total")
				if state != nil || offeredBytes == 0 {
					t.Fatalf("after offers of %v bytes, the child beside the wide parent has state %+v", offeredBytes, state)
				}
				installedCount := c.SumMetric("tierkv_snapshots_installed_total")
				restore()
				c.waitUntilSettled()
				if addedCount := c.SumMetric("tierkv_snapshots_installed_total") - installedCount; (addedCount == 2) != (tuning.Raft.LogBudget != 0) {
					t.Errorf("the follower installed %v snapshots with a log budget of %d", addedCount, tuning.Raft.LogBudget)
				}
			})
		})
	}
}

func TestLateSplitDoesNotReviveAChildThatMoved(t *testing.T) {
	for name, isMovedBack := range map[string]bool{"away": false, "away and back under a new ID": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, nodetest.Options{NodeCount: 4}, func(c testCluster) {
				follower, parent := c.findFollower(), c.describeRange(leftKey).Descriptor
				restore := c.cutReplica(follower, leftID)
				c.SplitAt(boundary)
				c.RequireNoError(c.changeReplicas(rightKey, c.planMove(rightKey, follower.GetNodeID(), c.listSpareNodes(rightKey)[0])))
				c.PutValue("after the move", rightKey)
				if isMovedBack {
					// The new learner gets no data while the parent overlaps it.
					defer c.startTask(func() error { return c.changeReplicas(rightKey, parent.ListNodes()) })()
					c.Sleep(5 * time.Second)
				}
				restore()
			})
		})
	}
}

func TestBurstOfSplitsCostsASlowFollowerNoSnapshot(t *testing.T) {
	runCluster(t, nodetest.Options{}, func(c testCluster) {
		c.findFollower().Disk.SetFaults(vfs.Faults{SyncLatency: 100 * time.Millisecond})
		installedCount := c.SumMetric("tierkv_snapshots_installed_total")
		var keys []keyspace.Key
		for index := range 31 {
			keys = append(keys, keyspace.Key(fmt.Sprintf("k%02d", index)))
		}
		c.SplitAt(keys...)
		c.waitUntilSettled()
		if addedCount := c.SumMetric("tierkv_snapshots_installed_total") - installedCount; addedCount != 0 {
			t.Errorf("the splits caused %v snapshots, expected none", addedCount)
		}
	})
}

// One survivor has the split in its log but not its commit, and the other has only the child.
// Each refuses the other's snapshot, which overlaps its own replica.
func TestSurvivorsCompleteASplitThatOnlyTheLostLeaderApplied(t *testing.T) {
	runCluster(t, nodetest.Options{Tuning: shortLog}, func(c testCluster) {
		childHolder := c.findFollower()
		restoreLeft := c.cutReplica(childHolder, leftID)
		c.SplitAt("f")
		c.Sleep(quietPeriod)
		parent := c.describeRange("f")
		c.KillNode(childHolder)
		restoreParent := c.cutReplica(childHolder, parent.Descriptor.ID)
		c.Sleep(quietPeriod)
		restoreLeft()

		var splitIndex keyspace.LogIndex
		restoreCommit := c.AddFilter(func(message nodetest.RaftMessage) bool {
			isSplit := func(command *rangestate.Command) bool { return command.Split != nil }
			if splitIndex == 0 && carriesCommand(message, isSplit) {
				splitIndex = message.Message.Index + 1
			}
			return splitIndex != 0 && message.RangeID == parent.Descriptor.ID && message.Message.Commit >= splitIndex
		})
		c.SplitAt(boundary)
		c.StartNode(childHolder)
		c.PutValue("in the child", rightKey)

		leader := c.findMember(parent.Leader)
		c.KillNode(leader)
		restoreParent()
		restoreCommit()
		c.PutValue("without the leader", "f", rightKey)
		c.StartNode(leader)
	})
}
