package node_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/peer"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
)

func isCommitMerge(entry consensus.Entry) bool {
	if len(entry.Data) == 0 || rangestate.IsWriteBatch(entry.Data) {
		return false
	}
	command, err := rangestate.DecodeCommand(entry.Data)
	return err == nil && command.CommitMerge != nil
}

// No log records that a node has reported its right replica as frozen, so no floor covers it.
func TestRollbackOfFreezeRetiresNode(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Settings: []string{"auto_balance=false"}}, func(c *nodetest.Cluster) {
		c.SplitAt("m")
		c.PutValue("value", "a", "z")
		c.Sleep(2 * time.Second)
		left, right := c.ListRanges()[0], c.ListRanges()[1]
		restored := c.Nodes[slices.IndexFunc(c.Nodes, func(member *nodetest.Member) bool {
			return member.GetNodeID() != left.Leader && member.GetNodeID() != right.Leader
		})]
		isFreezeDelayed, isCommitSent := true, false
		c.AddFilter(func(message nodetest.RaftMessage) bool {
			return isFreezeDelayed && message.To == restored && message.RangeID == right.Descriptor.ID
		})
		removeFilter := c.AddFilter(func(message nodetest.RaftMessage) bool {
			isCommitSent = isCommitSent || slices.ContainsFunc(message.Message.Entries, isCommitMerge)
			return isCommitSent && message.Message.Kind == consensus.MessageAppendResponse
		})
		c.Go(func() { _ = admin.MergeAt(c.NewRouter(), "m", c.Now().Add(2*time.Second)) })
		c.Sleep(400 * time.Millisecond)
		diskCopy := restored.Disk.Clone()
		for isFreezeDelayed = false; !isCommitSent; c.Sleep(time.Millisecond) {
			if c.GetSimulation().GetElapsedTime() > time.Minute {
				t.Fatal("the merge was not committed")
			}
		}
		c.Sleep(10 * time.Millisecond)
		for _, member := range c.Nodes {
			c.CutPower(member)
		}
		removeFilter()
		restored.Disk, restored.IsStopAllowed, isFreezeDelayed = diskCopy, true, true
		for _, member := range c.Nodes {
			c.StartNode(member)
		}
		c.WaitUntil("the node stops", func() bool { return restored.StopError != nil })
		if !errors.Is(restored.StopError, peer.ErrRolledBack) {
			t.Fatalf("the node stopped with %v, expected proof of a rollback", restored.StopError)
		}
		isFreezeDelayed = false
		restartAfterRetirement(c, restored)
		c.RequireNoError(admin.WaitUntilReady(c.Router, 3, c.GetDeadline()))
		c.RequireContents()
		c.RequireIntact()
	})
}
