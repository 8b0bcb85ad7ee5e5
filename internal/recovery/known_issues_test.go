package recovery_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/nodetest"
)

// The survivor misses a split at "m", and then has the last copy of the right half.
func TestKnownIssueNeededSnapshotReplacesLastCopy(t *testing.T) {
	nodetest.RunKnownIssue(t, newRangeOptions(6), "the recovered right half lacks its key", func(c *nodetest.Cluster, isSurvivorNeeded bool) bool {
		lost, survivor, others := c.Nodes[:2], c.Nodes[2], c.Nodes[3:]
		moveRange(c, keyspace.SystemKey, others...)
		moveRange(c, "a", c.Nodes[:3]...)
		c.PutValue("value", "a", "n")
		c.Sleep(time.Second)
		reconnect := c.DisconnectNode(survivor)
		c.PauseNode(survivor)
		c.SplitAt("m")
		if isSurvivorNeeded {
			moveRange(c, "a", others[0], lost[0], survivor)
		} else {
			moveRange(c, "a", others[0], others[1], survivor)
		}
		killNodes(c, lost[0], lost[1], survivor)
		reconnect()
		c.StartNode(survivor)
		c.PutValue("later", "a")
		c.RequireNoError(newClient(c).RecoverRanges(nil))
		return string(c.GetKey("n").Value) != "value"
	})
}
