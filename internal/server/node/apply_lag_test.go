package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// A follower acknowledges a range deletion with one sync and applies it with several, so a slow one falls behind unless the leader waits.
func TestFailoverIsQuickAfterRangeDeletionsOnSlowFollowers(t *testing.T) {
	const loadDuration, maxStall = 10 * time.Second, 2 * time.Second
	nodetest.Run(t, nodetest.Options{Settings: []string{"auto_balance=false"}}, func(c *nodetest.Cluster) {
		c.PutValue("first", "key")
		route, err := router.CallRange(c.Router, nodeapi.DescribeRange, "key", kv.Empty{}, c.GetDeadline())
		c.RequireNoError(err)
		var leader *nodetest.Member
		for _, member := range c.Nodes {
			if member.GetNodeID() == route.Leader {
				leader = member
			} else {
				member.Disk.SetFaults(vfs.Faults{SyncLatency: 20 * time.Millisecond})
			}
		}
		deletionCount := 0
		for endTime := c.Now().Add(loadDuration); c.Now().Before(endTime); deletionCount++ {
			c.PutValue("value", fmt.Sprint("erased/", deletionCount))
			c.DeleteRange(keyspace.NewPrefixSpan("erased/"))
		}
		c.KillNode(leader)
		startTime := c.Now()
		c.PutValue("second", "key")
		if stall := c.Now().Sub(startTime); stall > maxStall {
			t.Errorf("after %d range deletions, the first put after a failover took %v, expected at most %v", deletionCount, stall, maxStall)
		}
	})
}
