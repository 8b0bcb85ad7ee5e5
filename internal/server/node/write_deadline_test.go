package node_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
)

// The Redis and gRPC listeners write through their node's router.
func TestLeaderRefusesForwardedWriteAfterItsDeadline(t *testing.T) {
	const timeout = 100 * time.Millisecond
	nodetest.Run(t, nodetest.Options{Settings: []string{"auto_balance=false"}}, func(c *nodetest.Cluster) {
		for _, gateway := range c.Nodes {
			if gateway.GetNodeID() == c.ListRanges()[0].Leader {
				continue
			}
			request := kv.Request{Kind: kv.KindPut, Key: []byte("key"), Value: []byte("old")}
			response := gateway.GetRouter().Execute(request, c.GetDeadline())
			c.RequireNoError(response.GetError())

			c.SetLinkFaults(nodetest.LinkFaults{RequestDelay: 3 * timeout}, gateway, c.Nodes...)
			if response := gateway.GetRouter().Execute(request, c.Now().Add(timeout)); response.Status != kv.StatusUnknown {
				t.Fatalf("the delayed put has status %v, expected an unknown outcome", response.Status)
			}
			c.PutValue("new", "key")
			c.Sleep(time.Second)
			c.SetLinkFaults(nodetest.LinkFaults{}, gateway, c.Nodes...)
			c.RequireContents()
		}
	})
}
