package discovery_test

import (
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
)

func TestJoinAddressOfAnotherClusterIsLogged(t *testing.T) {
	var output strings.Builder
	nodetest.Run(t, nodetest.Options{LogOutput: &output}, func(c *nodetest.Cluster) {
		oldNode := c.Nodes[0]
		for _, member := range c.Nodes {
			c.KillNode(member)
		}
		successor := c.StartEmptyCluster("next-")
		oldNode.Join = []string{successor.Nodes[0].Address}
		c.StartNode(oldNode)
		c.Sleep(30 * time.Second)
		if count := strings.Count(output.String(), successor.ReadSystemState().ClusterID.String()); count != 1 {
			t.Errorf("the log names the other cluster %d times, expected once:\n%s", count, &output)
		}
	})
}
