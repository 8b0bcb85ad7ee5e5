package node_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
)

// loseMovedReplica moves the range of "key" onto a node that shared no range with its voters, and rolls that node back.
// Only holder has the last write. The three returned nodes are down.
func loseMovedReplica(c *nodetest.Cluster) (restored, holder, lagging *nodetest.Member) {
	rangeID, restored, holder, lagging, removed := separateRange(c)
	snapshot := restored.TakeSnapshot()
	c.RequireNoError(admin.MoveReplica(c.Router, rangeID, removed.GetNodeID(), restored.GetNodeID(), c.GetDeadline()))
	c.Sleep(5 * time.Millisecond)
	c.KillNode(lagging)
	c.PutValue("current", "key")
	for _, member := range c.Nodes {
		if member != lagging {
			c.KillNode(member)
		}
	}
	restored.RestoreSnapshot(snapshot, false)
	for _, member := range c.Nodes {
		if member != restored && member != holder && member != lagging && member != removed {
			c.StartNode(member)
		}
	}
	return restored, holder, lagging
}

// separateRange moves the range of "key" off the system voters, of which restored is one. It returns the range's leader and followers.
func separateRange(c *nodetest.Cluster) (_ keyspace.RangeID, restored, holder, lagging, removed *nodetest.Member) {
	findMember := func(id keyspace.NodeID) *nodetest.Member {
		return c.Nodes[slices.IndexFunc(c.Nodes, func(member *nodetest.Member) bool { return member.GetNodeID() == id })]
	}
	c.PutValue("stale", "key")
	c.Sleep(10 * time.Second)
	systemVoters := c.GetStatus().SystemVoters
	var spareIDs []keyspace.NodeID
	for _, member := range c.Nodes {
		if _, isDataMember := c.ListRanges()[0].Descriptor.FindReplicaOnNode(member.GetNodeID()); !isDataMember && !slices.Contains(systemVoters, member.GetNodeID()) {
			spareIDs = append(spareIDs, member.GetNodeID())
		}
	}
	descriptor := c.ListRanges()[0].Descriptor
	for _, replica := range descriptor.Replicas {
		if slices.Contains(systemVoters, replica.NodeID) {
			c.RequireNoError(admin.MoveReplica(c.Router, descriptor.ID, replica.NodeID, spareIDs[0], c.GetDeadline()))
			spareIDs = spareIDs[1:]
		}
	}
	c.Sleep(10 * time.Second)
	info := c.ListRanges()[0]
	followers := slices.DeleteFunc(slices.Clone(info.Descriptor.Replicas), func(replica keyspace.Replica) bool { return replica.NodeID == info.Leader })
	holder, lagging = findMember(info.Leader), findMember(followers[0].NodeID)
	if restored = findMember(systemVoters[0]); restored == c.FindSystemLeader() {
		restored = findMember(systemVoters[1])
	}
	return descriptor.ID, restored, holder, lagging, findMember(followers[1].NodeID)
}

func TestRollbackOfMoveOntoNodeLosesNoWrite(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	// After a second start, the machine's record or the bucket confirms the disk.
	for name, stopAgain := range map[string]func(*nodetest.Cluster, *nodetest.Member){
		"one start": nil,
		"crash":     (*nodetest.Cluster).KillNode,
		"shutdown and reboot": func(c *nodetest.Cluster, member *nodetest.Member) {
			member.RecordShutdown(c.GetDeadline())
			c.CutPower(member)
		},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, nodetest.Options{NodeCount: 8, Settings: []string{"auto_balance=false"}}, func(c *nodetest.Cluster) {
				restored, holder, lagging := loseMovedReplica(c)
				c.StartNode(restored)
				if c.Sleep(5 * time.Second); stopAgain != nil {
					stopAgain(c, restored)
				}
				if c.StartNode(lagging); stopAgain != nil {
					c.Sleep(time.Second)
					c.StartNode(restored)
				}
				requireUnavailable(t, c)
				// The holder may have saved the later position, which retires the node.
				restored.IsStopAllowed = true
				c.StartNode(holder)
				c.RequireContents()
			})
		})
	}
}

// The lagging voter answers the restored node before it knows of the move, and the holder never does.
func TestVoterThatLearnsOfMoveAfterItsAnswerLosesNoWrite(t *testing.T) {
	nodetest.Run(t, nodetest.Options{NodeCount: 8, Settings: []string{"auto_balance=false"}}, func(c *nodetest.Cluster) {
		rangeID, restored, holder, lagging, removed := separateRange(c)
		// The nodes meet at once only if they share a range.
		c.RequireNoError(admin.MoveReplica(c.Router, keyspace.SystemRangeID, findOtherSystemVoter(c, restored), lagging.GetNodeID(), c.GetDeadline()))
		c.Sleep(5 * time.Second)
		snapshot := restored.TakeSnapshot()
		c.KillNode(lagging)
		c.RequireNoError(admin.MoveReplica(c.Router, rangeID, removed.GetNodeID(), restored.GetNodeID(), c.GetDeadline()))
		c.KillNode(removed)
		// This value ends an append.
		c.PutValue(strings.Repeat("x", 300<<10), "large")
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		c.PutValue("current", "key")
		c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, holder, restored)
		for _, member := range c.Nodes {
			if member != lagging && member != removed {
				c.KillNode(member)
			}
		}
		restored.RestoreSnapshot(snapshot, false)
		// In some schedules a peer has saved the later position, which retires the node.
		restored.IsStopAllowed = true
		for _, member := range c.Nodes {
			if member != holder && member != removed {
				c.StartNode(member)
			}
		}
		c.Sleep(5 * time.Second)
		c.AddFilter(func(message nodetest.RaftMessage) bool {
			return slices.ContainsFunc(message.Message.Entries, func(entry consensus.Entry) bool { return bytes.Contains(entry.Data, []byte("current")) })
		})
		c.StartNode(holder)
		c.Sleep(3 * time.Second)
		c.KillNode(holder)
		requireUnavailable(t, c)
	})
}

func findOtherSystemVoter(c *nodetest.Cluster, member *nodetest.Member) keyspace.NodeID {
	return slices.DeleteFunc(c.GetStatus().SystemVoters, func(id keyspace.NodeID) bool { return id == member.GetNodeID() })[0]
}

// missSplitAfterPowerLoss lets the third node lose power and return. During its next absence, two new nodes replace the
// other voters, the range splits, and the first new node fails. With isWitnessed, that node has met the third before.
func missSplitAfterPowerLoss(t *testing.T, c *nodetest.Cluster, isWitnessed bool) {
	c.PutValue("value", "key")
	returning := c.Nodes[2]
	c.CutPower(returning)
	c.StartNode(returning)
	c.Sleep(10 * time.Second)
	// Otherwise the child of the missed split would count as a replica that a rollback has erased.
	if returning.GetHost().(interface{ MayHaveErasedReplicas() bool }).MayHaveErasedReplicas() {
		t.Fatal("MayHaveErasedReplicas is true 10 s after a start in a healthy cluster")
	}
	if !isWitnessed {
		c.KillNode(returning)
	}
	failing := c.AddNode()
	c.Sleep(5 * time.Second)
	if isWitnessed {
		// The system range connects the two nodes, and returns so that it keeps its majority.
		for _, pair := range [][]*nodetest.Member{{c.Nodes[0], failing}, {failing, c.Nodes[0]}} {
			c.RequireNoError(admin.MoveReplica(c.Router, keyspace.SystemRangeID, pair[0].GetNodeID(), pair[1].GetNodeID(), c.GetDeadline()))
			c.Sleep(2 * time.Second)
		}
		c.KillNode(returning)
	}
	c.AddNode()
	c.Sleep(5 * time.Second)
	for index, member := range c.Nodes[3:] {
		c.RequireNoError(admin.MoveReplica(c.Router, c.ListRanges()[0].Descriptor.ID, c.Nodes[index].GetNodeID(), member.GetNodeID(), c.GetDeadline()))
	}
	c.SplitAt("c")
	c.Sleep(2 * time.Second)
	c.KillNode(failing)
	c.Sleep(5 * time.Second)
	c.StartNode(returning)
}

func TestWitnessedPowerLossBlocksNoChild(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Settings: []string{"auto_balance=false"}}, func(c *nodetest.Cluster) {
		missSplitAfterPowerLoss(t, c, true)
		if value := readValue(c); value != "value" {
			t.Fatalf("two of three voters return %q, expected the value", value)
		}
	})
}

// The node has the same inputs as after an undetected move.
func TestUnwitnessedPowerLossWaitsForNewVoter(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Settings: []string{"auto_balance=false"}}, func(c *nodetest.Cluster) {
		missSplitAfterPowerLoss(t, c, false)
		if requireUnavailable(t, c); findProblem(c, "disk_unconfirmed").Code == "" {
			t.Errorf("status lacks disk_unconfirmed: %+v", c.GetStatus().ListProblems())
		}
		c.StartNode(c.Nodes[3])
		c.RequireContents()
	})
}
