package retention_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

func TestAllNodesStartingWithWrongClockExpireNothingEarly(t *testing.T) {
	for _, wallError := range []time.Duration{-year, -2 * duration, 2 * duration, year} {
		for _, isBucketDown := range []bool{false, true} {
			t.Run(fmt.Sprint(wallError, isBucketDown), func(t *testing.T) {
				nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
					restartNodes := func(wallError time.Duration) {
						for _, member := range c.Nodes {
							c.KillNode(member)
						}
						for _, member := range c.Nodes {
							member.InitialClockError = wallError
							c.StartNode(member)
						}
					}
					c.SetRetention("", duration)
					c.PutValue("v", "before")
					c.TierAll()
					c.Bucket.SetFaults(objstore.Faults{IsDown: isBucketDown})
					restartNodes(wallError)
					c.Sleep(duration / 4)
					c.Bucket.SetFaults(objstore.Faults{})
					c.PutValue("v", "during")
					c.TierAll()
					restartNodes(0)
					c.Sleep(duration / 4)
					c.RequireContents()
					c.WaitUntil("the first key expires", func() bool { return c.GetKey("before").Value == nil })
				})
			})
		}
	}
}
