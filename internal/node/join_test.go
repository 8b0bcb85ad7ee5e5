package node_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/admin"
	"github.com/curlew-grid/tierkv/internal/nodetest"
	"github.com/curlew-grid/tierkv/internal/vfs"
)

func TestNodeCannotJoinAtAddressOfAnotherProcess(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		paused := c.Nodes[2]
		c.PauseNode(paused)
		for _, address := range []string{c.Nodes[0].Address, c.Nodes[1].Address, paused.Address, "mistyped:7401"} {
			c.StartNode(&nodetest.Member{Address: "new-" + address, AdvertisedAddress: address, Disk: vfs.NewMemory(c.Process)})
		}
		c.Sleep(20 * time.Second)
		c.ResumeNode(paused)
		c.Sleep(5 * time.Second)
		if status := c.GetStatus(); status.State.NextNodeID != 4 || status.GetHealth() != admin.HealthOK {
			t.Errorf("the cluster is %s with members %+v, expected the first three", status.GetHealth(), status.State.Nodes)
		}
	})
}
