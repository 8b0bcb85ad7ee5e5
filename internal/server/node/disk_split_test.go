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
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

// Each split adds checkpoint records, so a series of splits at the disk limit would exceed it (I12).
func TestAutomaticSplitsWaitForDiskSpace(t *testing.T) {
	const limit = 8 * mebibyte
	runWithLoad(t, func(_ int, member *nodetest.Member) { enforceDiskLimit(t, member, limit) }, func(l *diskLoad) {
		l.Bucket.SetFaults(objstore.Faults{IsDown: true})
		l.waitForRefusal()
		l.stopWriters()
		l.SetSetting("split_size", "256KiB")
		l.SetSetting("auto_split", "true")
		l.Sleep(10 * time.Second)
		if count := len(l.ListRanges()); count != rangeCount {
			t.Errorf("the nodes have %d ranges at their disk limit, expected %d as before", count, rangeCount)
		}
		l.Bucket.SetFaults(objstore.Faults{})
		l.startWriters()
		l.WaitUntil("a range splits", func() bool { return len(l.ListRanges()) > rangeCount })
	})
}

func TestManualSplitsStayWithinDiskLimit(t *testing.T) {
	for name, largeNodeCount := range map[string]int{"equal disks": 0, "small minority": 2} {
		t.Run(name, func(t *testing.T) {
			runWithLoad(t, func(nodeIndex int, member *nodetest.Member) {
				limit := int64(8 * mebibyte)
				if nodeIndex < largeNodeCount {
					limit *= 2
				}
				enforceDiskLimit(t, member, limit)
			}, func(l *diskLoad) {
				l.Bucket.SetFaults(objstore.Faults{IsDown: true})
				l.waitForRefusal()
				var key keyspace.Key
				var err error
				for index := 0; err == nil && !t.Failed(); index++ {
					key = keyspace.Key(fmt.Sprintf("%d/%d", index%rangeCount, 1000+index))
					err = admin.SplitKeys(l.Router, []keyspace.Key{key}, l.GetDeadline())
				}
				if kv.GetStatus(err) != kv.StatusDiskLimit {
					t.Errorf("the splits ended with the error %v, expected StatusDiskLimit", err)
				}
				l.Bucket.SetFaults(objstore.Faults{})
				l.WaitUntil("the refused split succeeds", func() bool { return admin.SplitKeys(l.Router, []keyspace.Key{key}, l.GetDeadline()) == nil })
			})
		})
	}
}

const smallFollowerLimit = 3 * mebibyte

// runWithSmallFollower fails if the third node ever exceeds smallFollowerLimit.
func runWithSmallFollower(t *testing.T, test func(c *nodetest.Cluster, follower *nodetest.Member)) {
	testcheck.SkipUnlessLong(t)
	t.Parallel()
	nodetest.Run(t, nodetest.Options{Seed: 1, Settings: []string{"auto_merge=false"}}, func(c *nodetest.Cluster) {
		follower := c.Nodes[2]
		c.KillNode(follower)
		enforceDiskLimit(t, follower, smallFollowerLimit)
		c.StartNode(follower)
		c.WaitUntil("the ballast fits the limit", func() bool { return follower.Disk.GetAllocatedBytes() < smallFollowerLimit/2 })
		test(c, follower)
	})
}

// splitRepeatedly uses boundaries with keySuffix, whose length sets the size of the checkpoints.
func splitRepeatedly(c *nodetest.Cluster, maxSplitCount int, keySuffix string) (err error) {
	for index := 0; index < maxSplitCount && err == nil; index++ {
		err = admin.SplitKeys(c.Router, []keyspace.Key{keyspace.Key(fmt.Sprint(10_000+index) + keySuffix)}, c.GetDeadline())
	}
	return err
}

func TestSplitsStayWithinLimitOfSmallFollower(t *testing.T) {
	runWithSmallFollower(t, func(c *nodetest.Cluster, follower *nodetest.Member) {
		if err := splitRepeatedly(c, 4000, ""); kv.GetStatus(err) != kv.StatusDiskLimit {
			t.Errorf("the splits ended with the error %v, expected StatusDiskLimit", err)
		}
		c.PutValue("value", "10000", "z")
		c.KillNode(follower)
		follower.Disk.SetFaults(vfs.Faults{})
		follower.DiskLimit *= 4
		c.StartNode(follower)
		c.Sleep(5 * time.Second)
		c.SplitAt("z")
		c.RequireContents()
	})
}

func missSplits(c *nodetest.Cluster, follower *nodetest.Member, splitCount int) {
	c.KillNode(follower)
	c.RequireNoError(splitRepeatedly(c, splitCount, drawRandomValue(c, 4000)))
	c.PutValue("value", "10000", "10070x", "10200", "z")
	c.StartNode(follower)
	c.Sleep(30 * time.Second)
}

func TestMissedSplitsStayWithinLimitOfSmallFollower(t *testing.T) {
	runWithSmallFollower(t, func(c *nodetest.Cluster, follower *nodetest.Member) {
		missSplits(c, follower, 300)
		if c.GetStatus().OutOfSpaceCount == 0 {
			t.Error("status reports no replica that is out of space")
		}
		c.KillNode(follower)
		follower.Disk.SetFaults(vfs.Faults{})
		follower.DiskLimit *= 8
		c.StartNode(follower)
		c.WaitUntil("the follower has caught up", func() bool { return c.GetStatus().LaggingCount == 0 })
		c.KillNode(c.Nodes[0])
		c.RequireContents()
	})
}

// The ranges would stop if the follower refused their snapshots.
func TestKnownIssueNeededFollowerExceedsLimitWithMissedSplits(t *testing.T) {
	runWithSmallFollower(t, func(c *nodetest.Cluster, follower *nodetest.Member) {
		missSplits(c, follower, 700)
		follower.Disk.SetFaults(vfs.Faults{})
		c.KillNode(c.Nodes[0])
		c.Sleep(30 * time.Second)
		c.RequireContents()
		testcheck.ExpectFailure(t, follower.Disk.GetAllocatedBytes() > smallFollowerLimit, "the checkpoints that a majority needs take a follower above its disk limit")
	})
}
