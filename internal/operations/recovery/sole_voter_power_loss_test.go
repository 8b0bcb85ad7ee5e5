package recovery_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
)

// No other log can show that the only voter's disk has its last writes.
func TestKnownIssueRebuiltRangeWaitsAfterPowerLoss(t *testing.T) {
	nodetest.RunKnownIssue(t, newRangeOptions(5), "the rebuilt range serves no reads", func(c *nodetest.Cluster, isRebooted bool) bool {
		survivor := c.Nodes[2]
		moveRange(c, keyspace.SystemKey, c.Nodes[:3]...)
		moveRange(c, "a", c.Nodes[2:]...)
		c.PutValue("value", "a")
		c.Sleep(time.Second)
		killNodes(c, c.Nodes[3:]...)
		c.Sleep(5 * time.Second)
		c.RequireNoError(newClient(c).RecoverRanges(nil))
		if isRebooted {
			c.CutPower(survivor)
		} else {
			c.KillNode(survivor)
		}
		c.StartNode(survivor)
		return string(c.NewRouter().Execute(kv.Request{Kind: kv.KindGet, Key: []byte("a")}, c.Now().Add(30*time.Second)).Value) != "value"
	})
}
