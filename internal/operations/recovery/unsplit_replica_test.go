package recovery_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// missSplit makes the third of six nodes miss a split at "m" and the call of changeMembers. It then kills the first two.
func missSplit(c *nodetest.Cluster, changeMembers func()) {
	survivor := c.Nodes[2]
	moveRange(c, keyspace.SystemKey, c.Nodes[3:]...)
	moveRange(c, "a", c.Nodes[:3]...)
	c.PutValue("value", "a", "n")
	c.Sleep(time.Second)
	reconnect := c.DisconnectNode(survivor)
	c.PauseNode(survivor)
	c.SplitAt("m")
	changeMembers()
	killNodes(c, c.Nodes[:3]...)
	reconnect()
	c.StartNode(survivor)
	c.Sleep(20 * time.Second)
}

func TestStatusDoesNotDenyAReplicaThatMissedASplit(t *testing.T) {
	nodetest.Run(t, newRangeOptions(6), func(c *nodetest.Cluster) {
		missSplit(c, func() { moveRange(c, "a", c.Nodes[3:]...) })
		if problem := c.GetStatus().ListProblems()[0]; problem.Code != "ranges_missing" || strings.Contains(problem.Summary, "no replica") {
			t.Errorf("the first problem is %+v, expected ranges_missing without a denial of the replica", problem)
		}
		c.RequireNoError(newClient(c).RecoverRanges(nil))
		c.RequireContents()
	})
}

// encloseRightHalf leaves the third node with an unsplit replica that has no leader, and makes the right half need that node.
func encloseRightHalf(c *nodetest.Cluster) (survivor *nodetest.Member) {
	missSplit(c, func() {
		c.PutValue("missed", "n")
		moveRange(c, "n", c.Nodes[3], c.Nodes[0], c.Nodes[2])
	})
	c.PutValue("later", "o")
	return c.Nodes[2]
}

func TestRightHalfServesBesideUnsplitReplica(t *testing.T) {
	for name, restoreLeftHalf := range map[string]func(*nodetest.Cluster){
		"recovery": func(c *nodetest.Cluster) { c.RequireNoError(newClient(c).RecoverRanges(nil)) },
		"return":   func(c *nodetest.Cluster) { c.StartNode(c.Nodes[1]) },
	} {
		for _, isRestarted := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, isRestarted %t", name, isRestarted), func(t *testing.T) {
				nodetest.Run(t, newRangeOptions(6), func(c *nodetest.Cluster) {
					survivor := encloseRightHalf(c)
					if c.SplitAt("t"); isRestarted {
						c.KillNode(survivor)
						c.StartNode(survivor)
					}
					c.PutValue("after the split", "p", "u")
					restoreLeftHalf(c)
					c.PutValue("restored", "b", "q", "v")
					for _, key := range []keyspace.Key{"n", "u"} {
						_, err := router.CallRange(c.Router, nodeapi.TransferLeadership, key, nodeapi.TransferRequest{NodeID: survivor.GetNodeID()}, c.GetDeadline())
						c.RequireNoError(err)
					}
					c.RequireContents()
					c.WaitUntil("no detached copy is left", func() bool { return countDetachedCopies(survivor) == 0 })
				})
			})
		}
	}
}

// The survivor's replica has the last copy of the range between "m" and "t", whose split it applies after it has installed the range at "t".
func TestEnclosingReplicaKeepsLastCopyOfDroppedChild(t *testing.T) {
	nodetest.Run(t, newRangeOptions(6), func(c *nodetest.Cluster) {
		survivor, leftVoter := c.Nodes[2], c.Nodes[1]
		missSplit(c, func() {
			c.SplitAt("t")
			moveRange(c, "u", c.Nodes[3], c.Nodes[0], survivor)
			moveRange(c, "n", c.Nodes[0], c.Nodes[4], c.Nodes[5])
			killNodes(c, c.Nodes[4])
		})
		c.PutValue("later", "u")
		c.StartNode(leftVoter)
		c.PutValue("later", "a")
		if count := countDetachedCopies(survivor); count != 1 {
			t.Errorf("the survivor has %d detached copies, expected 1", count)
		}
		c.StartNode(c.Nodes[4])
		c.RequireContents()
		c.WaitUntil("the detached copy is removed", func() bool { return countDetachedCopies(survivor) == 0 })
	})
}

// A restarted leader would send a snapshot instead of its log, so this one only pauses.
func TestCopyOfDroppedChildEndsWithItsSplit(t *testing.T) {
	nodetest.Run(t, newRangeOptions(6), func(c *nodetest.Cluster) {
		leftVoter, survivor := c.Nodes[1], c.Nodes[2]
		moveRange(c, keyspace.SystemKey, c.Nodes[3:]...)
		moveRange(c, "a", c.Nodes[:3]...)
		c.PutValue("value", "a", "n")
		_, err := router.CallRange(c.Router, nodeapi.TransferLeadership, "a", nodeapi.TransferRequest{NodeID: leftVoter.GetNodeID()}, c.GetDeadline())
		c.RequireNoError(err)
		c.Sleep(time.Second)
		reconnect := c.DisconnectNode(survivor)
		c.PauseNode(survivor)
		c.SplitAt("m")
		c.SplitAt("t")
		moveRange(c, "u", c.Nodes[3], c.Nodes[0], survivor)
		moveRange(c, "n", c.Nodes[0], c.Nodes[4], c.Nodes[5])
		c.PutValue("after the split", "b", "c")
		killNodes(c, c.Nodes[0], survivor, c.Nodes[4])
		c.PauseNode(leftVoter)
		reconnect()
		c.StartNode(survivor)
		c.PutValue("later", "u")
		c.ResumeNode(leftVoter)
		c.PutValue("later", "a")
		captures := survivor.GetHost().(recovery.Replicas).CaptureDetachedCopies(keyspace.UserSpan)
		for _, capture := range captures {
			capture.View.Release()
		}
		if len(captures) != 1 {
			t.Fatalf("the survivor has %d detached copies, expected 1", len(captures))
		} else if entryCount := len(captures[0].Checkpoint.Entries); entryCount != 1 {
			t.Errorf("the detached copy has %d entries, expected only the split", entryCount)
		}
	})
}

// The frozen replica overlaps the right half, and the left one needs it to apply the merge.
func TestKnownIssueUnmergedReplicaBlocksRightHalf(t *testing.T) {
	nodetest.RunKnownIssue(t, newRangeOptions(6), "the right half accepts no write", func(c *nodetest.Cluster, isMergeMissed bool) bool {
		survivor := c.Nodes[2]
		moveRange(c, keyspace.SystemKey, c.Nodes[3:]...)
		leftID := moveRange(c, "a", c.Nodes[:3]...)
		c.SplitAt("t")
		c.Sleep(time.Second)
		removeFilter := c.AddFilter(func(message nodetest.RaftMessage) bool {
			return isMergeMissed && message.To == survivor && message.RangeID == leftID && slices.ContainsFunc(message.Message.Entries, isCommitMerge)
		})
		c.MergeAt("t")
		if !isMergeMissed {
			c.Sleep(time.Second)
		}
		reconnect := c.DisconnectNode(survivor)
		c.PauseNode(survivor)
		removeFilter()
		c.SplitAt("m")
		moveRange(c, "n", c.Nodes[3], c.Nodes[0], survivor)
		killNodes(c, c.Nodes[:3]...)
		reconnect()
		c.StartNode(survivor)
		return c.Router.Execute(kv.Request{Kind: kv.KindPut, Key: []byte("n"), Value: []byte("value")}, c.Now().Add(time.Minute)).Status != kv.StatusOK
	})
}

func isCommitMerge(entry consensus.Entry) bool {
	command, err := rangestate.DecodeCommand(entry.Data)
	return err == nil && command.CommitMerge != nil
}
