package admin_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
)

func ignoreBlockingReason(error) {}

func TestClusterServesWhileEachZoneRestarts(t *testing.T) {
	nodetest.Run(t, nodetest.Options{NodeCount: 6, ZoneCount: 3}, func(c *nodetest.Cluster) {
		c.SplitAt("b", "c", "d")
		for index := range 3 {
			members := []*nodetest.Member{c.Nodes[index], c.Nodes[index+3]}
			zone := members[0].Zone
			c.RequireNoError(admin.WaitUntilZoneRestartable(c.Router, zone, ignoreBlockingReason, c.GetDeadline()))
			for _, member := range members {
				c.KillNode(member)
			}
			c.PutValue(zone, "a", "b", "c", "d")
			c.ReadSystemState()
			nextZone := c.Nodes[index+1].Zone
			if admin.WaitUntilZoneRestartable(c.Router, nextZone, ignoreBlockingReason, c.Now().Add(5*time.Second)) == nil {
				t.Errorf("%s is restartable while %s is down", nextZone, zone)
			}
			for _, member := range members {
				c.StartNode(member)
			}
		}
		c.RequireContents()
	})
}

func TestZoneWithMajorityIsNotRestartable(t *testing.T) {
	nodetest.Run(t, nodetest.Options{ZoneCount: 2}, func(c *nodetest.Cluster) {
		c.RequireNoError(admin.WaitUntilZoneRestartable(c.Router, "zone2", ignoreBlockingReason, c.GetDeadline()))
		err := admin.WaitUntilZoneRestartable(c.Router, "zone1", ignoreBlockingReason, c.Now().Add(5*time.Second))
		if !strings.Contains(fmt.Sprint(err), "would have no majority") {
			t.Errorf("error = %v for the zone with two of three nodes", err)
		}
		if err := admin.WaitUntilZoneRestartable(c.Router, "zone9", ignoreBlockingReason, time.Time{}); kv.GetStatus(err) != kv.StatusInvalid {
			t.Errorf("error = %v for an unknown zone", err)
		}
	})
}
