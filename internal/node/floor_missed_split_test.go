package node_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/nodetest"
)

// The split and the failure of two voters precede the survey that rules out erased replicas.
func TestRecentPowerLossBlocksNoChildOfFiveVoters(t *testing.T) {
	for name, shouldCrashAgain := range map[string]bool{"in the first boot": false, "after a further crash": true} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, fiveReplicaOptions, func(c *nodetest.Cluster) {
				c.PutValue("stale", "key")
				c.SplitAt("a")
				c.Sleep(5 * time.Second)
				_, followers := splitByLeadership(c)
				rebooted := followers[0]
				c.CutPower(rebooted)
				c.StartNode(rebooted)
				c.Sleep(time.Second)
				if shouldCrashAgain {
					c.KillNode(rebooted)
					c.StartNode(rebooted)
					c.Sleep(time.Second)
				}
				parentID := c.ListRanges()[1].Descriptor.ID
				removeFilter := c.AddFilter(func(m nodetest.RaftMessage) bool { return m.To == rebooted && m.RangeID == parentID })
				c.SplitAt("b")
				c.PutValue("current", "key")
				leaderID := c.ListRanges()[2].Leader
				for _, member := range c.Nodes {
					if member == followers[1] || member.GetNodeID() == leaderID {
						c.KillNode(member)
					}
				}
				// The child's vote requests arrive before the split.
				c.Sleep(2 * time.Second)
				removeFilter()
				if value := readValue(c); value != "current" {
					t.Fatalf("three of five voters return %q, expected the last put", value)
				}
			})
		})
	}
}
