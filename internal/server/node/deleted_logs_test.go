package node_test

import (
	"errors"
	"path"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

func TestDeletedLogsSurviveCrashOfAllNodes(t *testing.T) {
	removeFile := func(disk vfs.FS, name string) error {
		return errors.Join(disk.Remove(name), disk.SyncDirectory(path.Dir(name)))
	}
	for name, test := range map[string]struct {
		prefix, suffix string
		stopNode       func(*nodetest.Cluster, *nodetest.Member)
	}{
		"WAL and kill":            {"wal/", "", (*nodetest.Cluster).KillNode},
		"checkpoints and kill":    {"checkpoints/", "", (*nodetest.Cluster).KillNode},
		"segments and power loss": {"", ".log", (*nodetest.Cluster).CutPower},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
				c.PutValue("before", "a")
				c.Sleep(time.Second)
				cleanFiles(c, test.prefix, test.suffix, removeFile)
				c.PutValue("after", "b")
				for _, member := range c.Nodes {
					test.stopNode(c, member)
				}
				for _, member := range c.Nodes {
					c.StartNode(member)
				}
				c.RequireIntact()
			})
		})
	}
}

func TestDeletedTablesSurviveCrashOfAllNodes(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		// A split writes a table on every replica.
		c.PutValue("flushed", "a", "c")
		c.SplitAt("b")
		c.Sleep(time.Second)
		for _, member := range c.Nodes {
			c.CutPower(member)
			c.RequireNoError(member.Disk.RemoveAll("tables"))
		}
		for _, member := range c.Nodes {
			c.StartNode(member)
		}
		c.RequireIntact()
	})
}
