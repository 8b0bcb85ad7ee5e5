package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
)

func TestFullDiskKeepsMoreOfTheRangesThatItLeads(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		for _, member := range c.Nodes {
			c.KillNode(member)
			member.DiskLimit = 8 * mebibyte
			c.StartNode(member)
		}
		prefixes := []keyspace.Key{"a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"}
		c.SplitAt(prefixes[1:]...)
		c.Sleep(time.Minute)
		var leaderBytes, followerBytes int64
		for round := range 48 {
			for _, prefix := range prefixes {
				c.PutValue(drawRandomValue(c, 32<<10), fmt.Sprint(string(prefix), round))
			}
			c.TierAll()
			c.Sleep(time.Second)
			// The ratio of a single round depends on how long ago each node evicted.
			if round < 24 {
				continue
			}
			for _, member := range c.Nodes {
				for _, replica := range member.Node.GetHost().ListReplicas() {
					if replica.IsLeader {
						leaderBytes += replica.HotBytes
					} else {
						followerBytes += replica.HotBytes / 2
					}
				}
			}
		}
		// Age ratios of 4, 8 and 16 give about 3.2, 5.5 and 8.7.
		if leaderBytes < 4*followerBytes || leaderBytes > 6*followerBytes {
			t.Errorf("leaders hold %d hot bytes and a set of followers %d, expected a ratio of 4 to 6", leaderBytes, followerBytes)
		}
		c.RequireContents()
	})
}

// Whether a half of a split refers to a table depends on when each replica flushed, so no upload need ever cover it.
func TestFollowerDropsEmptyReferencesThatItsLeaderLacks(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Settings: []string{"auto_balance=false"}}, func(c *nodetest.Cluster) {
		follower := c.Nodes[2]
		c.KillNode(follower)
		follower.DiskLimit = 8 * mebibyte // which limits its memtables
		c.StartNode(follower)
		c.Sleep(5 * time.Second)
		putRandomValues(c, "right/", 2*mebibyte)
		c.Sleep(2 * time.Second)
		c.SplitAt("middle")
		c.Sleep(10 * time.Second)
		for _, replica := range follower.Node.GetHost().ListReplicas() {
			if replica.State.Descriptor.Span.End == "middle" && (replica.IsLeader || replica.HotBytes > 0) {
				t.Errorf("the empty half has %d hot bytes (leader: %t), expected a follower with none", replica.HotBytes, replica.IsLeader)
			}
		}
		c.RequireContents()
	})
}
