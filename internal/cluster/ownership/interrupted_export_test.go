package ownership_test

import (
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/lastcopy"
)

// failExports ends the outage while no export has space, and then restarts the members.
func failExports(t *testing.T, c *nodetest.Cluster, members ...*nodetest.Member) {
	t.Helper()
	for _, member := range members {
		member.IsStopAllowed = true
		member.Disk.SetFaults(vfs.Faults{BeforeOperation: func(operation vfs.Operation, name string) error {
			if operation == vfs.OperationWrite && strings.HasPrefix(name, lastcopy.LostWritesDirectory) {
				return vfs.ErrNoSpace
			}
			return nil
		}})
	}
	c.Bucket.SetFaults(objstore.Faults{})
	c.Sleep(30 * time.Second)
	for _, member := range members {
		if err := member.StopError; err == nil || !strings.Contains(err.Error(), "the next start repeats that") {
			t.Fatalf("%s has the stop error %v, expected a failed export", member.Address, err)
		}
		member.Disk.SetFaults(vfs.Faults{})
	}
	startNodes(c, members...)
	c.Sleep(30 * time.Second)
}

func TestOldDirectoriesRepeatFailedExport(t *testing.T) {
	runWithData(t, func(c *nodetest.Cluster) {
		killNodes(c, c.Nodes...)
		moved := c.CopyCluster(nodetest.CopyOptions{IsIsolated: true})
		startNodes(moved, moved.Nodes...)
		moved.PutValue("new value", "hot")
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		startNodes(c, c.Nodes...)
		c.PutValue("outage", "before split")
		c.SplitAt("b")
		c.PutValue("outage", "a", "right child")
		c.Sleep(time.Second)
		failExports(t, c, c.Nodes...)
		for _, key := range []string{"a", "before split", "right child"} {
			requireExport(t, key, "outage", c.Nodes...)
		}
	})
}

func TestRemovedMajorityRepeatsFailedExport(t *testing.T) {
	runWithData(t, func(c *nodetest.Cluster) {
		lost := isolateMajority(c)
		resumeNodes := pauseNodes(c, lost...)
		c.RequireNoError(recoverRanges(c))
		c.KillNode(c.Nodes[2])
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		resumeNodes()
		response := c.NewRouter().Execute(kv.Request{Kind: kv.KindPut, Key: []byte("lost"), Value: []byte("outage")}, c.GetDeadline())
		c.RequireNoError(response.GetError())
		c.Sleep(5 * time.Second)
		failExports(t, c, lost...)
		requireExport(t, "lost", "outage", lost...)
	})
}
