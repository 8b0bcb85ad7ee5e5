package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/server/node"
)

func TestRollingWipeBehindReadinessLosesNothing(t *testing.T) {
	for name, test := range map[string]struct {
		check         func(*node.Node) error
		addressSuffix string
	}{
		"ready":                  {check: (*node.Node).CheckReady},
		"serving":                {check: (*node.Node).CheckServing},
		"ready at a new address": {(*node.Node).CheckReady, "0"},
	} {
		t.Run(name, func(t *testing.T) {
			assignments := []string{"snapshot_rate=1MiB", "repair_delay=10s", "zone_repair_delay=10s"}
			nodetest.Run(t, nodetest.Options{Settings: assignments}, func(c *nodetest.Cluster) {
				c.SplitAt("b", "c")
				c.PutValue(strings.Repeat("value", 100_000), "a", "b", "c")
				for _, member := range c.Nodes {
					oldIDs := []keyspace.NodeID{member.GetNodeID()}
					c.KillNode(member)
					member.Disk, member.Address = vfs.NewMemory(c.Process), member.Address+test.addressSuffix
					c.StartNode(member)
					c.WaitUntil("the probe passes", func() bool { return test.check(member.Node) == nil })
					if replicaCount := member.GetHost().GetNodeLoad().ReplicaCount; replicaCount != 4 {
						t.Fatalf("the wiped node passes its probe with %d replicas, expected 4", replicaCount)
					}
					if test.addressSuffix != "" {
						err := admin.SetNodeState(c.NewRouter(), oldIDs, system.NodeDecommissioning, c.GetDeadline())
						c.RequireNoError(err)
					}
				}
				c.Router = c.NewRouter()
				c.RequireIntact()
			})
		})
	}
}

func TestProbesWhileNodesAreDown(t *testing.T) {
	nodetest.Run(t, nodetest.Options{NodeCount: 5, Settings: []string{"replicas=5"}}, func(c *nodetest.Cluster) {
		requireProbes := func(member *nodetest.Member, isServing, isReady bool) {
			t.Helper()
			for range 100 {
				servingErr, readyErr := member.CheckServing(), member.CheckReady()
				if (servingErr == nil) != isServing || (readyErr == nil) != isReady {
					t.Fatalf("the probes of %s gave %q and %q, expected success: %t and %t",
						member.Address, fmt.Sprint(servingErr), fmt.Sprint(readyErr), isServing, isReady)
				}
				c.Sleep(100 * time.Millisecond)
			}
		}
		restarted, survivor := c.Nodes[1], c.Nodes[0]
		c.WaitUntil("the node is ready", survivor.IsReady)
		c.KillNode(c.Nodes[4])
		c.KillNode(restarted)
		c.StartNode(restarted)
		c.WaitUntil("the restarted node serves", func() bool { return restarted.CheckServing() == nil })
		requireProbes(restarted, true, false)
		requireProbes(survivor, true, true)

		c.KillNode(c.Nodes[3])
		c.KillNode(c.Nodes[2])
		c.Sleep(10 * time.Second)
		requireProbes(survivor, false, false)

		for _, member := range c.Nodes[2:] {
			c.StartNode(member)
		}
		for _, member := range c.Nodes {
			c.WaitUntil("the node is ready", member.IsReady)
		}
	})
}
