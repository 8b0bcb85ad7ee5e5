package recovery_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
)

// mergeOnFullDisk fails the hot files of survivor from the commit of a merge on, until *isFull is cleared.
func mergeOnFullDisk(c *nodetest.Cluster, survivor *nodetest.Member, isFull *bool) {
	failHotFile := func(operation vfs.Operation, name string) error {
		if *isFull && operation == vfs.OperationCreate && strings.Contains(name, "hot") {
			return vfs.ErrNoSpace
		}
		return nil
	}
	defer c.AddFilter(func(message nodetest.RaftMessage) bool {
		if message.To == survivor && hasCommand(message, func(command *rangestate.Command) bool { return command.PrepareMerge != nil }) {
			c.Go(func() { c.PutValue("old", "b") })
		}
		if hasCommand(message, isMergeCommit) {
			survivor.Disk.SetFaults(vfs.Faults{BeforeOperation: failHotFile})
		}
		return false
	})()
	c.MergeAt("m")
}

// A follower with a full disk accepts no puts, but it accepts the range deletion. It flushes to the bucket if that is up.
func TestRecoveryKeepsEntriesAfterMergeOnFullDisk(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for variant := range 4 {
		shouldRestart, isBucketDown := variant&1 != 0, variant&2 != 0
		t.Run(fmt.Sprintf("restart %t, outage %t", shouldRestart, isBucketDown), func(t *testing.T) {
			runWithSeparateSystemRange(t, version.Cluster, func(c *nodetest.Cluster, rangeID keyspace.RangeID) {
				survivor, isFull := c.Nodes[2], true
				c.SplitAt("m")
				c.PutValue("old", "a", "d", "n", "z")
				c.Bucket.SetFaults(objstore.Faults{IsDown: isBucketDown})
				mergeOnFullDisk(c, survivor, &isFull)
				c.DeleteRange(keyspace.Span{Start: "c", End: "x"})
				c.Sleep(time.Second)
				capture, _ := survivor.GetHost().(recovery.Replicas).CaptureReplica(rangeID)
				if capture.View.Release(); hasCommandEntry(capture.Checkpoint.Entries, isMergeCommit) != isBucketDown {
					t.Errorf("the survivor has %d unapplied entries, expected the merge among them only in an outage", len(capture.Checkpoint.Entries))
				}
				if killNodes(c, c.Nodes[:2]...); shouldRestart {
					c.KillNode(survivor)
					c.StartNode(survivor)
				}
				c.Bucket.SetFaults(objstore.Faults{})
				err := newClient(c).RecoverRanges(nil)
				if isFull = false; err != nil {
					c.Sleep(time.Minute)
					c.RequireNoError(newClient(c).RecoverRanges(nil))
				}
				c.RequireIntact()
			})
		})
	}
}
