package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

func TestNodesServeWhileLargestZoneIsDown(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	nodetest.Run(t, nodetest.Options{NodeCount: 6, ZoneCount: 3}, func(c *nodetest.Cluster) {
		const largeZone = "zone1"
		for index := range 4 {
			member := &nodetest.Member{Address: fmt.Sprintf("added%d:7401", index), Zone: largeZone, Disk: vfs.NewMemory(c.Process)}
			c.Nodes = append(c.Nodes, member)
			c.StartNode(member)
		}
		for index := range 30 {
			c.SplitAt(keyspace.Key(fmt.Sprint("key", index)))
		}
		c.Sleep(time.Minute)
		c.RequireNoError(admin.WaitUntilZoneRestartable(c.Router, largeZone, func(error) {}, c.GetDeadline()))
		for _, member := range c.Nodes {
			if member.Zone == largeZone {
				c.KillNode(member)
			}
		}
		c.Sleep(5 * time.Second)
		for _, member := range c.Nodes {
			if member.Zone != largeZone {
				c.RequireNoError(member.CheckServing())
			}
		}
	})
}

func TestNoNodeIsReadyWhileMajorityNeedsUnconfirmedDisk(t *testing.T) {
	nodetest.Run(t, nodetest.Options{NodeCount: 5, Settings: []string{"auto_balance=false"}}, func(c *nodetest.Cluster) {
		c.WaitUntil("all nodes are ready", func() bool {
			return !slices.ContainsFunc(c.Nodes, func(member *nodetest.Member) bool { return !member.IsReady() })
		})
		info := c.ListRanges()[0]
		followers := slices.DeleteFunc(slices.Clone(c.Nodes), func(member *nodetest.Member) bool {
			return member.GetNodeID() == info.Leader || !slices.Contains(info.ListVoters(), member.GetNodeID())
		})
		c.CutPower(followers[0])
		c.CutPower(followers[1])
		c.StartNode(followers[0])
		c.Sleep(20 * time.Second)
		for _, member := range c.Nodes {
			if member.Node != nil && member.IsReady() {
				t.Errorf("%s is ready, although a range has no voting majority", member.Address)
			}
		}
	})
}
