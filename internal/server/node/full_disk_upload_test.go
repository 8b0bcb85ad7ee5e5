package node_test

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

// fillAllDisks leaves no free block. Only the logs, which use the ballast, can still grow.
func fillAllDisks(c *nodetest.Cluster) {
	const capacity = 64 * mebibyte
	for _, member := range c.Nodes {
		member.Disk.SetFaults(vfs.Faults{Capacity: capacity})
	}
	// The ballast follows the capacity.
	c.Sleep(time.Second)
	for _, member := range c.Nodes {
		allocateFreeSpace(c, member, capacity)
	}
}

func allocateFreeSpace(c *nodetest.Cluster, member *nodetest.Member, capacity int64) {
	member.Disk.SetFaults(vfs.Faults{Capacity: capacity})
	file, err := member.Disk.Create("other-process")
	c.RequireNoError(err)
	c.RequireNoError(errors.Join(file.Allocate(capacity-member.Disk.GetAllocatedBytes()), file.Sync(), member.Disk.SyncDirectory(".")))
}

func TestUploadNeedsNoSpaceForFlush(t *testing.T) {
	nodetest.Run(t, nodetest.Options{LogLevel: slog.LevelError + 1}, func(c *nodetest.Cluster) {
		putRandomValues(c, "pending", mebibyte)
		fillAllDisks(c)
		_, err := tiering.TierSpan(c.Router, keyspace.UserSpan, false, c.Now().Add(30*time.Second))
		c.RequireNoError(err)
		c.EvictAll()
		c.RequireContents()
	})
}

func TestFullDisksEvictTablesBelowUnflushedMemtables(t *testing.T) {
	nodetest.Run(t, nodetest.Options{LogLevel: slog.LevelError + 1}, func(c *nodetest.Cluster) {
		putRandomValues(c, "flushed", mebibyte)
		c.SplitAt("m")
		putRandomValues(c, "applied", mebibyte)
		fillAllDisks(c)
		c.TierAll()
		c.WaitUntil("all tables are evicted", func() bool { return c.SumMetric("tierkv_engine_live_bytes") == 0 })
		for _, member := range c.Nodes {
			c.CutPower(member)
		}
		for _, member := range c.Nodes {
			c.StartNode(member)
		}
		c.RequireContents()
	})
}
