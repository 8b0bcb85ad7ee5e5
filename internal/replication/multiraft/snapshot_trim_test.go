package multiraft_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

func TestConcurrentMovesAfterASplitWaitForTrimSpace(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	const rangeCount, valueSize, sentMetric = 24, 512 << 10, "tierkv_snapshot_sent_bytes_total"
	runCluster(t, nodetest.Options{NodeCount: 4}, func(c testCluster) {
		for _, member := range c.Nodes {
			c.KillNode(member)
			member.DiskLimit = 64 << 20
			c.StartNode(member)
			c.WaitUntil("the node is ready", member.IsReady)
		}
		keys, boundaries := listRangeKeys(rangeCount)
		c.PutValue(newRandomValue(valueSize), keys...)
		c.SplitAt(boundaries...)
		from, to, sentBytes := c.findFollower().GetNodeID(), c.listSpareNodes(leftKey)[0], c.SumMetric(sentMetric)
		// The latency makes the trims overlap.
		for _, member := range c.Nodes {
			member.Disk.SetFaults(vfs.Faults{SyncLatency: 20 * time.Millisecond})
		}
		c.RequireNoError(sched.RunParallel(c, len(boundaries), len(boundaries), func(index int) error {
			return c.changeReplicas(boundaries[index], c.planMove(boundaries[index], from, to))
		}))
		if addedBytes := c.SumMetric(sentMetric) - sentBytes; addedBytes > 2*rangeCount*valueSize {
			t.Errorf("the moves sent %v bytes for %d bytes of values", addedBytes, rangeCount*valueSize)
		}
	})
}
