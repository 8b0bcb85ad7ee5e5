package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

// A node starts on an empty directory, as after a failed mount. Its disk returns before, during or after the repair.
func TestUnmountedDiskReturns(t *testing.T) {
	var finalIDs []keyspace.NodeID
	for _, absence := range []time.Duration{0, 600 * time.Millisecond, 1200 * time.Millisecond, time.Minute} {
		nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
			c.SplitAt("b", "c", "d", "e", "f")
			c.PutValue("before", "a", "c", "e")
			member := c.Nodes[0]
			original := member.Disk
			c.CutPower(member)
			member.Disk, member.IsStopAllowed = vfs.NewMemory(c.Process), true
			member.Disk.SetFaults(vfs.Faults{SyncLatency: 50 * time.Millisecond})
			c.StartNode(member)
			c.WaitUntil("the node has joined again", func() bool { return member.GetNodeID() == 4 })
			c.Sleep(absence)
			c.KillNode(member)
			member.Disk = original
			c.StartNode(member)
			c.PutValue("after", "b", "c")
			c.WaitUntil("the cluster is healthy", func() bool {
				if member.Node == nil {
					restartAfterRetirement(c, member)
				}
				return c.GetStatus().GetHealth() == admin.HealthOK
			})
			c.RequireIntact()
			finalIDs = append(finalIDs, member.GetNodeID())
		})
	}
	if !slices.Equal(slices.Compact(finalIDs), []keyspace.NodeID{1, 5}) {
		t.Errorf("the node ended with IDs %v, expected 1 before the repair's end and 5 after it", finalIDs)
	}
}
