package placement

import (
	"fmt"
	"slices"
	"testing"
)

// Empty nodes are all exactly at the mean of the nodes that can receive replicas.
func TestEmptyNodesRelieveFullNodes(t *testing.T) {
	for _, test := range []struct{ addedCount, zoneCount int }{{1, 1}, {3, 1}, {1, 3}, {3, 3}, {6, 3}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			const rangeCount, rangeBytes = 24, 8 << 20
			c := newTestCluster(t, 3, test.zoneCount, rangeCount, 3)
			for i := range c.Ranges[1:] {
				c.Ranges[i+1].Stats.HotBytes = rangeBytes
			}
			for i := range c.Nodes {
				node := &c.Nodes[i]
				node.DiskLimit, node.IsImpaired, node.IsAtDiskLimit = 256<<20, true, true
			}
			c.addNodes(test.addedCount, test.zoneCount)
			c.runUntilSettled()
			c.requireReplicated(3 / test.zoneCount)
			if counts := c.sumByNode(countReplica); slices.Min(counts) < rangeCount/4 {
				t.Fatalf("the new nodes have %v replicas, expected at least %d each", counts, rangeCount/4)
			}
		})
	}
}
