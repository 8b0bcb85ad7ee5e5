package discovery_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
)

func TestAllNodesRestartAtNewAddresses(t *testing.T) {
	for name, getNewAddress := range map[string]func(addresses []string, index int) string{
		"unused":  func(addresses []string, index int) string { return "new-" + addresses[index] },
		"rotated": func(addresses []string, index int) string { return addresses[(index+1)%len(addresses)] },
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, nodetest.Options{NodeCount: 9}, func(c *nodetest.Cluster) {
				for index := range 30 {
					key := fmt.Sprintf("key%02d", index)
					c.SplitAt(keyspace.Key(key))
					c.PutValue("value", key)
				}
				c.RequireNoError(admin.WaitUntilBalanced(c.Router, c.GetDeadline()))
				systemVoters := c.GetStatus().SystemVoters
				var oldAddresses, joinAddresses []string
				for _, member := range c.Nodes {
					oldAddresses = append(oldAddresses, member.Address)
				}
				// No join address has a replica of the system range.
				for index, member := range c.Nodes {
					member.Address = getNewAddress(oldAddresses, index)
					if !slices.Contains(systemVoters, member.GetNodeID()) && len(joinAddresses) < 3 {
						joinAddresses = append(joinAddresses, member.Address)
					}
					c.CutPower(member)
				}
				for _, member := range c.Nodes {
					member.Join = joinAddresses
					c.StartNode(member)
				}
				for _, member := range c.Nodes {
					c.WaitUntil("the node is ready", member.IsReady)
				}
				c.Router = c.NewRouter()
				c.RequireIntact()
			})
		})
	}
}
