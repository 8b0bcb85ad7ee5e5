package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
)

// startWitnessWithoutLeader returns once the witness has had time to learn of its removal from a range that answers no call.
func startWitnessWithoutLeader(c *nodetest.Cluster) (witness *nodetest.Member, info admin.RangeInfo) {
	witness, _ = replaceWitnessAfterRollback(c, 0)
	info = c.ListRanges()[0]
	c.StopRanges(info.Descriptor.ID)
	c.StartNode(witness)
	c.Sleep(20 * time.Second)
	return witness, info
}

func TestReplacedWitnessWaitsForLeaderBeforeRemoval(t *testing.T) {
	nodetest.Run(t, repairOptions, func(c *nodetest.Cluster) {
		witness, info := startWitnessWithoutLeader(c)
		rangeID := info.Descriptor.ID
		if _, isHosted := witness.GetHost().GetReplica(rangeID); !isHosted {
			t.Fatal("the witness has removed its replica without a comparison")
		}
		c.StopRanges()
		c.Sleep(10 * time.Second)
		requireLostWritesSaved(t, c, witness)
		if _, isHosted := witness.GetHost().GetReplica(rangeID); isHosted {
			t.Error("the witness has kept its replica after the export")
		}
	})
}

func TestReplacedWitnessExportsUncomparedReplicaForNewMember(t *testing.T) {
	nodetest.Run(t, repairOptions, func(c *nodetest.Cluster) {
		witness, info := startWitnessWithoutLeader(c)
		move := admin.Move{Range: info, Nodes: []keyspace.NodeID{c.Nodes[0].GetNodeID(), witness.GetNodeID(), c.Nodes[2].GetNodeID()}}
		// Each call of the witness times out, while Raft messages arrive.
		c.SetLinkFaults(nodetest.LinkFaults{RequestDelay: 3 * time.Second}, witness, c.Nodes...)
		c.Sleep(5 * time.Second)
		c.StopRanges()
		hasNewMemberAnswered := false
		c.AddFilter(func(sent nodetest.RaftMessage) bool {
			isNewMember := sent.From == witness && sent.RangeID == info.Descriptor.ID && sent.Message.From >= info.Descriptor.NextReplicaID
			hasNewMemberAnswered = hasNewMemberAnswered || isNewMember
			return false
		})
		c.Go(func() { _ = admin.ExecuteMove(c.Router, move, nil, c.GetDeadline()) })
		c.WaitUntil("the new member answers", func() bool { return hasNewMemberAnswered })
		if lines := readLostWrites(c, witness); !strings.Contains(lines, fmt.Sprintf("%x", "current")) {
			t.Errorf("the witness has saved %q, expected the lost write", lines)
		}
	})
}

func TestReplacedWitnessExportsReplicaOfRangeThatWasMergedLater(t *testing.T) {
	nodetest.Run(t, repairOptions, func(c *nodetest.Cluster) {
		c.SplitAt("a")
		witness, _ := replaceWitnessAfterRollback(c, time.Second)
		leftID, rightID := c.ListRanges()[0].Descriptor.ID, c.ListRanges()[1].Descriptor.ID
		// The witness would retire the restored node, whose replicas the merge needs.
		c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, witness, c.Nodes[0])
		c.StopRanges(leftID, rightID)
		c.StartNode(witness)
		c.Sleep(10 * time.Second)
		c.PauseNode(witness)
		c.StopRanges()
		c.Sleep(10 * time.Second)
		c.MergeAt("a")
		c.ResumeNode(witness)
		c.WaitUntil("the witness removes its replica", func() bool {
			_, isHosted := witness.GetHost().GetReplica(rightID)
			return !isHosted
		})
		if lines := readLostWrites(c, witness); !strings.Contains(lines, fmt.Sprintf("%x", "current")) {
			t.Errorf("the witness has saved %q, expected the lost write", lines)
		}
	})
}
