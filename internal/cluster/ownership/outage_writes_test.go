package ownership_test

import (
	"fmt"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/cluster/ownership"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/lastcopy"
)

func requireExport(t *testing.T, key, value string, members ...*nodetest.Member) {
	t.Helper()
	for _, member := range members {
		var lines []byte
		names, _ := member.Disk.ListDirectory(lastcopy.LostWritesDirectory)
		for _, name := range names {
			data, _ := vfs.ReadFile(member.Disk, path.Join(lastcopy.LostWritesDirectory, name))
			lines = append(lines, data...)
		}
		if expected := fmt.Sprintf(`{"key_hex":"%x","value_hex":"%x","lost":true}`, key, value); !strings.Contains(string(lines), expected) {
			t.Errorf("%s has exported %q, expected the line %s", member.Address, lines, expected)
		}
	}
}

func TestFaultModelLimitOldDirectoriesServeWithoutBucket(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		runWithData(t, func(c *nodetest.Cluster) {
			killNodes(c, c.Nodes...)
			moved := c.CopyCluster(nodetest.CopyOptions{IsIsolated: true})
			startNodes(moved, moved.Nodes...)
			moved.PutValue("new value", "hot")
			c.Bucket.SetFaults(objstore.Faults{IsDown: true})
			for _, member := range c.Nodes {
				member.IsStopAllowed = true
			}
			startNodes(c, c.Nodes...)
			c.PutValue("outage", "lost")
			if c.Sleep(5 * time.Second); isRestarted {
				killNodes(c, c.Nodes...)
			}
			if c.Bucket.SetFaults(objstore.Faults{}); isRestarted {
				startNodes(c, c.Nodes...)
			}
			c.Sleep(20 * time.Second)
			requireStopped(t, lastcopy.LostWritesDirectory, c.Nodes...)
			requireExport(t, "lost", "outage", c.Nodes...)
			moved.RequireIntact()
		})
	}
}

func TestOldDirectoryFindsLateRecordOfItsMove(t *testing.T) {
	runWithData(t, func(c *nodetest.Cluster) {
		old, ownerName := c.Nodes[0], ownership.GetObjectName(c.ReadSystemState().ClusterID)
		killNodes(c, c.Nodes...)
		moved := c.CopyCluster(nodetest.CopyOptions{IsIsolated: true})
		old.IsStopAllowed = true
		startNodes(moved, moved.Nodes...)
		moved.PutValue("new value", "hot")
		c.Sleep(5 * time.Second)
		killNodes(moved, moved.Nodes...)
		// The first listing finds no evidence of the move.
		var moveNames []string
		for _, object := range c.Bucket.ListObjects("nodes/") {
			c.RequireNoError(c.Bucket.Delete([]string{object.Name}, c.GetDeadline()))
			if strings.Contains(object.Name, "/move-") {
				moveNames = append(moveNames, object.Name)
			}
		}
		c.RequireNoError(c.Bucket.Delete([]string{ownerName}, c.GetDeadline()))
		c.StartNode(old)
		c.Sleep(5 * time.Second)
		c.RequireNoError(old.StopError)
		for _, name := range moveNames {
			c.RequireNoError(c.Bucket.Put(name, []byte{0}, c.GetDeadline()))
		}
		c.Sleep(20 * time.Second)
		requireStopped(t, "has continued at another location", old)
	})
}

func TestRemovedMajorityExportsItsWrites(t *testing.T) {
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
		c.Bucket.SetFaults(objstore.Faults{})
		c.Sleep(30 * time.Second)
		requireExport(t, "lost", "outage", lost...)
		_, err := vfs.ReadFile(lost[0].Disk, "ROLLBACK")
		c.RequireNoError(err)
	})
}
