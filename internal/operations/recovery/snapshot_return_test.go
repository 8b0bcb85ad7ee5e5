package recovery_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
)

func TestRunningClientFollowsAReturnToSnapshots(t *testing.T) {
	for name, changeRanges := range map[string]func(*nodetest.Cluster){
		"split":           func(c *nodetest.Cluster) { c.SplitAt("t") },
		"merge":           func(c *nodetest.Cluster) { c.MergeAt("m") },
		"split and merge": func(c *nodetest.Cluster) { c.SplitAt("t"); c.MergeAt("t") },
		"move": func(c *nodetest.Cluster) {
			moveRange(c, "z", c.Nodes[1:4]...)
			moveRange(c, "z", c.Nodes[3:]...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, newRangeOptions(6), func(c *nodetest.Cluster) {
				moveRange(c, "a", c.Nodes[:3]...)
				c.SplitAt("m")
				c.PutValue("value", "a", "m", "z")
				c.Sleep(time.Second)
				restored := c.CopyCluster(nodetest.CopyOptions{KeepsAddresses: true, HasOwnBucket: true})
				changeRanges(c)
				c.RequireContents()
				killNodes(c, c.Nodes...)
				for _, member := range restored.Nodes {
					restored.StartNode(member)
				}
				c.RequireNoError(admin.WaitUntilReady(restored.Router, len(c.Nodes), c.GetDeadline()))
				c.RequireContents()
				deadline := c.GetDeadline()
				c.RequireNoError(c.Router.DeleteRange(keyspace.UserSpan, func(request kv.Request) kv.Response {
					return c.Router.Execute(request, deadline)
				}))
				c.ExpectAbsent("a", "m", "z")
				c.RequireContents()
			})
		})
	}
}
