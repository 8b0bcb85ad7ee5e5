package multiraft_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
)

func TestRestartedNodeAtEvictionLevelIsNotFull(t *testing.T) {
	runCluster(t, nodetest.Options{Tuning: fastFlush}, func(c testCluster) {
		member := c.Nodes[2]
		c.KillNode(member)
		member.DiskLimit = 16 << 20
		c.StartNode(member)
		// The tables' size cycles below the eviction level.
		for round := range 24 {
			c.putBulk(fmt.Sprint(round), bulkKeyCount/4)
			c.TierAll()
			c.Sleep(10 * time.Second)
			c.KillNode(member)
			if c.StartNode(member); member.GetHost().GetNodeLoad().IsAtDiskLimit {
				t.Fatalf("in round %d, the node reports that its disk is full, although its tables are uploaded", round)
			}
			c.WaitUntil("the node is ready", member.IsReady)
		}
	})
}
