package telemetry_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/telemetry"
)

func TestRelayedWritesCountOnce(t *testing.T) {
	const writeCount = 1000
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.SplitAt("2", "4", "6", "8")
		c.Sleep(20 * time.Second)
		leaderID := c.ListRanges()[0].Leader
		c.KillNode(c.Nodes[slices.IndexFunc(c.Nodes, func(member *nodetest.Member) bool { return member.GetNodeID() == leaderID })])
		for index := range writeCount {
			c.Go(func() {
				c.Router.Execute(kv.Request{Kind: kv.KindPut, Key: fmt.Append(nil, index%10, index)}, c.GetDeadline())
			})
			c.Sleep(10 * time.Millisecond)
		}
		total, _ := sumActivity(c)
		if count := total.Latencies[telemetry.ClassWrite].CountRequests(); count > writeCount || count < writeCount*9/10 {
			t.Errorf("%d writes were counted, expected %d or slightly fewer", count, writeCount)
		}
	})
}
