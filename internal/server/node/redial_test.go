package node_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

func TestRouterRedialsAfterItsClockIsSetBack(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		caller, target := c.Nodes[0], c.Nodes[1]
		callTarget := func(clockOffset time.Duration) error {
			deadline := c.Now().Add(clockOffset + 5*time.Second)
			_, err := router.CallAddress(caller.GetRouter(), kv.GetRoutes, target.Address, kv.GetRoutesRequest{}, deadline)
			return err
		}
		c.KillNode(target)
		c.SetClockOffset(caller, time.Minute)
		if callTarget(time.Minute) == nil {
			t.Fatal("a call to a stopped node succeeded")
		}
		c.SetClockOffset(caller, 0)
		c.StartNode(target)
		c.RequireNoError(callTarget(0))
	})
}
