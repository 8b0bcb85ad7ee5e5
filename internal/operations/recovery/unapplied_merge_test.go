package recovery_test

import (
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
)

func isMergeCommit(command *rangestate.Command) bool { return command.CommitMerge != nil }

func TestMergeWithoutCommitIndexLosesNoKey(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
		c.SplitAt("m")
		c.PutValue("value", "a", "z")
		recoverFromTail(t, c, isMergeCommit, func() { c.MergeAt("m") })
	})
}

// The survivor's disk delays the merge, while its log receives the later changes of both sides.
func TestRecoveryKeepsEntriesAfterUnappliedMerge(t *testing.T) {
	nodetest.Run(t, newRangeOptions(6), func(c *nodetest.Cluster) {
		// The first automatic cycle would otherwise upload the range.
		publishPoint(c)
		moveRange(c, keyspace.SystemKey, c.Nodes[3:]...)
		rangeID, survivor := moveRange(c, "a", c.Nodes[:3]...), c.Nodes[2]
		c.SplitAt("m")
		c.PutValue("old", "a", "d", "n", "z")
		resumeTime := c.Now().Add(45 * time.Second)
		delayHotFile := func(operation vfs.Operation, name string) error {
			if operation == vfs.OperationCreate && strings.Contains(name, "hot") {
				c.Sleep(max(0, resumeTime.Sub(c.Now())))
			}
			return nil
		}
		removeFilter := c.AddFilter(func(message nodetest.RaftMessage) bool {
			// This write follows the flush before the merge, so the merge needs another one.
			if message.To == survivor && hasCommand(message, func(command *rangestate.Command) bool { return command.PrepareMerge != nil }) {
				c.Go(func() { c.PutValue("old", "b") })
			}
			if hasCommand(message, isMergeCommit) {
				survivor.Disk.SetFaults(vfs.Faults{BeforeOperation: delayHotFile})
			}
			return false
		})
		c.MergeAt("m")
		removeFilter()
		c.PutValue("new", "a", "z")
		c.DeleteRange(keyspace.Span{Start: "c", End: "x"})
		c.Sleep(time.Second)
		capture, _ := survivor.GetHost().(recovery.Replicas).CaptureReplica(rangeID)
		if capture.View.Release(); !hasCommandEntry(capture.Checkpoint.Entries, isMergeCommit) {
			t.Fatal("the survivor has applied the merge")
		}
		killNodes(c, c.Nodes[:2]...)
		if err := newClient(c).RecoverRanges(nil); err != nil {
			c.Sleep(time.Minute)
			c.RequireNoError(newClient(c).RecoverRanges(nil))
		}
		c.RequireIntact()
	})
}
