package recovery_test

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
)

// The right side's leader applies the merge last, so it still leads while the other voters have tombstones.
func TestLeaderOfMergedRangeDoesNotStopRecovery(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
		c.SplitAt("m")
		leftID := moveRange(c, "a", c.Nodes...)
		moveRange(c, "m", c.Nodes[2], c.Nodes[0], c.Nodes[1])
		c.PutValue("value", "a", "z")
		hasCommit := false
		c.AddFilter(func(message nodetest.RaftMessage) bool {
			hasCommit = hasCommit || hasCommand(message, func(c *rangestate.Command) bool { return c.CommitMerge != nil })
			return hasCommit && message.RangeID == leftID && message.To == c.Nodes[2]
		})
		c.MergeAt("m")
		c.RequireNoError(newClient(c).RecoverRanges(nil))
	})
}
