package recovery_test

import (
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
)

// missSplit makes the third of six nodes miss a split at "m" and the call of changeMembers. It then kills the first two.
func missSplit(c *nodetest.Cluster, changeMembers func()) {
	survivor := c.Nodes[2]
	moveRange(c, keyspace.SystemKey, c.Nodes[3:]...)
	moveRange(c, "a", c.Nodes[:3]...)
	c.PutValue("value", "a", "n")
	c.Sleep(time.Second)
	reconnect := c.DisconnectNode(survivor)
	c.PauseNode(survivor)
	c.SplitAt("m")
	changeMembers()
	killNodes(c, c.Nodes[:3]...)
	reconnect()
	c.StartNode(survivor)
	c.Sleep(20 * time.Second)
}

func TestStatusDoesNotDenyAReplicaThatMissedASplit(t *testing.T) {
	nodetest.Run(t, newRangeOptions(6), func(c *nodetest.Cluster) {
		missSplit(c, func() { moveRange(c, "a", c.Nodes[3:]...) })
		if problem := c.GetStatus().ListProblems()[0]; problem.Code != "ranges_missing" || strings.Contains(problem.Summary, "no replica") {
			t.Errorf("the first problem is %+v, expected ranges_missing without a denial of the replica", problem)
		}
		c.RequireNoError(newClient(c).RecoverRanges(nil))
		c.RequireContents()
	})
}

func TestKnownIssueUnsplitReplicaBlocksRightHalf(t *testing.T) {
	nodetest.RunKnownIssue(t, newRangeOptions(6), "the right half accepts no write", func(c *nodetest.Cluster, isLeftLost bool) bool {
		missSplit(c, func() {
			if moveRange(c, "n", c.Nodes[3], c.Nodes[0], c.Nodes[2]); !isLeftLost {
				moveRange(c, "a", c.Nodes[3:]...)
			}
		})
		response := c.Router.Execute(kv.Request{Kind: kv.KindPut, Key: []byte("n"), Value: []byte("value")}, c.Now().Add(30*time.Second))
		c.RequireNoError(newClient(c).RecoverRanges(nil))
		c.RequireContents()
		return response.Status != kv.StatusOK
	})
}
