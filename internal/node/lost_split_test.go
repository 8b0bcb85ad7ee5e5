package node_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/admin"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/nodetest"
	"github.com/curlew-grid/tierkv/internal/objstore"
	"github.com/curlew-grid/tierkv/internal/testcheck"
)

// splitAfterRollback rolls the first node back while the second is down, splits at "f", and writes "later" to the key "z".
// With isSplitLost, the lost entries include a split at "m". It returns the response to a get of "z" once the second node is back.
func splitAfterRollback(c *nodetest.Cluster, isSplitLost bool) kv.Response {
	restored, witness, lagging := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	c.PutValue("stale", "key", "z")
	c.KillNode(lagging)
	c.Bucket.SetFaults(objstore.Faults{IsDown: true})
	c.Sleep(3 * time.Second)
	snapshot := restored.TakeSnapshot()
	if isSplitLost {
		c.SplitAt("m")
	}
	for range 10 {
		c.PutValue("lost", "key", "z")
	}
	c.Sleep(time.Second)
	c.KillNode(witness)
	c.KillNode(restored)
	restored.RestoreSnapshot(snapshot, true)
	restored.IsStopAllowed = true
	c.StartNode(restored)
	c.StartNode(lagging)
	c.Router = c.NewRouter()
	c.PutValue("later", "key")
	c.Sleep(2 * time.Second)
	c.SplitAt("f")
	c.PutValue("later", "z")
	c.StartNode(witness)
	c.Bucket.SetFaults(objstore.Faults{})
	c.Sleep(15 * time.Second)
	return c.NewRouter().Execute(kv.Request{Kind: kv.KindGet, Key: []byte("z")}, c.Now().Add(15*time.Second))
}

var lostSplitOptions = nodetest.Options{Settings: []string{"auto_balance=false", "auto_merge=false"}}

func TestLostSplitHidesNoLaterWrite(t *testing.T) {
	nodetest.Run(t, lostSplitOptions, func(c *nodetest.Cluster) {
		if response := splitAfterRollback(c, true); response.Status == kv.StatusOK && string(response.Value) != "later" {
			t.Fatalf("a get returns %q, expected the write that followed the rollback", response.Value)
		}
	})
}

// The lost allocation has no gap, since no node was down. The later one finds all members of the system range alive.
func TestLostRangeIDIsNotReusedAfterRepairOfSystemRange(t *testing.T) {
	nodetest.Run(t, lostSplitOptions, func(c *nodetest.Cluster) {
		c.PutValue("stale", "z")
		c.Sleep(3 * time.Second)
		restored, followers := splitByLeadership(c)
		witness, lagging := followers[0], followers[1]
		if lagging == c.FindSystemLeader() {
			witness, lagging = lagging, witness
		}
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		snapshot, witnessID := restored.TakeSnapshot(), witness.GetNodeID()
		removeFilter := c.AddFilter(func(message nodetest.RaftMessage) bool { return message.To == lagging })
		c.SplitAt("m")
		lostID := c.ListRanges()[1].Descriptor.ID
		for _, member := range c.Nodes {
			c.KillNode(member)
		}
		removeFilter()
		restored.RestoreSnapshot(snapshot, true)
		c.StartNode(restored)
		c.StartNode(lagging)
		c.Router = c.NewRouter()
		c.Bucket.SetFaults(objstore.Faults{})
		added := c.AddNode()
		c.Sleep(10 * time.Second)
		c.RequireNoError(admin.MoveReplica(c.Router, keyspace.SystemRangeID, witnessID, added.GetNodeID(), c.GetDeadline()))
		c.SplitAt("f")
		if c.ListRanges()[1].Descriptor.ID == lostID {
			t.Fatalf("a split reuses ID %d, which the absent witness has for another range", lostID)
		}
	})
}

func TestKnownIssueLostSplitStopsRightHalf(t *testing.T) {
	testcheck.ExpectTriggeredFailure(t, "two of three nodes serve no reads of the right half", func(isSplitLost bool) (hasFailed bool) {
		// The outcome varies with the schedule.
		for options := lostSplitOptions; options.Seed < 8 && !hasFailed; options.Seed++ {
			nodetest.Run(t, options, func(c *nodetest.Cluster) { hasFailed = splitAfterRollback(c, isSplitLost).Status != kv.StatusOK })
		}
		return hasFailed
	})
}
