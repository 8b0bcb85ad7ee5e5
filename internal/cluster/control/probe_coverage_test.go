package control_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
)

func TestSomeProbeFailsThroughoutRestartsBesideACutLink(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, c.Nodes[1], c.Nodes[2])
		c.Sleep(20 * time.Second)
		for _, member := range c.Nodes[1:] {
			c.KillNode(member)
			c.StartNode(member)
			for startTime := c.Now(); c.Now().Sub(startTime) < 20*time.Second; c.Sleep(10 * time.Millisecond) {
				if countUnservingNodes(c) == 0 {
					t.Errorf("all probes pass %s after the restart of %s", c.Now().Sub(startTime), member.Address)
					break
				}
			}
			c.WaitUntil("only one probe fails", func() bool { return countUnservingNodes(c) == 1 })
		}
		c.SetLinkFaults(nodetest.LinkFaults{}, c.Nodes[1], c.Nodes[2])
		c.WaitUntil("all probes pass", func() bool { return countUnservingNodes(c) == 0 })
	})
}

func TestIdleNodeWithFullDiskFailsItsProbe(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.Sleep(5 * time.Second)
		full := c.Nodes[1]
		c.KillNode(full)
		// The checkpoint alone exceeds this limit.
		full.DiskLimit = 1
		c.StartNode(full)
		c.WaitUntil("the node has caught up at its disk limit", func() bool {
			load := full.GetHost().GetNodeLoad()
			return load.IsAtDiskLimit && !load.IsCatchingUp
		})
		c.Sleep(10 * time.Second)
		if !strings.Contains(fmt.Sprint(full.CheckServing()), "disk limit") || countUnservingNodes(c) != 1 {
			t.Errorf("the probe of the full node gives %v and %d probes fail, expected only that one to fail", full.CheckServing(), countUnservingNodes(c))
		}
		if admin.WaitUntilRestartable(c.Router, func(error) {}, c.Now().Add(5*time.Second)) == nil {
			t.Error("with a full disk the cluster counts as restartable")
		}
		c.KillNode(full)
		full.DiskLimit = 0
		c.StartNode(full)
		c.WaitUntil("all probes pass", func() bool { return countUnservingNodes(c) == 0 })
	})
}
