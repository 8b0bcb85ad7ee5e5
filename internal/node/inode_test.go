package node_test

import (
	"log/slog"
	"testing"

	"github.com/curlew-grid/tierkv/internal/nodetest"
	"github.com/curlew-grid/tierkv/internal/vfs"
)

// exhaustInodes acts as another process that takes every free inode. As on a real file system, existing names need none.
func exhaustInodes(member *nodetest.Member) {
	member.Disk.SetFaults(vfs.Faults{BeforeOperation: func(operation vfs.Operation, name string) error {
		if operation != vfs.OperationCreate || hasFiles(member, name) {
			return nil
		} else if _, err := member.Disk.ListDirectory(name); err == nil {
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
