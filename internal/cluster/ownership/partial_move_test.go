package ownership_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
)

// This is the remedy of docs/copies.md for stale copies that have run with a node that stayed.
func TestDeletingStaleCopyMarkersCompletesPartialMove(t *testing.T) {
	runWithData(t, func(c *nodetest.Cluster) {
		killNodes(c, c.Nodes...)
		originals, copies := slices.Clone(c.Nodes[1:]), c.CopyCluster(nodetest.CopyOptions{}).Nodes[1:]
		copy(c.Nodes[1:], copies)
		startNodes(c, c.Nodes...)
		c.Sleep(10 * time.Second)
		for _, member := range originals {
			member.IsStopAllowed = true
			c.StartNode(member)
		}
		c.Sleep(10 * time.Second)
		requireStopped(t, "is running at", copies...)

		killNodes(c, originals...)
		for _, member := range copies {
			c.RequireNoError(member.Disk.Remove("STALE_COPY"))
		}
		startNodes(c, copies...)
		if actual := readHotKey(c, time.Minute); actual != "value" {
			t.Fatalf("without the markers, the cluster returns %q, expected the value", actual)
		}
		c.PutValue("new value", "hot")
		c.RequireContents()
	})
}
