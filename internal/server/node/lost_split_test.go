package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
)

// lostSplitScenario rolls the first node back while the second, its witness, is down.
type lostSplitScenario struct {
	// lostKeys are the splits that the rollback undoes, and laterKeys those that follow it.
	lostKeys, laterKeys []keyspace.Key
	// reusesRangeID gives the first later child the ID of the first lost one.
	reusesRangeID bool
	// replacesWitness moves all ranges off the witness before it returns.
	replacesWitness bool
	// crashesWitness restarts the witness after its export, before any range has raised its epoch.
	crashesWitness bool
}

var lostSplitKeys = []string{"a", "key", "p", "z"}

func (s lostSplitScenario) loseSplits(c *nodetest.Cluster) (lostID keyspace.RangeID) {
	restored, witness, lagging := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	c.PutValue("stale", lostSplitKeys...)
	c.KillNode(lagging)
	c.Bucket.SetFaults(objstore.Faults{IsDown: true})
	c.Sleep(3 * time.Second)
	snapshot := restored.TakeSnapshot()
	for _, key := range s.lostKeys {
		c.SplitAt(key)
	}
	lostID = c.ListRanges()[1].Descriptor.ID
	for range 10 {
		c.PutValue("lost", lostSplitKeys...)
	}
	c.Sleep(time.Second)
	c.KillNode(witness)
	c.KillNode(restored)
	restored.RestoreSnapshot(snapshot, true)
	restored.IsStopAllowed = true
	c.StartNode(restored)
	c.StartNode(lagging)
	c.Router = c.NewRouter()
	return lostID
}

// splitWithRangeID splits the only user range as if the allocator had returned childID.
func splitWithRangeID(c *nodetest.Cluster, key keyspace.Key, childID keyspace.RangeID) {
	parent := c.ListRanges()[0]
	for _, member := range c.Nodes {
		if member.Node != nil && member.GetNodeID() == parent.Leader {
			split := &rangestate.Split{Epoch: parent.Descriptor.Epoch, Key: key, ChildID: childID, ChildGroupID: 1}
			_, err := member.GetHost().Propose(parent.Descriptor.ID, &rangestate.Command{Split: split}).Wait(c.GetDeadline())
			c.RequireNoError(err)
		}
	}
}

// crashAfterDiscard delays the conflict until the lost routes have spread, and restarts the witness once it has discarded the range lostID.
func crashAfterDiscard(c *nodetest.Cluster, witness *nodetest.Member, lostID keyspace.RangeID) {
	c.StopRanges(keyspace.FirstUserRangeID)
	c.Sleep(15 * time.Second)
	c.StopRanges()
	for deadline := c.GetDeadline(); c.Now().Before(deadline); c.Sleep(time.Millisecond) {
		if _, hasData := witness.GetHost().GetReplica(lostID); !hasData {
			break
		}
	}
	c.KillNode(witness)
	c.StartNode(witness)
}

func (s lostSplitScenario) runScenario(t *testing.T, c *nodetest.Cluster) {
	witness := c.Nodes[1]
	witnessID, lostID := witness.GetNodeID(), s.loseSplits(c)
	c.PutValue("later", "key")
	c.Sleep(2 * time.Second)
	for index, key := range s.laterKeys {
		if index == 0 && s.reusesRangeID {
			splitWithRangeID(c, key, lostID)
		} else {
			c.SplitAt(key)
		}
	}
	c.PutValue("later", lostSplitKeys...)
	if s.replacesWitness {
		added := c.AddNode()
		c.Sleep(10 * time.Second)
		for _, info := range c.ListRanges() {
			c.RequireNoError(admin.MoveReplica(c.Router, info.Descriptor.ID, witnessID, added.GetNodeID(), c.GetDeadline()))
		}
	}
	c.StartNode(witness)
	c.Bucket.SetFaults(objstore.Faults{})
	if s.crashesWitness {
		crashAfterDiscard(c, witness, lostID)
	}
	c.Sleep(15 * time.Second)
	c.Router = c.NewRouter()
	c.RequireContents()
	lines := readLostWrites(c, witness)
	for _, key := range lostSplitKeys {
		if expected := fmt.Sprintf(`{"key_hex":"%x","value_hex":"%x","lost":true}`, key, "lost"); !strings.Contains(lines, expected) {
			t.Errorf("the witness has saved %q, expected the line %s", lines, expected)
		}
	}
	if findProblem(c, "writes_lost").Code == "" {
		t.Errorf("status lacks writes_lost: %+v", c.GetStatus().ListProblems())
	}
	c.KillNode(witness)
	c.StartNode(witness)
	c.RequireContents()
	c.PutValue("restarted", lostSplitKeys...)
	c.RequireContents()
	if ranges := c.ListRanges(); len(ranges) != len(s.laterKeys)+1 {
		t.Errorf("the cluster has the ranges %+v, expected the boundaries %q", ranges, s.laterKeys)
	}
}

var lostSplitOptions = nodetest.Options{Settings: []string{"auto_balance=false", "auto_merge=false"}}

func TestLostSplitIsExportedAndHidesNoLaterWrite(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	type keys = []keyspace.Key
	for name, scenario := range map[string]lostSplitScenario{
		"equal epochs":                     {lostKeys: keys{"m"}, laterKeys: keys{"f"}},
		"no later split":                   {lostKeys: keys{"m"}},
		"crashed witness":                  {lostKeys: keys{"m"}, crashesWitness: true},
		"higher lost epochs":               {lostKeys: keys{"f", "m", "n"}, laterKeys: keys{"y", "t"}},
		"higher later epochs":              {lostKeys: keys{"m"}, laterKeys: keys{"y", "f", "g"}},
		"reused range ID":                  {lostKeys: keys{"m"}, laterKeys: keys{"f"}, reusesRangeID: true},
		"reused range ID and key":          {lostKeys: keys{"m"}, laterKeys: keys{"m"}, reusesRangeID: true},
		"replaced witness":                 {lostKeys: keys{"m"}, laterKeys: keys{"f"}, replacesWitness: true},
		"replaced witness, no later split": {lostKeys: keys{"m"}, replacesWitness: true},
		"replaced witness, higher epochs":  {lostKeys: keys{"m"}, laterKeys: keys{"y", "f", "g"}, replacesWitness: true},
	} {
		// The outcome varies with the schedule.
		for options := lostSplitOptions; options.Seed < 8; options.Seed++ {
			t.Run(fmt.Sprint(name, "/", options.Seed), func(t *testing.T) {
				nodetest.Run(t, options, func(c *nodetest.Cluster) { scenario.runScenario(t, c) })
			})
		}
	}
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
