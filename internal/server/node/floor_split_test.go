package node_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
)

// Only the leader and the earlier boot have applied a split, so no witness of the next boot knows the child.
func TestRollbackBeforeSplitLosesNoWriteOfChild(t *testing.T) {
	for _, shouldCrashAgain := range []bool{false, true} {
		runRollbackOfSplit(t, fiveReplicaOptions, splitRollback{shouldCrashAgain: shouldCrashAgain})
	}
}

// The leader still counts the earlier boot, since only Raft messages pass between the two nodes.
func TestHeartbeatOfLeaderWithoutBootRecordEndsNoFloor(t *testing.T) {
	options := fiveReplicaOptions
	// The floors' maintenance must run before the restored node suspects the leader.
	options.Tuning.Raft.MaintenanceInterval = 20 * time.Millisecond
	for name, isChildInSnapshot := range map[string]bool{"floor from the parent": false, "child on the restored disk": true} {
		t.Run(name, func(t *testing.T) {
			runRollbackOfSplit(t, options, splitRollback{isChildInSnapshot: isChildInSnapshot, shouldDeliverHeartbeats: true})
		})
	}
}

type splitRollback struct {
	isChildInSnapshot, shouldDeliverHeartbeats, shouldCrashAgain bool
}

func runRollbackOfSplit(t *testing.T, options nodetest.Options, test splitRollback) {
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		c.SetSetting("auto_balance", "false")
		c.PutValue("stale", "key")
		c.SplitAt("a")
		c.Sleep(5 * time.Second)
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		parentID := c.ListRanges()[1].Descriptor.ID
		leader, followers := splitByLeadership(c)
		restored, holder := followers[0], followers[1]
		cut, writer := nodetest.LinkFaults{IsCut: true}, c.NewRouter()
		writer.Execute(kv.Request{Kind: kv.KindGet, Key: []byte("key")}, c.GetDeadline())
		c.SetLinkFaults(cut, restored, followers[1:]...)

		// The other followers store the split, and do not learn of its commit.
		var splitIndex keyspace.LogIndex
		removeFilter := c.AddFilter(func(m nodetest.RaftMessage) bool {
			if m.RangeID == parentID && splitIndex == 0 && len(m.Message.Entries) > 0 {
				splitIndex = m.Message.Entries[0].Index
			}
			return m.From == leader && m.To != restored && splitIndex > 0 && (m.RangeID > parentID || m.RangeID == parentID && m.Message.Commit >= splitIndex)
		})
		// An uncommitted entry in the copy of the child would keep its floor.
		removeChildFilter := c.AddFilter(func(m nodetest.RaftMessage) bool { return test.isChildInSnapshot && m.RangeID > parentID })
		c.Go(func() { _ = admin.SplitKeys(writer, []keyspace.Key{"b"}, c.GetDeadline()) })
		c.Sleep(50 * time.Millisecond)
		snapshot := restored.TakeSnapshot()
		// This write's append carries the commit.
		writer.Execute(kv.Request{Kind: kv.KindDelete, Key: []byte("a")}, c.Now().Add(50*time.Millisecond))
		c.SetLinkFaults(cut, leader, followers[1:]...)
		removeFilter()
		if test.isChildInSnapshot {
			c.Sleep(50 * time.Millisecond)
			snapshot = restored.TakeSnapshot()
			removeChildFilter()
		}
		isAcknowledged := false
		c.Go(func() {
			request := kv.Request{Kind: kv.KindPut, Key: []byte("key"), Value: []byte("current")}
			isAcknowledged = writer.Execute(request, c.Now().Add(time.Minute)).Status == kv.StatusOK
		})
		c.Sleep(100 * time.Millisecond)
		c.PauseNode(leader)
		c.CutPower(restored)
		restored.RestoreSnapshot(snapshot, false)
		removeFilter = c.AddFilter(func(m nodetest.RaftMessage) bool {
			// The restored node needs a leader of the parent to get the child before the heartbeats.
			return m.From != leader && m.To != leader && (m.RangeID > parentID || !test.shouldDeliverHeartbeats)
		})
		c.SetLinkFaults(cut, restored, leader)
		c.SetLinkFaults(nodetest.LinkFaults{}, restored, followers[1:]...)
		c.StartNode(restored)
		c.Sleep(4 * time.Second)

		if test.shouldDeliverHeartbeats {
			c.SetLinkFaults(nodetest.LinkFaults{DropsHeartbeats: true}, leader, restored)
			// An append would reveal the put's index.
			c.AddFilter(func(m nodetest.RaftMessage) bool {
				return m.From == leader && m.To == restored && m.Message.Kind == consensus.MessageAppend
			})
			c.ResumeNode(leader)
			c.Sleep(75 * time.Millisecond)
			c.SetLinkFaults(nodetest.LinkFaults{}, leader, holder)
		} else {
			c.SetLinkFaults(nodetest.LinkFaults{}, leader, holder)
			c.ResumeNode(leader)
		}
		c.WaitUntil("the put is acknowledged", func() bool { return isAcknowledged })
		c.KillNode(leader)
		removeFilter()
		// The holder of the put takes part only in the parent, so that the others could elect a leader of the child.
		removeVoteFilter := c.AddFilter(func(m nodetest.RaftMessage) bool {
			return m.RangeID > parentID && (m.Message.Kind == consensus.MessagePreVote || m.Message.Kind == consensus.MessageVote)
		})
		removeFilter = c.AddFilter(func(m nodetest.RaftMessage) bool { return m.RangeID > parentID && (m.From == holder || m.To == holder) })
		c.Sleep(15 * time.Second)
		if test.shouldCrashAgain {
			c.KillNode(restored)
			c.StartNode(restored)
		}
		removeVoteFilter()
		if value := readValue(c); value != "" {
			t.Fatalf("a get returns %q without a holder of the acknowledged put", value)
		}
		removeFilter()
		if value := readValue(c); value != "current" {
			t.Fatalf("a get returns %q, expected the acknowledged put", value)
		}
	})
}
