package placement

import (
	"slices"
	"testing"
	"time"
)

func (c *testCluster) countLeadersOutsideTheirZone() (count int) {
	for _, r := range c.Ranges {
		if r.Stats.LeaderZone != "" && c.getNode(r.Leader).Zone != r.Stats.LeaderZone {
			count++
		}
	}
	return count
}

func TestLeadersReturnToTheirZones(t *testing.T) {
	c := newTestCluster(t, 9, 3, 180, 3)
	c.runUntilSettled()
	// Two zones get all leaders, which the balance of counts must not undo.
	for index := range c.Ranges[1:] {
		c.Ranges[1+index].Stats.LeaderZone = c.Nodes[index%2].Zone
	}
	requireAllInZone := func(event string) {
		c.runUntilSettled()
		if count := c.countLeadersOutsideTheirZone(); count > 0 {
			t.Fatalf("%d leaders are outside their zones after %s", count, event)
		}
	}
	requireAllInZone("the plan")
	zone := c.listZone(c.Nodes[0].Zone)
	c.setLive(false, zone...)
	if c.runUntilSettled(); c.countLeadersOutsideTheirZone() == 0 {
		t.Fatal("the failed zone still leads")
	}
	c.setLive(true, zone...)
	requireAllInZone("an outage")
	c.addNodes(6, 3)
	requireAllInZone("growth")
}

func TestLoadOutranksLeaderZones(t *testing.T) {
	c := newTestCluster(t, 3, 3, 90, 3)
	for index := range c.Ranges[1:] {
		stats := &c.Ranges[1+index].Stats
		stats.LeaderZone, stats.Load, stats.HasLoad = c.Nodes[0].Zone, 1000, true
	}
	for range 4 {
		c.runUntilSettled()
		c.advanceTime(time.Minute)
	}
	transferCount := c.transferCount
	c.runUntilSettled()
	if leaders := c.sumByNode(countLeader); leaders[0] != slices.Max(leaders) || leaders[0] > 30*overloadFactor || c.transferCount != transferCount {
		t.Fatalf("the nodes lead %v ranges after %d further transfers, expected at most %v and none", leaders, c.transferCount-transferCount, 30*overloadFactor)
	}
}

func TestLeadersReturnToTheirZonesWithoutAutoBalance(t *testing.T) {
	c := newTestCluster(t, 9, 3, 30, 3)
	c.runUntilSettled()
	c.Settings.AutoBalance = false
	for index := range c.Ranges[1:] {
		c.Ranges[1+index].Stats.LeaderZone = c.Nodes[0].Zone
	}
	if c.runUntilSettled(); c.countLeadersOutsideTheirZone() > 0 {
		t.Errorf("%d leaders are outside their zones", c.countLeadersOutsideTheirZone())
	}
}
