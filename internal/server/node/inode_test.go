package node_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/server/node"
	"github.com/curlew-grid/tierkv/internal/storage/ballast"
)

// exhaustInodes acts as another process that takes every free inode. As on a real file system, existing names need none.
func exhaustInodes(member *nodetest.Member) {
	member.Disk.SetFaults(vfs.Faults{BeforeOperation: func(operation vfs.Operation, name string) error {
		if operation != vfs.OperationCreate {
			return nil
		} else if _, err := member.Disk.GetFileStatus(name); err == nil {
			return nil
		}
		return vfs.ErrNoSpace
	}})
}

func TestRestartNeedsNoFreeInode(t *testing.T) {
	nodetest.Run(t, nodetest.Options{LogLevel: slog.LevelError}, func(c *nodetest.Cluster) {
		c.PutValue("value", "key")
		for restartIndex := range 10 {
			for _, member := range c.Nodes {
				if exhaustInodes(member); restartIndex%2 == 0 {
					c.KillNode(member)
				} else {
					c.CutPower(member)
				}
			}
			for _, member := range c.Nodes {
				// A start that waits for an inode would block this task.
				c.Go(func() { c.StartNode(member) })
			}
			if value := readValue(c); value != "value" {
				t.Fatalf("the get after restart %d returned %q", restartIndex, value)
			}
			c.WaitUntil("all nodes run", func() bool { return c.Nodes[0].Node != nil && c.Nodes[1].Node != nil && c.Nodes[2].Node != nil })
		}
		for _, member := range c.Nodes {
			member.Disk.SetFaults(vfs.Faults{})
		}
		c.WaitUntil("writes resume", func() bool { return !c.Nodes[0].GetHost().GetNodeLoad().IsAtDiskLimit })
		c.PutValue("later", "key")
		c.RequireIntact()
	})
}

// readAfterRestartWithoutInodes removes names from the disks of the stopped nodes.
func readAfterRestartWithoutInodes(c *nodetest.Cluster, names ...string) string {
	c.PutValue("value", "key")
	c.SplitAt("m")
	c.Sleep(time.Second)
	for _, member := range c.Nodes {
		c.KillNode(member)
		for _, name := range names {
			c.RequireNoError(member.Disk.RemoveAll(name))
		}
		exhaustInodes(member)
		c.RequireNoError(node.ClaimDirectory(member.Disk))
	}
	for _, member := range c.Nodes {
		c.Go(func() { c.StartNode(member) })
	}
	return readValue(c)
}

func TestRestartNeedsNoInodeForMissingDirectory(t *testing.T) {
	for _, name := range []string{"tables", "tables-links", "wal", "wal-links", "checkpoints", "checkpoints-links", "cache", "TIERKV"} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, nodetest.Options{LogLevel: slog.LevelError}, func(c *nodetest.Cluster) {
				if value := readAfterRestartWithoutInodes(c, name); value != "value" {
					t.Errorf("the get returned %q", value)
				}
			})
		})
	}
}

// Earlier releases reserve no inodes.
func TestKnownIssueUpgradeNeedsFreeInodes(t *testing.T) {
	nodetest.RunKnownIssue(t, nodetest.Options{LogLevel: slog.LevelError}, "no node serves", func(c *nodetest.Cluster, isUpgrade bool) bool {
		var names []string
		if isUpgrade {
			names = []string{ballast.InodeDirectory}
		}
		return readAfterRestartWithoutInodes(c, names...) != "value"
	})
}
