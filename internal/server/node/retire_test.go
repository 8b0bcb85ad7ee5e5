package node_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/settings"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/server/node"
	"github.com/curlew-grid/tierkv/internal/server/retirement"
)

func hasFiles(member *nodetest.Member, prefix string) bool {
	return slices.ContainsFunc(member.Disk.ListFiles(), func(file vfs.FileInfo) bool {
		return strings.HasPrefix(file.Name, prefix)
	})
}

// restartWithoutCheckpoints starts a stopped node without its checkpoints, and again once it has noticed the loss.
func restartWithoutCheckpoints(c *nodetest.Cluster, member *nodetest.Member) {
	c.RequireNoError(member.Disk.RemoveAll("checkpoints"))
	c.RequireNoError(member.Disk.RemoveAll("checkpoints-links"))
	member.IsStopAllowed = true
	c.StartNode(member)
	restartAfterRetirement(c, member)
}

func restartAfterRetirement(c *nodetest.Cluster, member *nodetest.Member) {
	c.WaitUntil("the node ID is retired", func() bool {
		return member.Node == nil && errors.Is(member.StopError, node.ErrRetired)
	})
	c.StartNode(member)
}

func TestRetirementWaitsForMajority(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.PutValue("value", "key")
		damaged, absent := c.Nodes[0], c.Nodes[1]
		c.KillNode(damaged)
		c.PauseNode(absent)
		restartWithoutCheckpoints(c, damaged)
		c.Sleep(time.Minute)
		if !hasFiles(damaged, "wal/") || !strings.Contains(damaged.DescribeWait(), "keeps its files") {
			t.Fatalf("the node has files %v and reports %q", damaged.Disk.ListFiles(), damaged.DescribeWait())
		}
		c.ResumeNode(absent)
		c.WaitUntil("the node has rejoined and deleted its old files", func() bool {
			return damaged.GetNodeID() == 4 && !hasFiles(damaged, "retired/")
		})
		c.RequireIntact()
	})
}

func TestRetiredNodeRefusesInit(t *testing.T) {
	nodetest.Run(t, nodetest.Options{NodeCount: 1, Settings: []string{"replicas=1"}}, func(c *nodetest.Cluster) {
		member := c.Nodes[0]
		c.KillNode(member)
		restartWithoutCheckpoints(c, member)
		requireRefusal := func(keptPrefix string) {
			t.Helper()
			_, err := admin.Initialize(c.NewRouter(), member.Address, settings.GetDefaults(), c.GetDeadline())
			c.Sleep(time.Minute)
			if err == nil || strings.Contains(member.DescribeWait(), "init") || !hasFiles(member, keptPrefix) {
				t.Fatalf("init returned %v; the node reports %q and has files %v",
					err, member.DescribeWait(), member.Disk.ListFiles())
			}
		}
		requireRefusal("wal/")

		// The previous release set the files aside at once.
		c.KillNode(member)
		pending, err := retirement.FindPending(member.Disk)
		c.RequireNoError(err)
		c.RequireNoError(pending.SetAsideFiles(member.Disk, []string{"checkpoints", "checkpoints-links", "wal", "wal-links", "tables"}))
		c.StartNode(member)
		requireRefusal("retired/")
	})
}

func TestRetiredFilesOfAnotherClusterAreKept(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		member := c.Nodes[0]
		c.KillNode(member)
		c.RequireNoError(retirement.RecordOwner(member.Disk, retirement.Owner{ClusterID: keyspace.ClusterID{1}, NodeID: 1}))
		c.RequireNoError(retirement.BeginRetirement(member.Disk, "other", node.ErrRetired))
		pending, err := retirement.FindPending(member.Disk)
		c.RequireNoError(err)
		c.RequireNoError(pending.SetAsideFiles(member.Disk, []string{"checkpoints", "checkpoints-links", "wal", "wal-links", "tables"}))
		c.StartNode(member)
		c.RequireNoError(admin.WaitUntilReady(c.Router, 3, c.GetDeadline()))
		c.Sleep(time.Minute)
		if !hasFiles(member, "retired/other/wal/") {
			t.Errorf("the node has only the files %v", member.Disk.ListFiles())
		}
	})
}

// An interrupted restore leaves old checkpoints beside a current WAL, whose position satisfies every witness.
func TestRestoredCheckpointsRetireNode(t *testing.T) {
	options := nodetest.Options{NodeCount: 1, Settings: []string{"replicas=1"}}
	options.Tuning.Raft.WALSegmentSize, options.Tuning.Raft.MemtableBudget = 1, 1
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		member := c.Nodes[0]
		c.Sleep(10 * time.Second)
		diskCopy := member.Disk.Clone()
		c.PutValue("value", "key")
		c.Sleep(10 * time.Second)
		c.KillNode(member)
		// The links would give the start the current checkpoints.
		c.RequireNoError(member.Disk.RemoveAll("checkpoints-links"))
		for _, file := range diskCopy.ListFiles() {
			if strings.HasPrefix(file.Name, "checkpoints/") {
				content, err := vfs.ReadFile(diskCopy, file.Name)
				c.RequireNoError(errors.Join(err, vfs.ReplaceFile(member.Disk, file.Name, content)))
			}
		}
		member.IsStopAllowed = true
		c.StartNode(member)
		if requireUnavailable(t, c); !errors.Is(member.StopError, node.ErrRetired) {
			t.Errorf("the node stopped with error %v, expected ErrRetired", member.StopError)
		}
	})
}

// This is the procedure of docs/failure-detection.md for a majority that exists only as old copies.
func TestOperatorCanServeFromRetiredCopy(t *testing.T) {
	nodetest.Run(t, nodetest.Options{NodeCount: 1, Settings: []string{"replicas=1"}}, func(c *nodetest.Cluster) {
		member := c.Nodes[0]
		c.PutValue("value", "key")
		c.KillNode(member)
		diskCopy := member.Disk.Clone()
		c.StartNode(member)
		c.Sleep(time.Minute)
		c.KillNode(member)
		member.Disk, member.IsStopAllowed = diskCopy, true
		c.StartNode(member)
		restartAfterRetirement(c, member)
		requireUnavailable(t, c)

		// The retirement outlives every witness of the rollback.
		c.CutPower(member)
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		c.StartNode(member)
		if requireUnavailable(t, c); member.GetNodeID() != 0 {
			t.Fatalf("the retired copy runs as node %d", member.GetNodeID())
		}
		c.Bucket.SetFaults(objstore.Faults{})

		c.KillNode(member)
		c.RequireNoError(member.Disk.Remove("RETIRED"))
		for _, object := range c.Bucket.ListObjects("") {
			if strings.HasPrefix(object.Name, "nodes/") || strings.HasSuffix(object.Name, "/owner") {
				c.RequireNoError(c.Bucket.Delete([]string{object.Name}, c.GetDeadline()))
			}
		}
		c.StartNode(member)
		c.RequireNoError(admin.ConfirmDisks(c.Router, []keyspace.NodeID{1}, true, c.GetDeadline()))
		c.Sleep(time.Minute)
		c.RequireContents()
	})
}
