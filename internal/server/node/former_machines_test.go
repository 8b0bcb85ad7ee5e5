package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

var formerMachinesOptions = nodetest.Options{NodeCount: 5, Settings: []string{"replicas=5", "auto_balance=false"}}

func applyToNodes(action func(*nodetest.Member), members ...*nodetest.Member) {
	for _, member := range members {
		action(member)
	}
}

// moveCrashedNodes restarts members on other machines. startOldDirectories requires that they are stopped again.
func moveCrashedNodes(c *nodetest.Cluster, members ...*nodetest.Member) (startOldDirectories func()) {
	var formerMachines []nodetest.Snapshot
	for _, member := range members {
		c.KillNode(member)
		formerMachines = append(formerMachines, member.TakeSnapshot())
		c.CutPower(member)
	}
	applyToNodes(c.StartNode, members...)
	c.Sleep(10 * time.Second)
	return func() {
		for index, member := range members {
			member.RestoreSnapshot(formerMachines[index], true)
			member.IsStopAllowed = true
			c.StartNode(member)
		}
	}
}

func moveAllReplicas(c *nodetest.Cluster, sourceID keyspace.NodeID, target *nodetest.Member) {
	c.Sleep(5 * time.Second)
	for _, rangeID := range []keyspace.RangeID{keyspace.FirstUserRangeID, keyspace.SystemRangeID} {
		c.RequireNoError(admin.MoveReplica(c.Router, rangeID, sourceID, target.GetNodeID(), c.GetDeadline()))
	}
	c.Sleep(time.Second)
}

// replaceThirdVoter kills absentMembers first, and returns the new voter.
func replaceThirdVoter(c *nodetest.Cluster, absentMembers []*nodetest.Member) *nodetest.Member {
	applyToNodes(c.KillNode, absentMembers...)
	added := c.AddNode()
	moveAllReplicas(c, c.Nodes[2].GetNodeID(), added)
	return added
}

// formerMachinesScenario starts the old directories of two moved nodes with a voter that has seen neither move.
type formerMachinesScenario struct {
	// keepsLeadership pauses the new voter as the leader instead of killing it.
	keepsLeadership bool
	// hasEmptyCopies moves the ranges onto the two nodes only after their own moves.
	hasEmptyCopies bool
}

func (s formerMachinesScenario) runScenario(t *testing.T, c *nodetest.Cluster) {
	c.PutValue("stale", "key")
	moved := []*nodetest.Member{c.Nodes[3], c.Nodes[4]}
	if s.hasEmptyCopies {
		moved = []*nodetest.Member{c.AddNode(), c.AddNode()}
	}
	c.Sleep(10 * time.Second)
	startOldDirectories := moveCrashedNodes(c, moved...)
	if s.hasEmptyCopies {
		moveAllReplicas(c, c.Nodes[3].GetNodeID(), moved[0])
		moveAllReplicas(c, c.Nodes[4].GetNodeID(), moved[1])
	}
	added := replaceThirdVoter(c, moved)
	stopNode, resumeNode := c.KillNode, c.StartNode
	if s.keepsLeadership {
		transferFirstRange(c, added)
		stopNode, resumeNode = c.PauseNode, c.ResumeNode
	}
	stopNode(added)
	// A paused node would receive the heartbeats later, and become a witness.
	c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, added, c.Nodes[:len(c.Nodes)-1]...)
	applyToNodes(c.StartNode, moved...)
	c.Sleep(5 * time.Second)
	c.Router = c.NewRouter()
	c.PutValue("current", "key")
	applyToNodes(c.KillNode, c.Nodes[:len(c.Nodes)-1]...)
	c.Bucket.SetFaults(objstore.Faults{IsDown: true})
	startOldDirectories()
	c.Sleep(5 * time.Second)
	c.SetLinkFaults(nodetest.LinkFaults{}, added, moved...)
	resumeNode(added)
	for range 2 {
		if value := readValue(c); value == "stale" {
			t.Fatal("a get returns an overwritten value")
		}
	}
}

func TestTwoFormerMachinesLoseNoWrite(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for _, scenario := range []formerMachinesScenario{{}, {keepsLeadership: true}, {hasEmptyCopies: true}, {keepsLeadership: true, hasEmptyCopies: true}} {
		t.Run(fmt.Sprintf("%+v", scenario), func(t *testing.T) {
			nodetest.Run(t, formerMachinesOptions, func(c *nodetest.Cluster) { scenario.runScenario(t, c) })
		})
	}
}

// The three running nodes have the same inputs as in TestTwoFormerMachinesLoseNoWrite.
func TestWaitAfterMissedVoterChangeEnds(t *testing.T) {
	for name, endWait := range map[string]func(*nodetest.Cluster){
		"bucket":       func(c *nodetest.Cluster) { c.Bucket.SetFaults(objstore.Faults{}) },
		"fourth voter": func(c *nodetest.Cluster) { c.StartNode(c.Nodes[0]) },
		"operator": func(c *nodetest.Cluster) {
			c.RequireNoError(admin.ConfirmDisks(c.Router, []keyspace.NodeID{c.Nodes[3].GetNodeID(), c.Nodes[4].GetNodeID()}, false, c.GetDeadline()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, formerMachinesOptions, func(c *nodetest.Cluster) {
				c.PutValue("value", "key")
				c.Sleep(10 * time.Second)
				replaceThirdVoter(c, c.Nodes[3:])
				applyToNodes(c.KillNode, c.Nodes...)
				c.Bucket.SetFaults(objstore.Faults{IsDown: true})
				applyToNodes(c.StartNode, c.Nodes[3:]...)
				if c.Sleep(10 * time.Second); findProblem(c, "disk_unconfirmed").Code == "" {
					t.Errorf("status lacks disk_unconfirmed: %+v", c.GetStatus().ListProblems())
				}
				endWait(c)
				c.PutValue("value", "other key")
				c.RequireContents()
			})
		})
	}
}

// The third voter is in both old directories, so their start has the same inputs as one after a crash of all processes.
func TestTwoMovesDuringPartitionLoseNoWrite(t *testing.T) {
	for _, restartsMovedNodes := range []bool{false, true} {
		nodetest.Run(t, formerMachinesOptions, func(c *nodetest.Cluster) {
			c.PutValue("stale", "key")
			c.Sleep(10 * time.Second)
			third, moved := c.Nodes[2], c.Nodes[3:]
			c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, third, moved...)
			startOldDirectories := moveCrashedNodes(c, moved...)
			c.PutValue("value", "other key")
			c.KillNode(third)
			if restartsMovedNodes {
				applyToNodes(c.KillNode, moved...)
				applyToNodes(c.StartNode, moved...)
			}
			put := c.Router.Execute(kv.Request{Kind: kv.KindPut, Key: []byte("key"), Value: []byte("current")}, c.Now().Add(15*time.Second))
			if put.Status != kv.StatusOK && findProblem(c, "disk_unconfirmed").Code == "" {
				t.Errorf("status lacks disk_unconfirmed: %+v", c.GetStatus().ListProblems())
			}
			applyToNodes(c.KillNode, c.Nodes...)
			c.SetLinkFaults(nodetest.LinkFaults{}, third, moved...)
			c.Bucket.SetFaults(objstore.Faults{IsDown: true})
			startOldDirectories()
			c.StartNode(third)
			if c.Sleep(20 * time.Second); put.Status == kv.StatusOK && readValue(c) == "stale" {
				t.Errorf("restartsMovedNodes=%v: a get returns an overwritten value", restartsMovedNodes)
			}
		})
	}
}

// The old directory of the later node would reject that of the earlier one, so each counts the other as a witness.
func TestConsecutivePowerLossesStopNoMajority(t *testing.T) {
	nodetest.Run(t, formerMachinesOptions, func(c *nodetest.Cluster) {
		c.PutValue("first", "key")
		c.Sleep(10 * time.Second)
		moveCrashedNodes(c, c.Nodes...)
		c.KillNode(c.Nodes[0])
		for _, member := range c.Nodes[2:] {
			moveCrashedNodes(c, member)
		}
		c.KillNode(c.Nodes[1])
		c.PutValue("second", "key")
		applyToNodes(c.KillNode, c.Nodes[2:]...)
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		applyToNodes(c.StartNode, c.Nodes[2:]...)
		c.PutValue("third", "key")
		c.RequireContents()
	})
}

// copyStoppedNode restarts member in a bucket outage, after a clean shutdown. startCopy requires that it is stopped again.
func copyStoppedNode(c *nodetest.Cluster, member *nodetest.Member) (startCopy func()) {
	cluster := staleRecordCluster{Cluster: c, restarted: member}
	cluster.stopAndCopyDisk()
	cluster.startInOutage()
	return func() {
		c.CutPower(member)
		member.Disk, member.IsStopAllowed = cluster.diskCopy, true
		c.Bucket.SetFaults(objstore.Faults{})
		c.StartNode(member)
	}
}

// The second voter is a witness, but cannot reach the old copy. Both reach the first voter, which is no witness.
func TestPartitionFromWitnessLosesNoWrite(t *testing.T) {
	for name, copyNode := range map[string]func(*nodetest.Cluster, *nodetest.Member) func(){
		"former machine": func(c *nodetest.Cluster, member *nodetest.Member) func() {
			// The moved node reaches its floor only with a leader that it can reach.
			c.KillNode(c.Nodes[0])
			startOldDirectory := moveCrashedNodes(c, member)
			c.StartNode(c.Nodes[0])
			c.Sleep(5 * time.Second)
			return startOldDirectory
		},
		"stop object": copyStoppedNode,
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, formerMachinesOptions, func(c *nodetest.Cluster) {
				c.PutValue("stale", "key")
				c.Sleep(10 * time.Second)
				absent, witness, copied := c.Nodes[0], c.Nodes[1], c.Nodes[2]
				c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, absent, copied)
				startCopy := copyNode(c, copied)
				applyToNodes(c.KillNode, witness, absent)
				c.PutValue("current", "key")
				applyToNodes(c.KillNode, c.Nodes...)
				c.SetLinkFaults(nodetest.LinkFaults{}, absent, copied)
				c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, witness, copied)
				c.Bucket.SetFaults(objstore.Faults{IsDown: true})
				startCopy()
				applyToNodes(c.StartNode, witness, absent)
				if c.Sleep(20 * time.Second); readValue(c) == "stale" {
					t.Fatal("a get returns an overwritten value")
				}
			})
		})
	}
}
