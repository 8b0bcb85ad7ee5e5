package retention_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/storage/expiry"
	"github.com/curlew-grid/tierkv/internal/tiering/quorumclock"
	"github.com/curlew-grid/tierkv/internal/tiering/retention"
)

func TestExpiryPlannedBeforeRuleChangeIsRefused(t *testing.T) {
	for _, isMerged := range []bool{false, true} {
		nodetest.Run(t, nodetest.Options{Settings: []string{"auto_balance=false"}}, func(c *nodetest.Cluster) {
			c.SplitAt("m")
			c.PutValue("v", "a", "m/1")
			c.TierAll()
			c.SetRetention("", time.Hour)
			info := c.ListRanges()[0]
			for _, member := range c.Nodes {
				replica, _ := member.GetHost().GetReplica(info.Descriptor.ID)
				if !replica.IsLeader {
					continue
				}
				dueTime := c.Now().Add(2 * time.Hour).UnixNano()
				segments := c.ReadSystemState().Retention.Rules.ListSegments()
				command := retention.PlanCommand(replica.State, segments, expiry.Timeline{}, quorumclock.Interval{Earliest: dueTime, Latest: dueTime})
				if command.ExpireData == nil {
					t.Fatalf("the planned command is %+v, expected an expiry", command)
				}
				if isMerged {
					c.MergeAt("m")
				}
				c.SetRetention("", time.Duration(expiry.Forever))
				_, _ = member.GetHost().Propose(info.Descriptor.ID, command).Wait(c.GetDeadline())
				c.RequireContents()
				return
			}
			t.Fatal("the range has no leader")
		})
	}
}

func TestRuleChangeAppliesButIsUnknownWithoutQuorum(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.StopRanges(c.ListRanges()[0].Descriptor.ID)
		change := system.ChangeRetention{Change: expiry.Rule{Prefix: "m/", Duration: expiry.Forever}}
		err := retention.ChangeRules(c.Router, change, c.Now().Add(10*time.Second))
		if rules := c.ReadSystemState().Retention.Rules; kv.GetStatus(err) != kv.StatusUnknown || len(rules) != 1 {
			t.Errorf("the change gave error %v and rules %v, expected an unknown outcome and the rule", err, rules)
		}
		c.StopRanges()
		c.RequireNoError(retention.ChangeRules(c.Router, change, c.GetDeadline()))
	})
}
