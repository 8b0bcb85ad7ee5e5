package node_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/memorybudget"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/multiraft"
	"github.com/curlew-grid/tierkv/internal/server/node"
)

func TestSnapshotFlushesMemtablesWhoseCopyDoesNotFitTheBudget(t *testing.T) {
	const softLimit, dataSize = 1 << 30, 4 << 20
	for _, isExhausted := range []bool{false, true} {
		budget := memorybudget.New(sched.NewReal(), softLimit)
		options := nodetest.Options{NodeCount: 3, MemoryBudget: budget, Tuning: node.Tuning{Raft: multiraft.Tuning{LogBudget: 1}}}
		nodetest.Run(t, options, func(c *nodetest.Cluster) {
			receiver := c.Nodes[2]
			c.KillNode(receiver)
			putRandomValues(c, "bulk", dataSize)
			c.Sleep(20 * time.Second)
			if isExhausted {
				budget.NewAccount(1, 0).Add(softLimit)
			}
			flushedSize, sentSize := c.SumMetric("tierkv_flush_bytes_total"), c.SumMetric("tierkv_snapshot_sent_bytes_total")
			c.StartNode(receiver)
			c.WaitUntil("the snapshot is sent", func() bool { return c.SumMetric("tierkv_snapshot_sent_bytes_total") > sentSize+dataSize/2 })
			if size := c.SumMetric("tierkv_flush_bytes_total") - flushedSize; size > dataSize/2 != isExhausted {
				t.Errorf("%.0f bytes were flushed while isExhausted is %t", size, isExhausted)
			}
			c.RequireContents()
		})
	}
}
