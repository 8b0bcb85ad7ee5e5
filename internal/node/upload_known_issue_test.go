package node_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/nodetest"
	"github.com/curlew-grid/tierkv/internal/testcheck"
	"github.com/curlew-grid/tierkv/internal/tiering"
	"github.com/curlew-grid/tierkv/internal/vfs"
)

// An upload reads only hot tables, so a sealed memtable must be flushed first.
func TestKnownIssueUploadNeedsSpaceForFlush(t *testing.T) {
	nodetest.Run(t, nodetest.Options{LogLevel: slog.LevelError + 1}, func(c *nodetest.Cluster) {
		putRandomValues(c, "pending", mebibyte)
		for _, member := range c.Nodes {
			// Another process also takes the space of the ballast.
			member.Disk.SetFaults(vfs.Faults{Capacity: 1})
		}
		c.PutValue("the log still has space", "key")
		_, err := tiering.TierSpan(c.Router, keyspace.UserSpan, false, c.Now().Add(30*time.Second))
		testcheck.ExpectFailure(t, err != nil, "the upload fails")
	})
}
