package recovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
)

// A second survivor stops before it learns that its range was rebuilt, and is the only one after the next loss.
func TestReplicaFromBeforeARebuildDoesNotOverwriteThePoint(t *testing.T) {
	options := newRangeOptions(9)
	options.Settings = append(options.Settings, "replicas=5")
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		moveRange(c, keyspace.SystemKey, c.Nodes[4:]...)
		rangeID := moveRange(c, "a", c.Nodes[:5]...)
		for range 5 {
			c.PutValue("uploaded", "a")
			c.TierAll()
		}
		c.PutValue("old", "a", "b")
		c.Sleep(time.Second)
		killNodes(c, c.Nodes[:3]...)
		c.RequireNoError(newClient(c).RecoverRanges(nil))
		index := slices.IndexFunc(c.Nodes[3:5], func(member *nodetest.Member) bool {
			_, isFound := member.GetHost().GetReplica(rangeID)
			return isFound
		})
		if index < 0 {
			t.Fatalf("no survivor has a replica of range %d", rangeID)
		}
		stale := c.Nodes[3+index]
		c.KillNode(stale)
		c.PutValue("new", "a")
		c.DeleteKeys("b")
		publishAll(c)
		killNodes(c, c.Nodes[4-index])
		killNodes(c, c.Nodes[5:]...)
		c.StartNode(stale)
		c.RequireNoError(newClient(c).RecoverRanges(nil))
		c.RequireContents()
	})
}
