package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
)

func TestManualMoveOutlastsSystemLeader(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	nodetest.Run(t, nodetest.Options{NodeCount: 4, Settings: []string{"auto_balance=false"}}, func(c *nodetest.Cluster) {
		c.SplitAt("b", "c", "d", "e", "f", "g", "h")
		c.Sleep(5 * time.Second)
		// Two moves take each range to the one node without replicas and back, so that balancing has a reason to move it.
		expected := c.ListRanges()[0].Descriptor.ListNodes()
		source, target := expected[0], keyspace.NodeID(1+2+3+4)-expected[0]-expected[1]-expected[2]
		for _, info := range c.ListRanges() {
			c.RequireNoError(admin.MoveReplica(c.Router, info.Descriptor.ID, source, target, c.GetDeadline()))
			c.RequireNoError(admin.MoveReplica(c.Router, info.Descriptor.ID, target, source, c.GetDeadline()))
		}
		for _, member := range c.Nodes {
			c.KillNode(member)
		}
		for _, member := range c.Nodes {
			c.StartNode(member)
		}
		c.SetSetting("auto_balance", "true")
		hasMoved := func() bool {
			return slices.ContainsFunc(c.ListRanges(), func(info admin.RangeInfo) bool { return !slices.Equal(info.Descriptor.ListNodes(), expected) })
		}
		if c.Sleep(9 * time.Minute); hasMoved() {
			t.Fatal("balancing has moved a range within ten minutes of its manual move")
		}
		if c.Sleep(2 * time.Minute); !hasMoved() {
			t.Error("balancing has moved no range after ten minutes")
		}
	})
}
