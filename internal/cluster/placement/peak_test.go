package placement

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

func TestCountsAreNotBalancedWhileRangesAreAboutToSplit(t *testing.T) {
	// The nodes lead equal loads, but only node 1 has split its ranges so far.
	c := newTestCluster(t, 3, 1, 40, 3)
	load := 1.5 * float64(c.Settings.SplitLoad)
	for i := range 40 {
		r := &c.Ranges[i+1]
		if r.Leader, r.Stats.Load = keyspace.NodeID(max(i/10, 1)), load; r.Leader == 1 {
			r.Stats.Load /= 2
		}
	}
	if operations := c.runPlan(); len(operations) > 0 {
		t.Fatalf("the plan is %+v, expected none", operations)
	}
	c.Settings.AutoSplit = false
	if len(c.runPlan()) == 0 {
		t.Fatal("the plan is empty although no split will even out the counts")
	}
}

func TestRunningMergesCountAgainstTheLimitOfTheirNodes(t *testing.T) {
	c := newTestCluster(t, 3, 1, 20, 3)
	for i := range c.Ranges {
		c.Ranges[i].Descriptor.IsManualBoundary = false
	}
	c.Settings.AutoBalance = false
	c.runPlan()
	c.advanceTime(c.Settings.MergeDelay)
	for _, r := range []*Range{&c.Ranges[19], &c.Ranges[20]} {
		r.IsBusy, r.TargetNodes = true, r.Descriptor.ListNodes()
	}
	if operations := c.runPlan(); len(operations) != maxNodeMergeCount-1 {
		t.Fatalf("%d merges start beside a running one, expected %d", len(operations), maxNodeMergeCount-1)
	}
}
