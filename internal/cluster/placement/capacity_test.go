package placement

import (
	"testing"
	"time"
)

func TestSlowNodeShedsReplicasAndRegainsThemSlowly(t *testing.T) {
	c := newTestCluster(t, 9, 3, 180, 3)
	for i := range c.Ranges[1:] {
		c.Ranges[i+1].Stats.Load = 1000
	}
	c.runUntilSettled()
	var estimator CapacityEstimator
	// runWithCapacity lets node 5 shed its leaders while it has over maxReplicaCount replicas, and returns the copies.
	runWithCapacity := func(maxReplicaCount float64, duration time.Duration) int {
		node, initialCount := c.getNode(5), c.copyCount
		for range duration / c.Settings.SplitDelay {
			if node.ShedShare = 0; c.sumByNode(countReplica)[4] > maxReplicaCount {
				node.ShedShare = 1
			}
			c.advanceTime(c.Settings.SplitDelay)
			estimator.AddSample(c.Now, node.ShedShare, &c.Settings)
			node.Derating = estimator.GetDerating()
			c.runPlan()
		}
		return c.copyCount - initialCount
	}
	if count := runWithCapacity(40, time.Minute) + runWithCapacity(100, time.Minute); count != 0 {
		t.Fatalf("an overload of one minute caused %d copies", count)
	}
	copyCount := runWithCapacity(40, 15*time.Minute)
	if replicaCount := c.sumByNode(countReplica)[4]; replicaCount < 30 || replicaCount > 41 || copyCount > 60 {
		t.Fatalf("%d copies left the slow node %.0f replicas, expected at most 60, and 30 to 41", copyCount, replicaCount)
	}
	runWithCapacity(100, deratingRecoveryTime)
	c.requireBalanced("replica count", countReplica, 0.15)
}
