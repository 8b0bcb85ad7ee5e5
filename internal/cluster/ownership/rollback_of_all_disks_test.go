package ownership_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// Snapshots of all disks on rebooted machines serve during an outage, as after a power loss. They stop at its end.
func TestFaultModelLimitRollbackOfAllDisksWithoutOwnerRecord(t *testing.T) {
	runWithData(t, func(c *nodetest.Cluster) {
		ownerName := getOwnerName(c)
		restored := c.CopyCluster(nodetest.CopyOptions{IsIsolated: true, KeepsAddresses: true})
		c.PutValue("current", "hot")
		c.Sleep(10 * time.Second)
		killNodes(c, c.Nodes...)
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		startNodes(restored, restored.Nodes...)
		restored.PutValue("outage", "lost")
		c.Bucket.SetFaults(objstore.Faults{})
		c.Sleep(10 * time.Second)
		requireStopped(t, ownerName, restored.Nodes...)
		requireExport(t, "lost", "outage", restored.Nodes...)

		startNodes(c, c.Nodes...)
		requireOwner(t, c)
	})
}

// rollBackShortRun returns all disks to their state before a run that overwrites "hot" and stores no token.
// The first rebootCount machines also lose their records.
func rollBackShortRun(c *nodetest.Cluster, faults objstore.Faults, rebootCount int) {
	snapshots := c.CopyCluster(nodetest.CopyOptions{})
	killNodes(c, c.Nodes...)
	c.Bucket.SetFaults(faults)
	startNodes(c, c.Nodes...)
	c.PutValue("current", "hot")
	killNodes(c, c.Nodes...)
	cutPower(c, c.Nodes[:rebootCount]...)
	c.Bucket.SetFaults(objstore.Faults{})
	for index, member := range c.Nodes {
		member.Disk, member.IsStopAllowed = snapshots.Nodes[index].Disk, true
	}
}

func TestOneMachineRecordStopsRollbackOfAllDisks(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for name, test := range map[string]struct {
		rebootCount  int
		isBucketDown bool
	}{
		"all records": {}, "all records in an outage": {isBucketDown: true},
		"one record": {rebootCount: 2}, "one record in an outage": {rebootCount: 2, isBucketDown: true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithData(t, func(c *nodetest.Cluster) {
				rollBackShortRun(c, objstore.Faults{IsDown: true}, test.rebootCount)
				c.Bucket.SetFaults(objstore.Faults{IsDown: test.isBucketDown})
				startNodes(c, c.Nodes...)
				requireNoStaleRead(t, c)

				c.RequireNoError(admin.ConfirmDisks(c.Router, []keyspace.NodeID{1, 2, 3}, true, c.GetDeadline()))
				c.PutValue("confirmed", "hot")
			})
		})
	}
}

func TestClaimsStopRollbackOfAllDisks(t *testing.T) {
	runWithData(t, func(c *nodetest.Cluster) {
		rollBackShortRun(c, objstore.Faults{}, len(c.Nodes))
		startNodes(c, c.Nodes...)
		requireNoStaleRead(t, c)
	})
}

// copyBeforeOverwrite returns a stopped copy at the same addresses, in which "hot" is "stale".
func copyBeforeOverwrite(c *nodetest.Cluster) *nodetest.Cluster {
	c.PutValue("stale", "hot")
	c.Sleep(3 * time.Second)
	copied := c.CopyCluster(nodetest.CopyOptions{IsIsolated: true, KeepsAddresses: true})
	c.PutValue("current", "hot")
	c.Sleep(10 * time.Second)
	return copied
}
