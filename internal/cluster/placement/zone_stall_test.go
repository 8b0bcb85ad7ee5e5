package placement

import "testing"

func TestStalledZoneIsRepairedOnlyAfterZoneRepairDelay(t *testing.T) {
	c := newTestCluster(t, 9, 3, 90, 3)
	c.runUntilSettled()
	for i := range c.Nodes {
		if node := &c.Nodes[i]; node.Zone == "z1" {
			node.IsImpaired, node.StalledSince = true, c.Now
		}
	}
	c.advanceTime(c.Settings.ZoneRepairDelay / 2)
	if copyCount := c.runUntilSettled(); copyCount != 0 {
		t.Errorf("a stall of one zone copied %d replicas before zone_repair_delay", copyCount)
	}
	c.advanceTime(c.Settings.ZoneRepairDelay)
	if c.runUntilSettled() == 0 {
		t.Error("a stall of one zone copied no replica after zone_repair_delay")
	}
}
