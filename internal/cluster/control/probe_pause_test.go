package control_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
)

func TestSomeProbeFailsAfterAPauseBesideACutLink(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, c.Nodes[1], c.Nodes[2])
		c.Sleep(20 * time.Second)
		c.PauseNode(c.Nodes[0])
		c.Sleep(8 * time.Second)
		c.ResumeNode(c.Nodes[0])
		for startTime := c.Now(); c.Now().Sub(startTime) < 20*time.Second; c.Sleep(10 * time.Millisecond) {
			if countUnservingNodes(c) == 0 {
				t.Errorf("all probes pass %s after the pause", c.Now().Sub(startTime))
				break
			}
		}
		c.WaitUntil("only one probe fails", func() bool { return countUnservingNodes(c) == 1 })
		c.SetLinkFaults(nodetest.LinkFaults{}, c.Nodes[1], c.Nodes[2])
		c.WaitUntil("all probes pass", func() bool { return countUnservingNodes(c) == 0 })
	})
}
