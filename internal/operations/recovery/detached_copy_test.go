package recovery_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
	"github.com/curlew-grid/tierkv/internal/storage/overflow"
)

func countDetachedCopies(member *nodetest.Member) int {
	captures := member.GetHost().(recovery.Replicas).CaptureDetachedCopies(keyspace.UserSpan)
	for _, capture := range captures {
		capture.View.Release()
	}
	return len(captures)
}

// replaceLastCopy makes the survivor miss splits at "m" and "t". It then has the last copy of the middle range, and
// the range of neededKey needs it for a majority.
func replaceLastCopy(c *nodetest.Cluster, neededKey keyspace.Key, isDiskFull bool) (survivor *nodetest.Member) {
	lost, survivor, others := c.Nodes[:2], c.Nodes[2], c.Nodes[3:]
	moveRange(c, keyspace.SystemKey, others...)
	moveRange(c, "a", c.Nodes[:3]...)
	c.PutValue("uploaded", "b", "c", "o", "p")
	publishAll(c)
	c.PutValue("hot", "a", "d", "n", "q")
	c.DeleteRange(keyspace.Span{Start: "c", End: "e"})
	c.DeleteRange(keyspace.Span{Start: "p", End: "s"})
	c.PutValue("last", "e", "r")
	c.Sleep(time.Second)
	reconnect := c.DisconnectNode(survivor)
	c.PauseNode(survivor)
	c.SplitAt("m", "t")
	for _, key := range []keyspace.Key{"a", "z"} {
		if key == neededKey {
			moveRange(c, key, others[0], lost[0], survivor)
		} else {
			moveRange(c, key, others...)
		}
	}
	killNodes(c, lost[0], lost[1], survivor)
	reconnect()
	c.StartNode(survivor)
	if isDiskFull {
		survivor.Disk.SetFaults(vfs.Faults{BeforeOperation: func(operation vfs.Operation, name string) error {
			if operation == vfs.OperationCreate && strings.HasPrefix(name, "tables/") {
				return vfs.ErrNoSpace
			}
			return nil
		}})
		prefix := overflow.GetPrefix(c.ReadSystemState().ClusterID)
		c.WaitUntil("the survivor stores an overflow object", func() bool { return len(c.Bucket.ListObjects(prefix)) > 0 })
		survivor.Disk.SetFaults(vfs.Faults{})
		c.Sleep(10 * time.Second)
	}
	c.PutValue("later", string(neededKey))
	return survivor
}

func TestNeededSnapshotKeepsLastCopy(t *testing.T) {
	for _, neededKey := range []keyspace.Key{"a", "z"} {
		for _, isRestarted := range []bool{false, true} {
			nodetest.Run(t, newRangeOptions(6), func(c *nodetest.Cluster) {
				survivor := replaceLastCopy(c, neededKey, false)
				if c.Sleep(10 * time.Second); isRestarted {
					c.KillNode(survivor)
					c.StartNode(survivor)
					c.PutValue("restarted", string(neededKey))
				}
				c.RequireNoError(newClient(c).RecoverRanges(nil))
				c.RequireContents()
				c.WaitUntil("the detached copy is removed", func() bool { return countDetachedCopies(survivor) == 0 })
			})
		}
	}
}

func TestDetachedCopyIsRemovedOnceItsKeysAreServed(t *testing.T) {
	nodetest.Run(t, newRangeOptions(6), func(c *nodetest.Cluster) {
		survivor := replaceLastCopy(c, "a", false)
		if count := countDetachedCopies(survivor); count != 1 {
			t.Fatalf("the survivor has %d detached copies, expected 1", count)
		}
		c.StartNode(c.Nodes[0])
		c.StartNode(c.Nodes[1])
		c.WaitUntil("the detached copy is removed", func() bool { return countDetachedCopies(survivor) == 0 })
		c.RequireContents()
	})
}

func TestFullDiskKeepsLastCopyInTheBucket(t *testing.T) {
	nodetest.Run(t, newRangeOptions(6), func(c *nodetest.Cluster) {
		replaceLastCopy(c, "a", true)
		c.CollectGarbage()
		recoverUncertainKeys(t, c, recovery.KeepUncertainKeys)
		c.RequireContents()
	})
}

func TestDetachedCopyLeavesAFullDisk(t *testing.T) {
	nodetest.Run(t, newRangeOptions(6), func(c *nodetest.Cluster) {
		survivor := replaceLastCopy(c, "a", false)
		restartSurvivor := func(diskLimit int64) {
			c.KillNode(survivor)
			survivor.DiskLimit = diskLimit
			c.StartNode(survivor)
		}
		restartSurvivor(1)
		c.WaitUntil("the detached copy has no table on the disk", func() bool {
			capture := survivor.GetHost().(recovery.Replicas).CaptureDetachedCopies(keyspace.UserSpan)[0]
			defer capture.View.Release()
			references := capture.View.Hot.GetReferences()
			return len(references) > 0 && !slices.ContainsFunc(references, func(r engine.Reference) bool { return !r.File.IsOverflow() })
		})
		restartSurvivor(0)
		c.CollectGarbage()
		recoverUncertainKeys(t, c, recovery.KeepUncertainKeys)
		c.RequireContents()
	})
}
