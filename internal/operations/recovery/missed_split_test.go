package recovery_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
)

// The survivor misses a split at "m", and then has the last copy of the right half. News of the left half must not destroy it.
func TestSurvivorThatMissedSplitKeepsRightHalf(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for name, test := range map[string]struct {
		isMember, isMerged, isAddedAgain bool
		leaderChangeCount                int
	}{
		"removed":             {},
		"added again":         {isAddedAgain: true},
		"merged":              {isMerged: true},
		"narrower snapshot":   {isMember: true},
		"new leader":          {isMember: true, leaderChangeCount: 1},
		"several new leaders": {isMember: true, leaderChangeCount: 4},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, newRangeOptions(6), func(c *nodetest.Cluster) {
				lost, survivor, others := c.Nodes[:2], c.Nodes[2], c.Nodes[3:]
				c.SplitAt("c")
				moveRange(c, keyspace.SystemKey, others...)
				moveRange(c, "a", others...)
				moveRange(c, "c", c.Nodes[:3]...)
				c.PutValue("value", "a", "d", "n")
				c.Sleep(time.Second)
				reconnect := c.DisconnectNode(survivor)
				c.PauseNode(survivor)
				c.SplitAt("m")
				leftMembers := []*nodetest.Member{others[0], others[1], survivor}
				if test.isMember {
					moveRange(c, "c", leftMembers...)
				} else {
					moveRange(c, "c", others...)
				}
				if test.isMerged {
					c.MergeAt("c")
				}
				killNodes(c, lost[0], lost[1], survivor)
				reconnect()
				if c.StartNode(survivor); test.isAddedAgain {
					_ = tryMove(c, "c", c.Now().Add(10*time.Second), leftMembers...)
				}
				for i := range test.leaderChangeCount {
					c.Sleep(4 * time.Second)
					// The new leader then offers its snapshot before it knows the other follower's log.
					c.SetLinkFaults(nodetest.LinkFaults{Delay: 50 * time.Millisecond}, others[0], others[1])
					moveRange(c, "c", others[1-i%2], others[i%2], survivor)
				}
				c.Sleep(30 * time.Second)
				c.RequireNoError(newClient(c).RecoverRanges(nil))
				c.RequireContents()
				c.WaitUntil("the unsplit replica is gone", func() bool {
					for _, status := range survivor.GetHost().ListReplicas() {
						if status.State.Descriptor.Span == (keyspace.Span{Start: "c"}) {
							return false
						}
					}
					return true
				})
			})
		})
	}
}

func TestSurvivorThatMissedSplitServesLeftHalfThatNeedsIt(t *testing.T) {
	nodetest.Run(t, newRangeOptions(5), func(c *nodetest.Cluster) {
		absent, survivor, others := c.Nodes[:2], c.Nodes[2], c.Nodes[3:]
		moveRange(c, keyspace.SystemKey, c.Nodes[2:]...)
		moveRange(c, "a", c.Nodes[:3]...)
		c.PutValue("value", "a", "n")
		reconnect := c.DisconnectNode(survivor)
		c.PauseNode(survivor)
		c.SplitAt("m")
		moveRange(c, "a", others[0], absent[0], survivor)
		killNodes(c, absent[0], absent[1], survivor)
		reconnect()
		c.StartNode(survivor)
		c.PutValue("later", "a")
		c.StartNode(absent[0])
		c.RequireContents()
	})
}
